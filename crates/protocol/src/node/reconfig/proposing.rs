//! A monitor's way from wanting a new map to having one recorded: the two swaps in the configuration store.

use super::Reconfiguration;
use super::proposal::Stage;
use super::reasons::Tables;
use super::selection::View;
use super::takeover;
use super::turns::{can_coordinate, turn};
use crate::Time;
use crate::map::{Configuration, LEAP};
use crate::model::ids::{Epoch, NodeId};
use crate::node::context::Shared;
use crate::node::detector::Verdict;
use crate::node::replica::Replica;
use crate::timing::{POLL_INTERVAL, TAKEOVER_TRIP_MAX, TURN};
use crate::wire::checks::EPOCH_MAX;
use crate::wire::message::MORE_IS_AT_STAKE;
use farline_verbs::Outbox;
use farline_verbs::rules::Rule;
use std::net::SocketAddr;

/// Each proposal that opens nothing doubles the time for which the next is left alone, so many times at most.
const DOUBLINGS_MAX: u32 = 3;
/// A coordinator seals those who come back, seals the others, and settles. Each step waits for the slowest member.
const STEPS: u32 = 3;

impl Reconfiguration {
    /// Proposes the next epoch, if the map should change and it is this monitor's turn.
    pub(super) fn consider_change(&mut self, shared: &mut Shared, replica: &Replica) {
        let Some(detector) = &self.detector else { return };
        let (view, now) = (View::new(shared.clock.now, detector, replica.floor), shared.now);
        let (map, choice) = (view.map(), view.choose());
        let is_behind = view.shows_later_map();
        // A member that has no map may have found the store cleared.
        let may_be_cleared =
            detector.nodes[..map.members.len()].iter().flat_map(|it| &it.status).any(|it| it.map.is_none());
        let have_made_room = replica.metadata().is_some_and(|it| self.room.has_been_made(&view, it));
        let growth_waits = shared.growth_waits_in == Some(map.epoch);
        let shard_bytes = replica.metadata().map_or(u64::MAX, |it| it.shard_bytes());
        let is_repaired = self.store.known.awaits_history() && self.store.known.map() == replica.map();
        let reason = choice.as_ref().ok().and_then(|chosen| {
            view.reason(chosen, Tables { shard_bytes, have_made_room, growth_waits }, &self.casting)
                .or(is_repaired.then_some("a repair has begun a history"))
        });
        if self.proposal.is_none() {
            // Anything else that is lacking has only not been reported yet.
            let obstacle = choice.as_ref().err().filter(|_| view.missing().next().is_some());
            set_obstacle(&mut self.obstacle, obstacle.cloned());
        }
        let is_witness = map.index_of(shared.me.id).is_some_and(|me| map.witnesses().contains(&me));
        let may_be_taken_over = is_witness && !map.makes_cuts();
        if may_be_taken_over
            && let Ok(chosen) = &choice
            && self.proposal.is_none()
        {
            takeover::object(shared, &view, chosen, &mut self.store);
        }
        // Such a map needs the proof (C11), which the members can give more easily before they are sealed.
        if reason.is_some()
            && choice.as_ref().is_ok_and(|chosen| map.have_every_shard(|it| !chosen[it.index()]))
        {
            self.continuity.insist(now);
        }
        let cannot_wait = (reason.is_some() || shared.vouchers.are_awaited())
            && self.continuity.is_broken()
            && view.misses_those_who_may_have_gone_on()
            && self.store.known.map() == replica.map()
            && !is_behind;
        self.wanting_since = reason.map(|_| self.wanting_since.unwrap_or(now));
        if let (Ok(chosen), Some(reason), Some(since)) = (&choice, reason, self.wanting_since)
            && turn(&view, chosen, shared, replica, &self.stall).is_some_and(|turn| now >= since + turn)
            && !is_behind
            && !self.yields_to_a_rival(shared, &view, chosen, replica)
        {
            let left_out =
                map.active().filter(|it| !chosen[it.index()]).map(|it| map.members[it.index()].address);
            self.propose(shared, replica, reason, view.machines(chosen), left_out.collect(), Vec::new());
        }
        if cannot_wait {
            self.put_in_doubt(shared, replica);
        }
        if is_behind
            || may_be_cleared
            || may_be_taken_over
            || choice.is_err()
            || reason.is_some()
            || self.proposal.is_some()
        {
            self.store.poll(shared, POLL_INTERVAL);
        }
    }

