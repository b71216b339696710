//! C11: a store that has gone back to a node's very map shows it nothing wrong, though the missing members may have gone on.
//!
//! So where they could have, a node believes the store only if it has been looking ever since its map was last known to
//! be the last. Fewer than three machines in turn give [`NOTICE`] in the store of all that such a node must not miss.

use super::selection::View;
use crate::Time;
use crate::map::{COPIES, Configuration, LEAP, Map};
use crate::model::ids::{Epoch, MemberIndex, NodeId};
use crate::model::listing::listed;
use crate::timing::{LOOKOUT_INTERVAL, NOTICE, STORE_RESTORING_MIN, UNWATCHED_MAX};
use farline_verbs::rules::Rule;
use std::collections::BTreeSet;
use std::time::Duration;

/// What an operator is told after [`Vigilance::reads_end`].
pub const READS_HAVE_ENDED: &str =
    "reads wait for the configuration store, since the missing members may not have seen this map there";

/// Its times are by the clock that goes on while the node is stopped.
#[derive(Debug, Default)]
pub struct Vigilance {
    /// When the last question was asked whose answer showed no later map, whether the store's or the members'.
    looked_at: Time,
    /// The longest time from one look to the next, since the map was known to be the last.
    longest_gap: Duration,
    /// Whether another member's proposal may have run its course in one of them.
    was_contested: bool,
    /// The last epoch that it has seen proposed, and the earliest moment at which that can have been done.
    proposed: (Epoch, Time),
    /// When the last gap ended in which the store could have been restored.
    back_at: Time,
    /// The members' answers to the probes since then are being collected.
    asking_since: Time,
    /// The epoch for which this node was last sealed, and when.
    sealed: (Epoch, Time),
    /// The first and the last moment at which the store is known to have held this node's map.
    shown: Option<(Time, Time)>,
    /// If the last look found the map in doubt: the epoch that had been proposed, and when that was.
    doubted: Option<(Epoch, Time)>,
}

impl Vigilance {
    /// No map had followed this node's by that `moment`, whatever the store has forgotten.
    fn assure(&mut self, moment: Time) {
        (self.looked_at, self.longest_gap, self.was_contested) = (moment, Duration::ZERO, false);
    }

    /// Is called before the response to a seal leaves.
    pub fn note_seal(&mut self, now: Time, sealed: Epoch) {
        if sealed != self.sealed.0 {
            self.sealed = (sealed, now);
        }
    }

    /// A map is recorded only after its active members have been sealed for it.
    pub fn note_map(&mut self, now: Time, old: Option<&Map>, map: &Map, me: NodeId) {
        let (epoch, moment) = self.sealed;
        if epoch == map.epoch && map.index_of(me).is_some_and(|me| map.is_active(me)) {
            self.longest_gap = self.longest_gap.min(now - moment);
            self.was_contested &= self.has_looked_away();
            self.looked_at = self.looked_at.max(moment);
        }
        // Whoever follows the old map has to reckon with the reads of those very witnesses (C9).
        let witnesses =
            |map: &Map| BTreeSet::from_iter(map.witnesses().iter().map(|it| map.members[it.index()].id));
        self.shown = self.shown.filter(|_| old.map(witnesses) == Some(witnesses(map)));
    }

    /// Takes what the store holds, once the node has adopted any later map from it as its `own`.
    pub fn note_look(
        &mut self,
        [asked_at, now]: [Time; 2],
        found: &Configuration,
        own: Option<&Map>,
        me: NodeId,
    ) {
        let Some(own) = own else { return self.assure(asked_at) };
        let (has_own, doubted) = (found.map().is_some_and(|it| **it == *own), self.doubted.take());
        if found.is_in_doubt || !has_own {
            self.doubted = has_own.then_some((found.proposed, asked_at));
            self.shown = self.shown.filter(|_| self.has_given_notice());
            return;
        }
        // Only the members' answers or an operator's word end a doubt with a leap.
        if let Some((_, moment)) = doubted.filter(|(proposed, _)| found.proposed.0 >= proposed.0 + LEAP) {
            self.assure(moment);
        }
        self.shown = Some((self.shown.map_or(now, |(first, _)| first), asked_at));
        if found.proposed != self.proposed.0 {
            self.proposed = (found.proposed, self.looked_at);
        }
        let gap = now - self.looked_at;
        if gap > STORE_RESTORING_MIN {
            // A proposal needs no notice to count on a member that it has sealed.
            let may_be_over = self.sealed.0 > own.epoch || now > self.proposed.1 + UNWATCHED_MAX;
            self.was_contested |= may_be_over
                && found.proposed > own.epoch
                && found.coordinator != me
                && own.index_of(found.coordinator).is_some();
            self.back_at = now;
            self.asking_since = self.asking_since.max(now - STORE_RESTORING_MIN);
        }
        (self.looked_at, self.longest_gap) = (self.looked_at.max(asked_at), self.longest_gap.max(gap));
    }

