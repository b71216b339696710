//! What a node says of itself and of the others, and what it takes from those who ask.

use super::Reconfiguration;
use super::selection::View;
use super::turns::late_witnesses;
use crate::Time;
use crate::map::Member;
use crate::model::activity::Observation;
use crate::model::durability::Durability;
use crate::model::ids::NodeId;
use crate::node::context::Shared;
use crate::node::detector::FailureDetector;
use crate::node::replica::Replica;
use crate::timing::SILENCE_LIMIT;
use crate::wire::message::{Probe, Status};
use std::net::SocketAddr;
use std::time::Duration;

impl Reconfiguration {
    pub fn status(&self, shared: &Shared, replica: &Replica) -> Status {
        let members_at = |addresses: &[SocketAddr]| {
            let members = replica.map().into_iter().flat_map(|map| &map.members);
            members.filter(|it| addresses.contains(&it.address)).map(|it| it.id).collect()
        };
        Status {
            member: shared.me.clone(),
            map: replica.map().map(|map| (map.cluster, map.epoch)),
            sealed: replica.sealed,
            inventory: replica.inventory(),
            synced: self.receipts.answer(shared, replica.map().map(|map| &**map), false),
            has_metadata: replica.has_metadata(),
            is_behind: replica.is_behind(),
            log_percent: replica.log_percent(),
            is_full: replica.is_full(),
            unreachable: self.detector.iter().flat_map(|detector| detector.unreachable(shared)).collect(),
            missed: self.detector.iter().flat_map(|it| it.missed(shared.clock.now, shared.me.id)).collect(),
            unanswering: members_at(&shared.unanswering),
            shut: members_at(&shared.shut),
            applicants: self.detector.iter().flat_map(FailureDetector::applicants).collect(),
            is_prefaulting: shared.prefaulting,
            is_starved: shared.clock.is_starved(),
            distance: self.detector.as_ref().map(|it| it.distance).unwrap_or_default(),
            late_witnesses: self
                .detector
                .iter()
                .flat_map(|it| late_witnesses(shared.clock.now, it))
                .collect(),
            wants_change: self.wanting_since.is_some() || self.obstacle.is_some(),
            is_proposing: self.is_proposing,
            cannot_vouch: self.store.is_asked() && self.continuity.has_ventured_on(&self.store.known),
            predecessor: self.predecessor,
            is_settling: shared.strain.is_settling(shared.now),
            is_log_overdue: shared.strain.is_log_overdue,
            own_trip_ms: self.detector.as_ref().map_or(0, |it| it.own_trip(shared).as_millis() as u32),
            witnesses_lateness_us: self.casting.report(),
        }
    }

    pub fn probed(&mut self, shared: &Shared, replica: &mut Replica, probe: Probe) -> Status {
        // Its answer vouches for no later map than its own. To renounce that again and again could keep it from opening.
        if let Some(map) =
            replica.map().filter(|map| probe.asks_to_vouch && probe.map.1 <= map.epoch && replica.is_sealed())
        {
            self.continuity.renounce(map.epoch, replica.sealed, self.store.is_asked());
        }
        let outranks = probe.rank.is_some_and(|rank| Some(rank) < self.rank);
        if (probe.is_witness || outranks)
            && replica.map().is_some_and(|map| (map.cluster, map.epoch) == probe.map)
        {
            if probe.is_witness && !replica.is_sealed() {
                self.lease.grant(shared.now);
            }
            self.heard_witness_at = Some(shared.clock.now);
            // Witnesses that may be unable to change the map must not keep the members that are well from watching.
            if !probe.has_just_woken {
                self.probed_at = shared.clock.now;
            }
            if probe.needs_other_judges {
                self.judges_until = shared.clock.now + SILENCE_LIMIT;
            }
            if !self.is_monitor {
                self.obstacle = probe.obstacle;
                self.detector
                    .iter_mut()
                    .for_each(|it| it.set_spread(Duration::from_micros(probe.spread_us.into())));
            }
            self.custody.hear(shared.now, probe.store_trouble);
            // Only the sequencer sends floors. A word that came back to where it began would go round for ever.
            if probe.floors.is_some() && replica.sequencer().is_none() {
                self.stall.hear_sequencer(shared.clock.now, probe.stall.clone());
            }
            if let Some(reason) = probe.stall {
                self.stall.note(shared.clock.now, reason);
            }
            if let Some(floors) = &probe.floors {
                replica.trim(floors);
            }
            replica
                .map()
                .zip(probe.tidings)
                .into_iter()
                .for_each(|(map, tidings)| self.receipts.hear(map, tidings));
        }
        let synced = self.receipts.answer(shared, replica.map().map(|map| &**map), probe.tidings.is_some());
        Status { synced, ..self.status(shared, replica) }
    }

    pub fn durability(&self, shared: &Shared, replica: &mut Replica) -> Option<Durability> {
        self.receipts.standing(shared.now, replica, &self.detector.as_ref()?.nodes)
    }

    pub fn complained_of(&mut self, shared: &Shared, members: Vec<NodeId>) {
        if let Some(detector) = &mut self.detector {
            detector.take_complaint(shared.clock.now, &members);
        }
    }

    pub fn enlist(&mut self, shared: &Shared, applicant: Member) {
        if let Some(detector) = &mut self.detector {
            detector.enlist(shared.clock.now, applicant);
        }
    }

    /// What this node sees of each member, if it is a monitor.
    pub fn observations(&self, replica: &Replica) -> Vec<Observation> {
        let Some(detector) = self.detector.as_ref().filter(|_| self.is_monitor) else {
            return Vec::new();
        };
        let (view, latest) =
            (View::new(Time::ZERO, detector, replica.floor), replica.latest_cut().unwrap_or_default());
        let observation = |node: usize| {
            let reported =
                view.statuses[node].map(|it| it.inventory.copies.iter().map(|copy| copy.applied).min());
            let applied =
                detector.map.standings[node].trailing.and_then(|it| reported.unwrap_or(Some(it.after)));
            Observation {
                address: detector.nodes[node].member.address,
                machine: detector.nodes[node].member.machine.clone(),
                cause: detector.map.standings[node].trailing.map(|it| it.cause.name().into()),
                response_seconds: detector.nodes[node].response_time.as_secs_f64(),
                cuts_behind: applied.map_or(0, |applied| latest.0.saturating_sub(applied.0)),
            }
        };
        (0..detector.map.members.len()).map(observation).collect()
    }
}