    /// Whether another node's proposal should be left to finish.
    fn yields_to_a_rival(&self, shared: &Shared, view: &View, chosen: &[bool], replica: &Replica) -> bool {
        let Configuration { proposed, coordinator, .. } = self.store.known;
        // A seal shows a proposal that this node has yet to see in the store.
        if replica.sealed > proposed {
            return true;
        }
        let (Some(failed), false) =
            (proposed.0.checked_sub(view.map().epoch.0 + 1), coordinator == shared.me.id)
        else {
            return false;
        };
        // Any coordinator would wait for a rival that is slow but has to stay, so nothing is gained by overtaking it.
        // But one that is starved needs a turn for each of its steps, and only one or two for another's.
        // To a monitor that has itself been cut off, all are late for a while.
        let were_silent = view.detector.nodes.iter().filter(|it| it.has_lately_been_silent(view.now)).count();
        let worst = if 2 * were_silent > chosen.len() { Verdict::Late } else { Verdict::Prompt };
        let rival = view.detector.nodes.iter().zip(chosen).find_map(|(node, &stays)| {
            let is_as_quick = stays && (shared.clock.is_starved() || !node.is_starved());
            (node.member.id == coordinator && (is_as_quick || node.verdict <= worst)).then_some(node)
        });
        // A rival that has overtaken another may be alive though it is not heard. Two such would undo each other's work
        // for as long as each is left less time than its steps take.
        let unheard = || {
            let trips =
                view.detector.nodes.iter().zip(chosen).filter(|&(_, &stays)| stays && failed % LEAP > 0);
            STEPS * trips.map(|(node, _)| node.response_time.min(TAKEOVER_TRIP_MAX)).max().unwrap_or_default()
        };
        // To hear that it is proposing takes the probe that is under way, and one more. Its map may also have to wait
        // for a read of the store.
        let hearing = rival.map_or_else(unheard, |rival| 2 * rival.response_time + self.store.response_time);
        rival.and_then(|rival| rival.status.as_ref()).is_some_and(|status| status.is_proposing)
            || shared.now
                < self.store.proposal_seen_at + hearing + TURN * (1 << (failed % LEAP).min(DOUBLINGS_MAX))
    }

    pub(super) fn propose(
        &mut self,
        shared: &mut Shared,
        replica: &Replica,
        reason: &str,
        proposed_machines: usize,
        set_aside: Vec<SocketAddr>,
        given_up: Vec<NodeId>,
    ) {
        if self.proposal.is_some() || !self.store.can_swap(shared.now) {
            return;
        }
        if self.store.known.map() != replica.map() {
            if self.custody.trouble.is_none() {
                self.store.next_poll = Time::ZERO;
            }
            return self.store.poll_promptly(shared, POLL_INTERVAL);
        }
        if !self.may_rely_on_store(shared, replica) || (self.continuity.is_broken() && given_up.is_empty()) {
            return self.store.poll(shared, POLL_INTERVAL);
        }
        let mut base = Configuration { proposed_machines, ..self.store.known.clone() };
        if self.suspects_store(shared, replica) {
            // If others have gone on after all, the two histories at least share no epoch.
            base = base.trusted(shared.random.u32(..));
        }
        self.take_epoch(shared, base, reason, set_aside, given_up);
    }

    /// Asks the store for the next epoch after those of `base`, and after any that a node has been sealed for.
    fn take_epoch(
        &mut self,
        shared: &mut Shared,
        base: Configuration,
        reason: &str,
        set_aside: Vec<SocketAddr>,
        given_up: Vec<NodeId>,
    ) {
        if !self.store.can_swap(shared.now) {
            return;
        }
        let statuses = self.detector.iter().flat_map(|it| &it.nodes).flat_map(|it| &it.status);
        let epoch = statuses
            .map(|status| status.sealed)
            .filter(|&it| it < EPOCH_MAX)
            .fold(base.proposed, Epoch::max)
            .next();
        tracing::info!(%epoch, reason, ?set_aside, "proposing an epoch");
        self.intent = Some((epoch, given_up));
        self.store.swap(shared, Configuration { proposed: epoch, coordinator: shared.me.id, ..base });
    }

