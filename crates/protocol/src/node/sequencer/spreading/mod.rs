//! Takes cuts to the members, and says when each may close and when it has settled.
//!
//! `storing` makes the open cut safe from loss, and `applying` then has every active member apply it, by a `tree` if they are very many.
//! A cut *closes* when all but a few of them have, and *settles* when all have. Those few *lag*.

mod applying;
mod storing;
mod tree;

use crate::map::Opened;
use crate::model::limits::LAGGING_CUTS_MAX;
use crate::model::metadata::Cut;
use crate::node::applier::Applier;
use crate::node::context::{Role, Shared, purpose};
use crate::wire::message::{self, Response};
use crate::wire::tags::Label;
use applying::Applying;
use farline_verbs::Outbox;
use farline_verbs::rules::Rule;
use storing::Storing;

#[derive(Debug)]
pub struct Spreading {
    /// The open cut, until it has been stored.
    storing: Option<Storing>,
    /// Every cut that has yet to settle. The open one is the last.
    applying: Applying,
    /// How many of those have closed, and how many entries they have.
    closed: usize,
    closed_entries: usize,
    /// How many entries the configuration store has room for, if the epoch ends with them.
    closed_entries_max: usize, t: std::time::Instant,
}

impl Spreading {
    pub fn new(role: &Role, opened: &Opened) -> Spreading {
        let (applying, closed_entries_max) = (Applying::new(role), opened.room_for_a_tail());
        Spreading { storing: None, applying, closed: 0, t: std::time::Instant::now(), closed_entries: 0, closed_entries_max }
    }

    /// The last cut must have closed.
    pub fn open(&mut self, shared: &mut Shared, role: &Role, cut: Cut) {
        assert_eq!(self.closed, self.applying.len(), "one cut is open at a time");
        farline_verbs::trial::note("period", 0, self.t.elapsed()); self.t = std::time::Instant::now();
        self.storing = Some(Storing::new(shared, role, &cut));
        self.applying.add(shared, cut);
    }

    /// The open cut, once it can no longer be lost.
    pub fn being_applied(&self) -> Option<&Cut> {
        self.applying.get(self.closed).filter(|_| self.storing.is_none()).map(|(cut, _)| cut)
    }

    /// Closes the open cut, if it may. The first of an epoch waits for every member, since some may be catching up.
    pub fn close(&mut self, role: &Role, applier: &Applier, is_first: bool) -> Option<&Cut> {
        let (cut, lagging) = self.applying.get(self.closed).filter(|_| self.storing.is_none())?;
        let entries = self.closed_entries + cut.entries();
        // D1: whatever else a cut does, such as making a table, its callers take to have been done everywhere.
        let may_leave_laggards = !is_first
            && (cut.concerns_only_writers() || !Rule::D1.holds())
            && self.closed < LAGGING_CUTS_MAX
            && entries <= self.closed_entries_max;
        // R5
        let lagging_max = if Rule::R5.holds() { role.lagging_max } else { usize::MAX };
        let may_close = lagging == 0 || (may_leave_laggards && lagging <= lagging_max);
        (may_close && applier.metadata.cut == cut.number).then(|| {
            farline_verbs::trial::note("closed", usize::from(!may_leave_laggards), self.t.elapsed());
            (self.closed, self.closed_entries) = (self.closed + 1, entries);
            cut
        })
    }

    /// The next cut that has closed, and that every active member has applied.
    pub fn take_settled(&mut self) -> Option<Cut> {
        let cut = (self.closed > 0).then(|| self.applying.take_applied())??;
        (self.closed, self.closed_entries) = (self.closed - 1, self.closed_entries - cut.entries());
        Some(cut)
    }

    /// What the open cut waits for, in an operator's words.
    pub fn holdup(&self) -> Option<String> {
        if self.storing.as_ref().is_some_and(Storing::awaits_only_the_store) {
            let reason =
                "fewer than three machines are left, and the configuration store does not confirm their map";
            return Some(reason.into());
        }
        let (oldest, _) = self.applying.get(0)?;
        Some(format!("cut {} has not been applied by every active member", oldest.number))
    }

    pub fn on_response(&mut self, shared: &mut Shared, label: Label, words: Option<&[u64]>) {
        let is_done = || matches!(words.map(message::decode), Some(Ok(Response::Done)));
        if label.purpose == purpose::CUT {
            self.applying.on_response(shared, label, is_done);
        } else if label.purpose == purpose::SPREAD {
            let applied = if let Some(Ok(Response::Applied(members))) = words.map(message::decode) {
                members
            } else {
                Vec::new()
            };
            self.applying.on_report(shared, label, &applied);
        } else if let Some(storing) = &mut self.storing {
            storing.on_response(shared, label, is_done);
        }
    }

    pub fn drive(&mut self, shared: &mut Shared, role: &Role, applier: &mut Applier, outbox: &mut Outbox) {
        if let Some((storing, (cut, _))) = self.storing.as_mut().zip(self.applying.get(self.closed)) {
            let keeps_up = |member| self.applying.cuts_behind(member) <= 1;
            if storing.drive(shared, role, applier, outbox, cut, keeps_up) {
                // This node has the most to do, so it should not also wait for its own agent.
                if role.map.makes_cuts() {
                    applier.commit(cut.number);
                } else {
                    applier.repeat_last_cut(shared, role, cut);
                }
                shared.wake = shared.now;
                farline_verbs::trial::note("stored", 0, self.t.elapsed());
                self.storing = None;
                self.applying.commit(shared, role, outbox);
            } else if let Some(witness) = storing.last_witness()
                && shared.strain.are_cuts_slow(shared.now)
            {
                // Where cuts are quick, that witness has answered by the time that this would reach it.
                self.applying.give_head_start(shared, role, outbox, witness);
            }
        }
        self.applying.drive(shared, role, outbox);
    }
}
