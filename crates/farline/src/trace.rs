//! For a group: which records a program reads and changes between the group's calls. That tells whether a stage which is
//! done again can have learnt how far it had come.

use crate::{Client, Update};
use farline_protocol::model::ids::TableId;
use farline_protocol::model::table::Place;
use farline_protocol::model::update::{Change, Step};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// If a field is touched in more records, it counts as touched in all.
const FEW_MAX: usize = 64;
const WHOLE_RECORD: Range<usize> = 0..usize::MAX;

#[doc(hidden)]
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Trace {
    pub reads: Touched,
    pub changes: Touched,
    /// What was overwritten by updates with no condition.
    pub sets: Touched,
}

/// The records, by their table and by the first and the end of the bytes that were touched in them.
#[doc(hidden)]
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Touched(BTreeMap<(TableId, usize, usize), BTreeSet<Place>>);

impl Touched {
    fn add(&mut self, place: Place, bytes: Range<usize>) {
        let places = self.0.entry((place.table(), bytes.start, bytes.end)).or_default();
        if places.len() <= FEW_MAX {
            places.insert(place);
        }
    }

    pub fn merge(&mut self, other: &Touched) {
        for (&(_, start, end), places) in &other.0 {
            places.iter().for_each(|&place| self.add(place, start..end));
        }
    }

    /// Whether any byte may be in both.
    pub fn meets(&self, other: &Touched) -> bool {
        self.0.iter().any(|(&(table, start, end), own)| {
            let mut near = other.0.range((table, 0, 0)..(table, end, 0)).filter(|it| it.0.2 > start);
            near.any(|(_, others)| own.len().max(others.len()) > FEW_MAX || !own.is_disjoint(others))
        })
    }

    /// Whether all of `other` is sure to be in this.
    pub fn covers(&self, other: &Touched) -> bool {
        other.0.iter().all(|(field, places)| {
            places.len() <= FEW_MAX && self.0.get(field).is_some_and(|own| own.is_superset(places))
        })
    }

    /// The fields that were touched in only a few records.
    pub fn few(&self) -> Touched {
        Touched(self.0.clone().into_iter().filter(|it| it.1.len() <= FEW_MAX).collect())
    }
}

impl Trace {
    pub fn of(update: &Update) -> Trace {
        let mut trace = Trace::default();
        trace.note_steps(update.steps.iter().copied(), !update.receipts.is_empty());
        trace
    }

    pub fn merge(mut self, other: &Trace) -> Trace {
        self.reads.merge(&other.reads);
        self.changes.merge(&other.changes);
        self.sets.merge(&other.sets);
        self
    }

    pub(crate) fn note_reads(&mut self, places: &[Place]) {
        places.iter().for_each(|&place| self.reads.add(place, WHOLE_RECORD));
    }

    /// Conditions count as reads. So do all the steps of an update that `fetches` any value.
    pub(crate) fn note_steps(&mut self, steps: impl Iterator<Item = Step>, fetches: bool) {
        let (mut sets, mut has_conditions) = (Touched::default(), false);
        for step in steps {
            match step.change() {
                Some(Change::Set) => sets.add(step.place, step.span.range()),
                Some(_) => self.changes.add(step.place, step.span.range()),
                None => has_conditions = true,
            }
            if step.change().is_none() || fetches {
                self.reads.add(step.place, step.span.range());
            }
        }
        self.changes.merge(&sets);
        if !has_conditions {
            self.sets.merge(&sets);
        }
    }
}

impl Client {
    /// For a group: returns what has been traced, and says whether to go on. A change of the guard ends all tracing.
    #[doc(hidden)]
    pub fn take_trace(&mut self, goes_on: bool) -> Option<Trace> {
        std::mem::replace(&mut self.guard.trace, goes_on.then(Trace::default))
    }
}
