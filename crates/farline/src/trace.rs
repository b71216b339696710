//! For a group: which records a program reads and changes between the group's calls. That tells whether a stage which is
//! done again can have learnt how far it had come.

use crate::rpc::Rpc;
use crate::{Client, RecordId, Update};
use farline_protocol::model::ids::TableId;
use farline_protocol::model::table::Place;
use farline_protocol::model::update::{Span, Step};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// Of a table in which more is touched, nothing is remembered singly.
const NAMED_MAX: usize = 64;

/// What is `None` is not traced.
#[doc(hidden)]
#[derive(Debug, Default)]
pub struct Trace {
    pub reads: Option<Touched>,
    pub changes: Option<Touched>,
}

#[doc(hidden)]
#[derive(Clone, Debug, Default)]
pub struct Touched(BTreeMap<TableId, InTable>);

#[derive(Clone, Debug, Default)]
struct InTable {
    /// A read has no span.
    named: Vec<(Place, Option<Span>)>,
}

/// Up to a word of a record, named in a way that outlasts a restore.
#[doc(hidden)]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Spot {
    nonce: u64,
    id: u64,
    span: Span,
}

impl Spot {
    pub fn value(self, record: &[u8]) -> u64 {
        record
            .iter()
            .take(self.span.range().end)
            .skip(self.span.range().start)
            .rfold(0, |it, &byte| it << 8 | u64::from(byte))
    }
}

impl InTable {
    fn name(&mut self, touch: (Place, Option<Span>)) {
        if self.named.len() <= NAMED_MAX && !self.named.contains(&touch) {
            self.named.push(touch);
        }
    }
}

impl Touched {
    fn add(&mut self, place: Place, span: Option<Span>) {
        self.0.entry(place.table()).or_default().name((place, span));
    }

    pub fn merge(&mut self, other: &Touched) {
        for (&id, more) in &other.0 {
            let table = self.0.entry(id).or_default();
            more.named.iter().for_each(|&touch| table.name(touch));
        }
    }

    /// By numbers that are the same for all the clients of a cluster.
    pub fn tables(&self) -> BTreeSet<u32> {
        self.0.keys().map(|id| id.0).collect()
    }

    pub fn may_include(&self, record: RecordId) -> bool {
        let includes =
            |it: &InTable| it.named.len() > NAMED_MAX || it.named.iter().any(|touch| touch.0 == record.0);
        self.0.get(&record.0.table()).is_some_and(includes)
    }

    fn few(&self) -> impl Iterator<Item = (Place, Option<Span>)> {
        self.0.values().filter(|it| it.named.len() <= NAMED_MAX).flat_map(|it| it.named.iter().copied())
    }
}

impl Trace {
    /// Its conditions count as reads.
    pub fn of(update: &Update) -> Trace {
        let mut trace = Trace { reads: Some(Touched::default()), changes: Some(Touched::default()) };
        trace.note_steps(update.steps.iter().copied());
        trace
    }

    #[inline]
    pub(crate) fn note_reads(&mut self, places: &[Place]) {
        if let Some(reads) = &mut self.reads {
            places.iter().for_each(|&place| reads.add(place, None));
        }
    }

    #[inline]
    pub(crate) fn note_steps(&mut self, steps: impl Iterator<Item = Step>) {
        let Some(changes) = &mut self.changes else { return };
        for step in steps {
            match (step.change(), &mut self.reads) {
                (Some(_), _) => changes.add(step.place, Some(step.span)),
                (None, Some(reads)) => reads.add(step.place, None),
                (None, None) => {}
            }
        }
    }
}

impl Client {
    /// For a group: returns what has been traced, and goes on with `next`. A change of the guard ends all tracing.
    #[doc(hidden)]
    pub fn swap_trace(&mut self, next: Trace) -> Trace {
        std::mem::replace(&mut self.guard.trace, next)
    }

    /// For a group: what was changed in the tables that had only a few `changes`.
    #[doc(hidden)]
    pub fn spots(&self, changes: &Touched) -> Vec<(Spot, RecordId)> {
        let spot = |(place, span): (Place, Option<Span>)| {
            let table = self.description().table(place.table())?;
            Some((
                Spot { nonce: table.spec.nonce, id: table.shape.id_of(place), span: span? },
                RecordId(place),
            ))
        };
        changes.few().filter(|it| it.0.id_out_of_range().is_none()).filter_map(spot).collect()
    }
}