    pub(super) fn pursue_proposal(&mut self, shared: &mut Shared, replica: &Replica, outbox: &mut Outbox) {
        let (Some(proposal), Some(detector)) = (&mut self.proposal, &self.detector) else { return };
        // A rival that overtook it now would only make the members go through the change twice.
        let awaits_store = !self.store.is_out_of_reach(shared.now);
        if self.store.is_swapping {
            self.is_proposing = awaits_store;
            return;
        }
        let stage = if replica.sealed > proposal.epoch {
            Stage::Failed
        } else {
            proposal.drive(shared, detector, &self.casting, replica, outbox)
        };
        let (epoch, is_salvage) = (proposal.epoch, proposal.is_salvage());
        self.is_proposing = matches!(stage, Stage::Waiting);
        let mut obstacle = None;
        match stage {
            Stage::Waiting => {}
            Stage::Blocked(reason) => obstacle = Some(reason),
            Stage::Failed => {
                tracing::warn!(%epoch, "giving the proposal up");
                self.end_proposal();
            }
            Stage::Drawn(opened)
                if !is_salvage && !self.continuity.admit(shared.now, &detector.map, &opened.map) =>
            {
                self.is_proposing = awaits_store && !self.continuity.is_broken();
                if !self.continuity.is_broken() && !std::mem::replace(&mut self.continuity.is_check_due, true)
                {
                    self.store.next_poll = Time::ZERO;
                }
                self.store.poll_promptly(shared, POLL_INTERVAL)
            }
            Stage::Drawn(opened)
                if is_salvage && self.lease.forbids(shared.now, shared.me.id, &detector.map, &opened.map) =>
            {
                self.is_proposing = true
            }
            // The operator's next order ends it.
            Stage::Drawn(opened) if self.exceeds_order(&opened) => obstacle = Some(MORE_IS_AT_STAKE.into()),
            Stage::Drawn(opened) => {
                self.is_proposing = awaits_store;
                // The swap succeeds only if no other proposal has been made since.
                if self.store.can_swap(shared.now) {
                    self.store
                        .swap(shared, Configuration { opened: Some(opened), ..self.store.known.clone() });
                }
            }
        }
        set_obstacle(&mut self.obstacle, obstacle);
    }

    /// C10: whether the store, if it has this node's map, shows that to be the last.
    pub(super) fn may_rely_on_store(&self, shared: &Shared, replica: &Replica) -> bool {
        !self.store.known.is_in_doubt
            && !self.custody.owes_map()
            && (self.store.has_settled() || !self.suspects_store(shared, replica))
    }

    /// C11: whether the last response shows that no map has followed this node's, if it has none.
    pub(super) fn may_vouch(&mut self, shared: &Shared) -> bool {
        if shared.vouchers.are_awaited() {
            self.continuity.insist(shared.now);
        }
        let is_proven = self.continuity.is_proven();
        self.continuity.is_check_due |= !is_proven && shared.vouchers.are_awaited();
        is_proven
    }

    /// C11: leaves it to the missing members, or to an operator, to say whether the store's map is the last.
    pub(super) fn put_in_doubt(&mut self, shared: &mut Shared, replica: &Replica) {
        let known = &self.store.known;
        if self.store.can_swap(shared.now) {
            self.continuity.has_sent_doubt = true;
            let proposed = known.proposed.max(self.custody.used(replica)).next();
            self.store.swap(shared, Configuration { proposed, is_in_doubt: true, ..known.clone() });
        }
    }

    fn suspects_store(&self, shared: &Shared, replica: &Replica) -> bool {
        let suspects = |detector| View::new(shared.clock.now, detector, replica.floor).suspects(&self.store);
        self.detector.as_ref().is_some_and(suspects) && Rule::C10.holds()
    }

    /// C10: if the store holds this node's map in doubt, asks the members afresh, and proposes an epoch once their
    /// answers allow it. Its map tells them all how far the epochs have leapt.
    pub(super) fn settle_doubt(&mut self, shared: &mut Shared, replica: &Replica) {
        let (known, Some(detector)) = (&self.store.known, &mut self.detector) else { return };
        let is_in_doubt = known.is_in_doubt && known.map() == Some(&detector.map);
        if self.custody.note_doubt(shared.now, is_in_doubt.then_some(detector.map.epoch)) {
            detector.rest(shared.clock.now);
        }
        let view = View::new(shared.clock.now, detector, replica.floor);
        if can_coordinate(view.map(), shared.me.id, replica)
            && self.custody.can_end_doubt(shared.now, &view, self.continuity.refutes_doubt())
        {
            let (machines, trusted) =
                (view.map().machines_of(view.map().active()), known.trusted(shared.random.u32(..)));
            let base = Configuration { proposed_machines: machines, ..trusted };
            self.take_epoch(
                shared,
                base,
                "the map has been put back in the configuration store",
                Vec::new(),
                Vec::new(),
            );
        }
    }
}

fn set_obstacle(known: &mut Option<String>, obstacle: Option<String>) {
    if let (None, Some(obstacle)) = (&known, &obstacle) {
        tracing::error!("{obstacle}");
    }
    *known = obstacle;
}
