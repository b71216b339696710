//! What a node does at each tick: it finds out whether it is a monitor, and if so judges and probes the others.

use super::participant::announce;
use super::selection::View;
use super::{Reconfiguration, deputies, has_left};
use crate::map::Map;
use crate::node::context::{Shared, purpose};
use crate::node::replica::Replica;
use crate::timing::{FAREWELL, POLL_INTERVAL, PROBING_AFTER_STALL, SILENCE_LIMIT};
use crate::wire::message::{self, Probe, Request};
use crate::wire::tags::{self};
use farline_verbs::Outbox;

impl Reconfiguration {
    pub(super) fn tick(&mut self, shared: &mut Shared, replica: &mut Replica, outbox: &mut Outbox) {
        let may_join = self.may_join(shared, replica);
        let (Some(detector), Some(opened)) = (&mut self.detector, replica.opened.clone()) else {
            return self.bootstrap.await_first_map(shared, &mut self.store);
        };
        let stored = Some(&self.store.known).filter(|it| it.named_cluster() == Some(opened.map.cluster));
        let released = opened.lineage.released().chain(stored.into_iter().flat_map(|it| it.released()));
        self.receipts.tick(shared, replica, &detector.nodes, released, outbox);
        let (map, now) = (&opened.map, shared.clock.now);
        let me = map.index_of(shared.me.id);
        let is_witness = me.is_some_and(|me| map.witnesses().contains(&me));
        // An applicant proposes nothing. But after a power cut there is nobody else to say what the cluster waits for.
        self.is_monitor = is_witness
            || self.proposal.is_some()
            || now < self.judges_until
            || now >= self.probed_at + deputies::patience(self.rank);
        self.heard_witness_at.take_if(|moment| now >= *moment + SILENCE_LIMIT);
        let may_be_left_behind = self.obstacle.is_some() || now >= self.probed_at + SILENCE_LIMIT;
        if me.is_none()
            || (!self.is_monitor && may_be_left_behind)
            || self.custody.trouble.is_some()
            || self.continuity.is_check_due
        {
            self.store.poll(shared, POLL_INTERVAL);
        }
        if has_left(&shared.me, map) {
            self.exit_at.get_or_insert(shared.now + FAREWELL);
        } else if me.is_none() && !shared.me.draining && may_join && shared.now >= self.next_application {
            self.next_application = shared.now + POLL_INTERVAL;
            if shared.now >= self.stays_out_until || !map.has_placed_every_replica() {
                apply_to_join(shared, outbox, map);
            }
        }
        self.wanting_since = self.wanting_since.filter(|_| self.is_monitor);
        // A member that trails probes too, so that it does not come back while a link of its own is down.
        // So does one whose new replicas make no progress, or nobody would learn that it cannot reach their sources.
        // It goes on for a while, since each new map starts that work afresh, and a link takes longer to judge.
        // After a break of the store, it asks the others while they are still there to answer (C11).
        if replica.is_stalled(shared.now) {
            self.probes_until = now + PROBING_AFTER_STALL;
        }
        if !self.is_monitor
            && me.is_none_or(|me| {
                map.is_active(me) && now >= self.probes_until && !self.continuity.is_broken()
            })
        {
            return detector.rest(now);
        }
        detector.judge(shared);
        detector.judge_room(shared, |member| replica.lacks_room_without(member));
        detector.judge_paces(shared, replica.sequencer().and_then(|sequencer| sequencer.settled_in_epoch()));
        if self.continuity.awaits_answers() {
            self.continuity.note_answers(&View::new(now, detector, replica.floor));
        }
        if detector.is_due(shared.now) {
            let view = View::new(now, detector, replica.floor);
            me.filter(|_| is_witness).into_iter().for_each(|me| self.casting.note(&view, me));
            let floors = replica.sequencer().and_then(|sequencer| {
                self.lease.note_answers(&view);
                sequencer.throttle(view.log_percent() >= 100);
                shared.strain.note_log(shared.now, view.log_percent());
                let heard: Vec<_> = view.statuses.iter().map(Option::is_some).collect();
                Some(view.survey(&heard).floors(sequencer.settled_in_epoch()?))
            });
            let stall = self
                .stall
                .find(&view, shared.me.id)
                .or_else(|| replica.sequencer()?.stall(shared.now))
                .or_else(|| self.stall.sequencers_finding(now));
            stall.iter().for_each(|reason| self.stall.note(now, reason.clone()));
            let uninformed = detector
                .nodes
                .iter_mut()
                .filter_map(|it| std::mem::take(&mut it.needs_news).then_some(it.member.address));
            announce(outbox, &opened, uninformed);
            let probe = Probe {
                map: (map.cluster, map.epoch),
                is_witness,
                // An active member that could not coordinate must not keep the others from it.
                rank: self.rank.filter(|_| {
                    self.is_monitor && (replica.has_metadata() || !me.is_some_and(|me| map.is_active(me)))
                }),
                // One that cannot use the store is as little to be counted on.
                has_just_woken: shared.clock.has_just_woken()
                    || (self.wanting_since.is_some() && self.store.is_out_of_reach(shared.now)),
                needs_other_judges: detector.needs_other_judges(shared),
                spread_us: detector.spread().as_micros() as u32,
                floors,
                tidings: self.receipts.tidings(),
                obstacle: self.obstacle.clone(),
                stall,
                store_trouble: self.custody.trouble.clone(),
                asks_to_vouch: self.continuity.is_broken()
                    || (self.store.known.is_in_doubt && self.store.known.map() == Some(map)),
            };
            detector.probe(shared, outbox, probe, self.is_monitor);
        }
        if self.is_monitor {
            self.consider_change(shared, replica);
        }
    }
}

/// Any monitor may be the next coordinator, and if the witnesses are gone, any member may be a monitor.
fn apply_to_join(shared: &mut Shared, outbox: &mut Outbox, map: &Map) {
    let message = message::encode(&Request::Enlist(shared.me.clone()));
    let any = shared.random.usize(..map.members.len());
    for member in map.witnesses().iter().map(|witness| witness.index()).chain([any]) {
        let peer = outbox.peer(map.members[member].address);
        outbox.priority_rpc(peer, tags::tag(purpose::ANNOUNCE, 0, 0), &message);
    }
}
