//! Takes cuts to the members, and says when each may close and when it has settled.
//!
//! `storing` makes the open cut safe from loss, and `applying` then has every active member apply it, by a `tree` if they are very many.
//! A cut *closes* when all but a few of them have, and *settles* when all have. Those few *lag*.

mod applying;
mod storing;
mod tree;

use crate::model::ids::MemberIndex;
use crate::model::limits::{LAGGING_CUTS_MAX, LAGGING_ENTRIES_MAX};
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
    /// So many shards, from the first on, have a serving replica that has applied the open cut.
    covered: usize,
}

impl Spreading {
    pub fn new(role: &Role) -> Spreading {
        Spreading { storing: None, applying: Applying::new(role), closed: 0, closed_entries: 0, covered: 0 }
    }

    /// The last cut must have closed.
    pub fn open(&mut self, shared: &mut Shared, role: &Role, cut: Cut) {
        assert_eq!(self.closed, self.applying.len(), "one cut is open at a time");
        self.storing = Some(Storing::new(shared, role, &cut));
        self.applying.add(shared, cut);
        self.covered = 0;
    }

    /// The open cut, once it can no longer be lost.
    pub fn being_applied(&self) -> Option<&Cut> {
        self.applying.get(self.closed).filter(|_| self.storing.is_none()).map(|(cut, _)| cut)
    }

    /// R5: closes the open cut once every active member has applied it, or enough of them.
    pub fn close(&mut self, role: &Role, applier: &Applier, is_first: bool) -> Option<&Cut> {
        let (cut, lagging) = self.applying.get(self.closed).filter(|_| self.storing.is_none())?;
        if applier.metadata.cut != cut.number
            || !(lagging == 0 || !Rule::R5.holds() || self.may_leave_laggards(role, is_first))
        {
            return None;
        }
        let (cut, _) = self.applying.get(self.closed)?;
        (self.closed, self.closed_entries) = (self.closed + 1, self.closed_entries + cut.entries());
        Some(cut)
    }

    /// D1: whether the open cut may close without the members that have yet to apply it. The first of an epoch waits for all,
    /// since some may be catching up.
    fn may_leave_laggards(&mut self, role: &Role, is_first: bool) -> bool {
        let Some((cut, lagging)) = self.applying.get(self.closed) else { return false };
        if lagging > role.lagging_max || is_first {
            return false;
        }
        let has_applied = |&member: &_| member == role.me || self.applying.cuts_behind(member) == 0;
        let uncovered = &role.map.shards[self.covered..];
        self.covered += uncovered.iter().take_while(|it| it.serving().iter().any(has_applied)).count();
        ((self.covered == role.map.shards.len() && cut.may_leave_laggards()) || !Rule::D1.holds())
            && self.closed < LAGGING_CUTS_MAX
            && self.closed_entries + cut.entries() <= LAGGING_ENTRIES_MAX
    }

    /// How many of the cuts that have closed an active member is not known to have applied.
    pub fn closed_cuts_behind(&self, role: &Role, member: MemberIndex) -> usize {
        let open = usize::from(self.being_applied().is_some());
        if member == role.me { 0 } else { self.applying.cuts_behind(member).saturating_sub(open) }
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
