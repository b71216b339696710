//! The *turns* of transactions that keep losing. In a writer's turn at some records, no other writer changes what a condition
//! could test there. So the transaction reads, decides and commits before anything has changed.
//!
//! The locks stay the combiner's, and the commit has its conditions as ever. So a turn may end at any moment, and no
//! outcome depends on it.

use super::blocked::Blocked;
use super::holdings::Holdings;
use super::pursuit::HoldingIndex;
use crate::model::ids::TableId;
use crate::model::table::Place;
use crate::model::update::{Action, Step};
use crate::node::context::Shared;
use crate::timing::TURN_MAX;
use crate::wire::inbox::Session;
use crate::wire::layout::control;
use crate::wire::petition::Petition;
use crate::{HashMap, Time};
use farline_verbs::LINE_BYTES;
use std::collections::{BTreeMap, BTreeSet};

/// A record's table and its first line, as a petition names it.
type Record = (TableId, u64);

fn record(place: Place) -> Record {
    (place.table, place.offset / LINE_BYTES)
}

fn changes_a_bounded_counter(step: &Step) -> bool {
    step.action.is_bounded() && step.change().is_some()
}

#[derive(Debug)]
struct Turn {
    /// That of the request for it.
    arrival: u64,
    began: Time,
    records: Vec<Record>,
    locks: Vec<HoldingIndex>,
    /// Whether it keeps a bounded counter.
    is_bounded: bool,
}

#[derive(Debug, Default)]
pub struct Turns {
    under_way: BTreeMap<Session, Turn>,
    kept: HashMap<Record, Session>,
    /// Whether one has ended, so that others may go on.
    pub has_ended: bool,
    /// The [bits](control::writer_bit) of the writers whose petitions have had to wait in the last draft of a cut. Those are
    /// heard before the next turn at any counter.
    pub kept_writers: u16,
    counts: u64,
}

impl Turns {
    pub fn writers(&self) -> impl Iterator<Item = Session> {
        self.under_way.keys().copied()
    }

    pub fn has(&self, writer: Session) -> bool {
        self.under_way.contains_key(&writer)
    }

    pub fn arrivals(&self) -> impl Iterator<Item = u64> {
        self.under_way.values().map(|turn| turn.arrival)
    }

    /// The turn at a record, if it is that of another than `writer`.
    fn of_another(&self, writer: Session, record: Record) -> Option<&Turn> {
        self.kept.get(&record).filter(|&&other| other != writer).map(|other| &self.under_way[other])
    }

    /// Whether a step of `writer` would change what another's turn keeps.
    #[inline]
    pub fn keep_from(&self, writer: Session, step: &Step) -> bool {
        !self.kept.is_empty()
            && step.change().is_some()
            && self
                .of_another(writer, record(step.place))
                .is_some_and(|turn| step.needs_lock() || (turn.is_bounded && step.action.is_bounded()))
    }

    pub fn keep_waiting(&mut self, writer: Session, petition: &Petition) -> bool {
        let is_kept = |record| self.of_another(writer, record).is_some_and(|turn| turn.is_bounded);
        let must_wait = self.under_way.values().any(|turn| turn.is_bounded)
            && petition.runs.iter().any(|run| {
                let changes = run.steps.iter().filter(|step| !matches!(step.action, Action::Bound(..)));
                let mut counters = changes.map(|step| &run.counters[step.counter as usize]);
                counters.any(|it| it.lines.numbers().iter().any(|&line| is_kept((it.table, line))))
            });
        self.kept_writers |= if must_wait { control::writer_bit(writer.writer_id) } else { 0 };
        must_wait
    }

    /// Takes those out of `blocked` whose turns may begin: all their locks are held, and nothing that came earlier waits for
    /// anything that they would keep. So turns go in order of arrival, and starve no update. Two that are returned share no record.
    pub fn take_due(
        &mut self,
        blocked: &mut Vec<Blocked>,
        holdings: &mut Holdings,
        has_arbiter: bool,
    ) -> Vec<Blocked> {
        let Some(last) = blocked.iter().rposition(Blocked::awaits_turn) else { return Vec::new() };
        self.counts += 1;
        let mut claim =
            |locks: &[HoldingIndex]| locks.iter().map(|&index| holdings.claim(index, self.counts)).max();
        self.under_way.values().for_each(|turn| _ = claim(&turn.locks));
        let may_keep_counters = has_arbiter && self.kept_writers == 0;
        // A bounded counter has no lock that could be claimed.
        let mut counted = BTreeSet::new();
        let is_due = |update: &mut Blocked| {
            // An update takes no time, but it must have gone first.
            let (ahead, awaits_turn) = (claim(&update.wanted).unwrap_or(0), update.awaits_turn());
            if update.is_bounded && update.kept_from.is_some() {
                let changes = update.steps.iter().filter(|step| changes_a_bounded_counter(step));
                counted.extend(changes.map(|step| record(step.place)));
            }
            let are_counters_free = || {
                may_keep_counters && !update.steps.iter().any(|step| counted.contains(&record(step.place)))
            };
            awaits_turn && ahead == 0 && update.has_all_locks() && (!update.is_bounded || are_counters_free())
        };
        blocked.extract_if(..=last, is_due).collect()
    }

    /// The turn takes the locks over.
    pub fn begin(&mut self, asked: &mut Blocked, now: Time) {
        let records = Vec::from_iter(asked.steps.iter().map(|step| record(step.place)));
        self.kept.extend(records.iter().map(|&record| (record, asked.writer)));
        let turn = Turn {
            arrival: asked.arrival,
            began: now,
            records,
            locks: std::mem::take(&mut asked.wanted),
            is_bounded: asked.is_bounded,
        };
        assert!(self.under_way.insert(asked.writer, turn).is_none(), "a writer has one turn at a time");
    }

    /// Ends the writer's turn, if it has one.
    pub fn end(&mut self, writer: Session, holdings: &mut Holdings) {
        let Some(turn) = self.under_way.remove(&writer) else { return };
        turn.records.iter().for_each(|record| _ = self.kept.remove(record));
        turn.locks.into_iter().for_each(|index| holdings.leave_after_turn(index));
        self.has_ended = true;
    }

    /// Ends those whose time is up, since their writers may be slow, stopped or dead.
    pub fn expire(&mut self, shared: &mut Shared, holdings: &mut Holdings) {
        while let Some((&writer, _)) =
            self.under_way.iter().find(|(_, turn)| shared.is_due(turn.began + TURN_MAX))
        {
            self.end(writer, holdings);
        }
    }
}
