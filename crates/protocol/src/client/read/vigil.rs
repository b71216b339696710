//! Keeps the reads that only a later cut can serve, and watches the sequencer for it.
//!
//! A cut is slow when the machines are busy. If these reads went on fetching their records meanwhile, they would keep the
//! machines busy, and the cut might never end. So one small READ asks for them all.

use super::column::{Column, Terms};
use super::policy::{WAIT_FOR_A_CUT_MAX, pause_after};
use super::queue::Queue;
use crate::Time;
use crate::client::context::{Shared, View, purpose};
use crate::client::lateness::Lateness;
use crate::client::operation::Token;
use crate::model::ids::CutNumber;
use crate::model::table::Place;
use crate::timing::VIEW_STALE_AFTER;
use crate::wire::layout::{CONTROL, control};
use crate::wire::tags::{self, Label};
use farline_verbs::{Fault, Outbox};
use std::collections::VecDeque;

#[derive(Debug, Default)]
pub struct Vigil {
    /// R13: these began too late for any state that has been heard of.
    late: Queue,
    /// None of those began before this.
    earliest: Time,
    /// These could not get back to a state, since a later cut had overwritten too much. Each is one read, and has the moment at
    /// which it tries again in any case.
    overtaken: VecDeque<(Column, CutNumber, Time)>,
    /// The last cut that the sequencer has been seen to close.
    closed: CutNumber,
    /// Since when reads have waited without any leaving.
    since: Time,
    /// The READ that is under way, and when it was sent.
    look: Option<(u32, Time)>,
    next_look: Time,
}

impl Vigil {
    pub fn is_empty(&self) -> bool {
        self.late.is_empty() && self.overtaken.is_empty()
    }

    pub fn reads(&self) -> usize {
        self.late.reads() + self.overtaken.len()
    }

    pub fn has_late_reads(&self) -> bool {
        !self.late.is_empty()
    }

    pub fn keep_late(&mut self, now: Time, mut column: Column) {
        self.begin(now);
        let began = *column.terms.began.get_or_insert(now);
        self.earliest = if self.late.is_empty() { began } else { self.earliest.min(began) };
        self.late.push_back(column);
    }

    pub fn keep_overtaken(&mut self, now: Time, read: Column, state: CutNumber) {
        self.begin(now);
        self.overtaken.push_back((read, state, now + WAIT_FOR_A_CUT_MAX));
    }

    fn begin(&mut self, now: Time) {
        if self.is_empty() {
            self.since = now;
        }
    }

    pub fn retain(&mut self, keep: &mut impl FnMut(&Terms, Token, &[Place]) -> bool) {
        self.late.retain(keep);
        self.overtaken.retain(|(read, ..)| keep(&read.terms, read.rows[0].token, &read.places));
    }

    /// Gives all the reads up, since the map has changed.
    pub fn end(&mut self) -> impl Iterator<Item = Column> + use<> {
        let Vigil { late, overtaken, .. } = std::mem::take(self);
        late.into_iter().chain(overtaken.into_iter().map(|(read, ..)| read))
    }

    /// Puts the reads that need wait no longer at the head of the queue.
    pub fn release(&mut self, now: Time, lateness: &Lateness, waiting: &mut Queue) {
        let mut free = Vec::new();
        if self.earliest < lateness.until {
            free.extend(self.late.take(|terms| terms.began < Some(lateness.until)));
            self.earliest = lateness.until;
        }
        let is_free =
            |(_, state, moment): &mut (Column, CutNumber, Time)| *state < self.closed || *moment <= now;
        free.extend(std::iter::from_fn(|| self.overtaken.pop_front_if(is_free)).map(|(read, ..)| read));
        self.since = if free.is_empty() { self.since } else { now };
        waiting.prepend(free);
    }

    pub fn watch(&mut self, shared: &mut Shared, view: &View, outbox: &mut Outbox) {
        if self.is_empty() {
            return;
        }
        // A sequencer that does not know that it was dropped still responds.
        shared.is_view_stale |= shared.now > self.since + VIEW_STALE_AFTER;
        if self.look.is_none() && shared.is_due(self.next_look) {
            let serial = shared.serials.take(purpose::VIGIL);
            let tag = tags::tag(purpose::VIGIL, serial, 0);
            outbox.request(view.sequencer(), view.map().reader_key(), tag).read(
                CONTROL,
                3,
                [control::APPLIED],
            );
            self.look = Some((serial, shared.now));
        }
    }

    pub fn on_response(
        &mut self,
        now: Time,
        lateness: &mut Lateness,
        label: Label,
        result: Result<&[u64], Fault>,
    ) {
        let Some((_, sent)) = self.look.take_if(|(serial, _)| *serial == label.serial) else { return };
        if let Ok(&[_, closed, readable_until]) = result {
            self.closed = CutNumber(closed);
            lateness.assure(sent, self.closed, readable_until);
        }
        self.next_look = now + pause_after(now - self.since);
    }
}