    /// Takes the members' answers. One that is proposing may have all but given its notice.
    pub fn note_answers(&mut self, now: Time, view: &View, me: NodeId) {
        if !view.may_be_outdated_since(self.asking_since) {
            self.assure(self.looked_at.max(self.asking_since));
            self.was_contested =
                view.statuses.iter().flatten().any(|it| it.is_proposing && it.member.id != me);
            self.asking_since = now;
        }
    }

    /// Since when the store has had no time to go back. It may have revived a proposal that had been overtaken.
    pub fn unbroken_since(&self, now: Time) -> Time {
        if now > self.looked_at + STORE_RESTORING_MIN { now } else { self.back_at }
    }

    pub fn is_look_due(&self, now: Time) -> bool {
        now >= self.looked_at + LOOKOUT_INTERVAL
    }

    /// Whether a map may have been recorded and forgotten between two looks, if only one that made no cuts.
    pub fn has_looked_away(&self) -> bool {
        self.longest_gap > STORE_RESTORING_MIN
    }

    /// Whether this node would have seen it if the missing members had gone on.
    pub fn holds(&self, now: Time, view: &View) -> bool {
        let gap = self.longest_gap.max(now - self.looked_at);
        let owe_notice = || {
            let is_missed = |it| !view.vouches(it, now.saturating_sub(STORE_RESTORING_MIN));
            let machines = view.map().machines_of(view.map().indexes().filter(|&it| is_missed(it)));
            !view.have_every_shard(is_missed) || (machines < COPIES && !self.was_contested)
        };
        gap <= STORE_RESTORING_MIN || (gap <= UNWATCHED_MAX && owe_notice())
    }

    pub fn has_given_notice(&self) -> bool {
        self.shown.is_some_and(|(first, last)| last >= first + NOTICE)
    }

    /// Until when the map may be read, if members that have not heard of it could still go on from an earlier one. They
    /// would have to give notice before they changed anything.
    pub fn reads_end(&self, view: &View) -> Option<Time> {
        let map = view.map();
        let is_unaware = |it: MemberIndex| {
            !map.is_active(it) && view.statuses[it.index()].is_none() && !view.has_ended(it.index())
        };
        let is_noticed =
            || self.has_given_notice() || view.statuses.iter().flatten().any(|it| it.has_given_notice);
        (map.witnesses().len() < COPIES
            && !is_noticed()
            && view.have_every_shard(is_unaware)
            && Rule::C11.holds())
        .then(|| self.looked_at + UNWATCHED_MAX)
    }
}

impl View<'_> {
    /// C4: whether these members have what it takes to go on alone.
    fn have_every_shard(&self, is_one: impl Fn(MemberIndex) -> bool) -> bool {
        self.map().shards.iter().all(|placement| placement.replicas().any(&is_one))
    }

    /// If a map of the `chosen` nodes has to wait for [`NOTICE`], returns who can be active before then. It has to if fewer
    /// than three machines take in new nodes, and leave out members that could go on alone.
    pub fn before_notice(&self, chosen: &[bool]) -> Option<Vec<bool>> {
        let (map, count) = (self.map(), self.map().members.len());
        let is_left_out = |it: MemberIndex| !chosen[it.index()] && !self.has_ended(it.index());
        if !chosen[count..].contains(&true)
            || map.machines_of(map.indexes().filter(|&it| !is_left_out(it))) >= COPIES
            || !self.have_every_shard(is_left_out)
            || !Rule::C11.holds()
        {
            return None;
        }
        let mut meanwhile = self.choose_among(count).ok()?;
        if self.machines(&meanwhile) >= COPIES {
            meanwhile[count..].copy_from_slice(&chosen[count..]);
        }
        Some(meanwhile)
    }

    /// Why no map can follow, when [`Vigilance::holds`] does not.
    pub fn lapse(&self) -> String {
        format!(
            "the nodes {} and the configuration store were both out of reach, and those nodes may have gone on \
             meanwhile, so the cluster waits for them; if they have ended, `farline salvage` goes on without them",
            listed(&Vec::from_iter(self.missing().map(|member| member.address)))
        )
    }
}
