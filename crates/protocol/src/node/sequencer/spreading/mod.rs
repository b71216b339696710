//! Takes cuts to the members, and says when each may close and when it has settled.
//!
//! `storing` makes the latest cut safe from loss, and `applying` then has every active member apply it, by a `tree` if they are very many.
//! A cut *closes* when all but a few of them have, and *settles* when all have. Those few *lag*. Until it closes it is *open*,
//! and `listeners` passes on the news of that.

mod applying;
mod listeners;
mod storing;
mod tree;

use crate::model::activity::Lag;
use crate::model::ids::{CutNumber, MemberIndex};
use crate::model::limits::{LAGGING_CUTS_MAX, LAGGING_ENTRIES_MAX};
use crate::model::metadata::Cut;
use crate::node::applier::Applier;
use crate::node::context::{Role, Shared, purpose};
use crate::wire::message::{self, Response};
use crate::wire::tags::Label;
use applying::Applying;
use farline_verbs::Outbox;
use farline_verbs::rules::Rule;
use listeners::Listeners;
use storing::Storing;

#[derive(Debug)]
pub struct Spreading {
    /// The latest cut, until it has been stored.
    storing: Option<Storing>,
    /// Every cut that has yet to settle. The open ones are the last.
    applying: Applying,
    /// How many of those have closed, and how many entries they have.
    closed: usize,
    closed_entries: usize,
    open_entries: usize,
    pub listeners: Listeners,
    /// So many shards, from the first on, have a serving replica that has applied the first open cut.
    covered: usize,
}

impl Spreading {
    pub fn new(role: &Role) -> Spreading {
        Spreading {
            storing: None,
            applying: Applying::new(role),
            closed: 0,
            closed_entries: 0,
            open_entries: 0,
            listeners: Listeners::default(),
            covered: 0,
        }
    }

    /// The last cut must have been stored.
    pub fn open(&mut self, shared: &mut Shared, role: &Role, cut: Cut) {
        assert!(self.storing.is_none(), "one cut is stored at a time");
        self.storing = Some(Storing::new(shared, role, &cut, self.applying.closed));
        self.open_entries += cut.entries();
        self.applying.add(shared, cut);
    }

    pub fn is_storing(&self) -> bool {
        self.storing.is_some()
    }

    pub fn lags(&self, role: &Role) -> Vec<Lag> {
        self.applying.lags(role)
    }

    pub fn last_closed(&self) -> CutNumber {
        self.applying.closed
    }

    /// Whether another cut may be made while some are open. The members must have room for it. And half of them must have
    /// applied all but the last, or else further cuts would only queue there, and each adds to their work.
    pub fn has_room_for_another(&self, role: &Role) -> bool {
        let last_but_one = self.applying.len().checked_sub(2).and_then(|index| self.applying.get(index));
        self.storing.is_none()
            && self.applying.len() <= LAGGING_CUTS_MAX
            && self.closed_entries + self.open_entries <= LAGGING_ENTRIES_MAX
            && last_but_one.is_none_or(|(_, lagging)| 2 * lagging <= role.map.members.len())
    }

    /// The first open cut, once it can no longer be lost, and how many members have yet to apply it.
    fn first_open(&self) -> Option<(&Cut, usize)> {
        self.applying
            .get(self.closed)
            .filter(|_| self.closed + usize::from(self.is_storing()) < self.applying.len())
    }

    pub fn being_applied(&self) -> Option<&Cut> {
        self.first_open().map(|(cut, _)| cut)
    }

    /// R5: closes the first open cut once every active member has applied it, or enough of them.
    pub fn close(&mut self, role: &Role, applier: &Applier, is_first: bool) -> Option<&Cut> {
        let (&Cut { number, .. }, lagging) = self.first_open()?;
        if applier.metadata.cut < number
            || !(lagging == 0 || !Rule::R5.holds() || self.may_leave_laggards(role, is_first))
        {
            return None;
        }
        (self.applying.closed, self.covered) = (number, 0);
        let (cut, _) = self.applying.get(self.closed)?;
        let entries = cut.entries();
        (self.closed_entries, self.open_entries) =
            (self.closed_entries + entries, self.open_entries - entries);
        self.closed += 1;
        Some(cut)
    }

    /// D1: whether the first open cut may close without the members that have yet to apply it. The first of an epoch waits for all,
    /// since some may be catching up.
    fn may_leave_laggards(&mut self, role: &Role, is_first: bool) -> bool {
        let Some((cut, lagging)) = self.applying.get(self.closed) else { return false };
        if lagging > role.lagging_max || is_first {
            return false;
        }
        let has_applied =
            |&member: &_| member == role.me || self.applying.lacks_of(member, self.closed + 1) == 0;
        let uncovered = &role.map.shards[self.covered..];
        self.covered += uncovered.iter().take_while(|it| it.serving().iter().any(has_applied)).count();
        ((self.covered == role.map.shards.len() && cut.may_leave_laggards()) || !Rule::D1.holds())
            && self.closed < LAGGING_CUTS_MAX
            && self.closed_entries + cut.entries() <= LAGGING_ENTRIES_MAX
    }

    /// How many of the cuts that have closed an active member is not known to have applied.
    pub fn closed_cuts_behind(&self, role: &Role, member: MemberIndex) -> usize {
        if member == role.me { 0 } else { self.applying.lacks_of(member, self.closed) }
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
        if let Some(storing) = &mut self.storing
            && let Some((cut, _)) = self.applying.get(self.applying.len() - 1)
        {
            let keeps_up = |member| self.applying.cuts_behind(member) <= 1;
            if storing.drive(shared, role, applier, outbox, cut, keeps_up) {
                // This node has the most to do, so it should not also wait for its own agent.
                if role.map.makes_cuts() {
                    applier.commit(cut.number);
                } else {
                    applier.repeat_last_cut(shared, role, cut);
                }
                shared.wake = shared.now;
                // They all hear from this cut how far the others have closed.
                (self.storing, self.listeners) = Default::default();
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
