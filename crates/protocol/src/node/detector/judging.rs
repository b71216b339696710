//! From what has been observed to the verdicts.

use super::FailureDetector;
use super::observed::{Observed, Verdict};
use super::pace::{Pace, Sighting};
use crate::Time;
use crate::map::{Base, COPIES, Cause, Map, Placement, Standing, machines};
use crate::model::ids::{CutNumber, MemberIndex};
use crate::node::context::Shared;
use crate::node::delays::Gauge;
use crate::timing::{
    DELAY_LIMIT, FLOODED_SILENCE_MAX, LAG_IN_A_CROWD_MAX, LAG_MAX, LOST_AFTER, LOST_TOGETHER_AFTER, MARGIN,
    PROBATION, RELAPSE_WITHIN, SILENCE_LIMIT, SLOW_CUT, STALL_MAX, WAITS_PER_MOVE,
};
use std::time::Duration;

/// Whether a member must copy a replica again that the map has serving. No cut can close until another map says otherwise.
fn cannot_serve(map: &Map, index: usize, observed: &Observed) -> bool {
    let status = observed.status.as_ref().filter(|it| it.map == Some((map.cluster, map.epoch)));
    status.iter().flat_map(|it| &it.inventory.copies).filter(|copy| copy.base != Base::Complete).any(|copy| {
        map.shards
            .get(copy.shard.index())
            .is_some_and(|it| it.serving().iter().any(|member| member.index() == index))
    })
}

impl FailureDetector {
    /// Brings the verdicts up to date.
    pub fn judge(&mut self, shared: &mut Shared) {
        self.log_budget.renew(shared.clock.now);
        self.find_broken_links(shared);
        self.find_shut_members(shared.clock.now, shared.me.id);
        self.judge_distance(shared);
        self.make_allowances(shared);
        let (now, map) = (shared.clock.now, &self.map);
        let is_active = |index| map.standings.get(index).is_some_and(|it: &Standing| it.trailing.is_none());
        let has_relapsed = |index| map.standings.get(index).is_some_and(|it: &Standing| it.has_relapsed);
        if !self.is_probing {
            // Their probation begins when somebody is looking.
            (0..self.nodes.len())
                .filter(|&index| !is_active(index))
                .for_each(|index| self.nodes[index].begin_probation(now, map, has_relapsed(index)));
        }
        self.probes.charge(now);
        // The cuts are timed afresh in each epoch, and say nothing while there are none.
        shared.cut_delays.spread = shared.cut_delays.spread.max(self.probes.spread);
        shared.cut_delays.charge(now);
        let mut late_with_probes = self.probes.take_late(is_active);
        let mut late_with_cuts = shared.cut_delays.take_late(is_active);
        if map.spare_witnesses() > 0 {
            // Only the sequencer keeps the others waiting. They go round any other member for as long as it may lag.
            for late in [&mut late_with_probes, &mut late_with_cuts] {
                late.retain(|&index| index == map.sequencer().index());
            }
            let lag_max = if map.crowd() > 0 { LAG_IN_A_CROWD_MAX } else { LAG_MAX };
            let is_pressing = map.crowd() > 0 && shared.strain.are_writers_overdue(shared.now);
            let holdups = shared.cut_delays.overdue_by(if is_pressing { STALL_MAX } else { lag_max }, now);
            if is_pressing && !holdups.is_empty() {
                shared.strain.give_up_settling();
            }
            late_with_cuts.extend(holdups);
            // Slow trips hold nobody up but in a change of map, and most of a crowd's slow spells are over in a few seconds.
            let can_wait = map.crowd() > 0 && !self.is_changing() && !shared.strain.is_settling(shared.now);
            late_with_probes.extend(self.probes.slow_for(if can_wait { LOST_AFTER } else { lag_max }, now));
            let stalled = self.probes.overdue_by(STALL_MAX, now);
            let usual = self.probes.usual(now);
            let is_gone = |it: &Gauge| map.crowd() > 0 && it.silence(now) > it.patience_in_a_crowd() + usual;
            late_with_probes.extend(stalled.iter().filter(|&&index| {
                !is_active(index) || self.is_awaited(index, &stalled) || is_gone(&self.probes.gauges[index])
            }));
        }
        // Touching a new table's memory slows a node's work, and is no fault.
        late_with_cuts.retain(|&index| {
            self.nodes.get(index).is_some_and(|it| it.status.as_ref().is_none_or(|it| !it.is_prefaulting))
        });
        let (usual, blames_the_starved) = (self.probes.usual(now), self.blames_the_starved(now));
        self.usual = usual;
        // In a crowd it is far likelier that this monitor is flooded, than that most members are slow. On few machines,
        // two crashes look the same, and their failover has no time for that.
        let may_be_flooded = map.crowd() > 0 && self.can_move_roles;
        let excess = if may_be_flooded { 2 * usual.saturating_sub(SLOW_CUT) } else { Duration::ZERO };
        let silence_limit = SILENCE_LIMIT + excess.min(FLOODED_SILENCE_MAX);
        // Every map stops all the writers of a large cluster for a while, so members that have gone together are lost in one.
        let is_next = |(index, gauge): (usize, &Gauge)| {
            index < map.members.len()
                && !self.nodes[index].is_lost
                && (silence_limit..LOST_AFTER).contains(&gauge.silence(now))
        };
        let awaits_another = map.crowd() > 0 && self.probes.gauges.iter().enumerate().any(is_next);
        for (index, (observed, gauge)) in self.nodes.iter_mut().zip(&self.probes.gauges).enumerate() {
            let silence = gauge.silence(now).max(self.rounds.silence(&observed.probed));
            let is_gone_round = map.crowd() > 0 && map.may_lag() && index != map.sequencer().index();
            let silence_limit =
                if is_gone_round { silence_limit.max(gauge.patience_in_a_crowd()) } else { silence_limit };
            let evidence = late_with_probes.contains(&index).then_some("probes");
            let evidence = evidence.or(late_with_cuts.contains(&index).then_some("cuts"));
            let evidence =
                evidence.or((blames_the_starved && observed.is_starved()).then_some("its own clock"));
            let evidence = evidence.or((observed.probed.refusing() >= DELAY_LIMIT).then_some("refusals"));
            let evidence = evidence.or(observed.is_shut.then_some("new links"));
            let evidence = evidence.or(cannot_serve(map, index, observed).then_some("a replica with no log"));
            let is_refusing = observed.is_refusing;
            observed.response_time = gauge.response_time(now);
            if evidence.is_some() || silence >= silence_limit {
                observed.find_late(now, has_relapsed(index));
            }
            let verdict = match observed.late_at {
                _ if observed.verdict == Verdict::Ended => Verdict::Ended,
                _ if silence >= silence_limit => Verdict::Silent,
                Some(moment) if now < moment + PROBATION => Verdict::Late,
                _ => Verdict::Prompt,
            };
            if verdict > observed.verdict && is_active(index) && self.log_budget.take() {
                let (member, taking) = (observed.member.address, observed.response_time);
                tracing::info!(%member, ?verdict, evidence, ?taking, ?usual, is_refusing, "suspecting a member");
            }
            observed.verdict = verdict;
            observed.silent_at = (verdict == Verdict::Silent).then_some(now).or(observed.silent_at);
            observed.is_only_slow = !is_refusing && silence < gauge.silence_of_slowness();
            let lost_after =
                if awaits_another && !observed.is_lost { LOST_TOGETHER_AFTER } else { LOST_AFTER };
            observed.is_lost = silence >= lost_after || (is_refusing && verdict != Verdict::Prompt);
        }
        let leeways = map.active().map(|member| self.probes.gauges[member.index()].leeway());
        shared.strain.leeway = leeways.max().unwrap_or_default();
        let gone = self.nodes.iter().filter(|it| it.is_refusing || it.is_missing());
        shared.gone = gone.map(|observed| observed.member.id).collect();
        let (members, is_gone) =
            (map.members.len(), |observed: &Observed| observed.verdict >= Verdict::Silent);
        if self.nodes[members..].iter().any(is_gone) {
            let mut nodes = self.take_nodes();
            nodes.extract_if(members.., |(observed, _)| is_gone(observed)).for_each(drop);
            self.observe(now, nodes);
        }
    }

    fn is_changing(&self) -> bool {
        self.nodes.iter().flat_map(|it| &it.status).any(|it| it.sealed > self.map.epoch)
    }

    /// Whether updates wait for one of the `stalled` nodes, in a cluster that goes round.
    fn is_awaited(&self, index: usize, stalled: &[usize]) -> bool {
        let (map, member) = (&self.map, MemberIndex(index as u16));
        let stalled = Vec::from_iter(map.active().filter(|it| stalled.contains(&it.index())));
        // In a crowd some few always stand still, and each that trailed would make a score of others awaited.
        if map.crowd() > 0 {
            return stalled.contains(&map.sequencer());
        }
        let needs_it = |placement: &Placement| match placement.serving() {
            // E10: a lock is any two of three words, or else the primary's.
            serving @ [_, _, _] => {
                serving.contains(&member) && serving.iter().filter(|it| stalled.contains(it)).count() > 1
            }
            serving => serving.first() == Some(&member) || placement.spares().contains(&member),
        };
        // Three may be a majority of the witnesses, or of some writer's partners.
        self.is_changing()
            || stalled.contains(&map.sequencer())
            || stalled.len() >= COPIES
            || map.shards.iter().any(needs_it)
    }

    /// Where a member's roles can go to others, reads and locks do not wait for it. Probes show by how much it holds up the
    /// posts. A cut that is not slow is worth no change of map, and a wide spread allows for that much already.
    fn make_allowances(&mut self, shared: &mut Shared) {
        let (map, mut slack) = (&self.map, self.slack_for_copying.clone());
        slack[map.sequencer().index()] += self.sequencer_slack(shared.clock.now);
        self.probes.slack.clone_from(&slack);
        self.probes.other_waits = Duration::ZERO;
        if self.can_move_roles {
            self.probes.other_waits = (WAITS_PER_MOVE - 1) * (self.usual + self.probes.spread + MARGIN);
            map.active()
                .filter(|it| !map.witnesses().contains(it))
                .for_each(|it| slack[it.index()] += SLOW_CUT.saturating_sub(2 * shared.cut_delays.spread));
        }
        shared.cut_delays.slack = slack;
    }

    /// When one sequencer after another is late, the fault is with the work and not with the machines. The next may
    /// then take longer over each response, though not so long that an operation would miss its 5 s.
    fn sequencer_slack(&self, now: Time) -> Duration {
        if self.sequencers_forgiven_at > now + RELAPSE_WITHIN { DELAY_LIMIT / 2 } else { Duration::ZERO }
    }

    /// Whether those that say they are starved are late for that. Where most are, no comparison of delays finds them
    /// out. But if hardly any machine does better, there is nobody to leave the work to.
    fn blames_the_starved(&self, now: Time) -> bool {
        let members = self.nodes[..self.map.members.len()].iter().zip(&self.probes.gauges);
        let well = members.filter(|(observed, gauge)| {
            observed.status.as_ref().is_some_and(|it| !it.is_starved)
                && gauge.response_time(now) < DELAY_LIMIT
        });
        self.nodes.iter().any(Observed::is_starved) && machines(well.map(|(it, _)| &it.member)) >= COPIES - 1
    }

    /// How long this node's probes of itself take. They wait in its machine's queues, but go no distance.
    pub fn own_trip(&self, shared: &Shared) -> Duration {
        let Some(me) = self.find(shared.me.id) else { return Duration::ZERO };
        me.probe.map_or(me.trip, |_| me.trip.max(shared.now - me.asked_at))
    }

    /// Finds the late members that had better stay. Without one of them some shards would close. It would then have to
    /// come back, copy all its shards again, and be slower still.
    pub fn judge_room(&mut self, shared: &Shared, lacks_room_without: impl Fn(MemberIndex) -> bool) {
        for (member, observed) in self.map.indexes().zip(&mut self.nodes) {
            let cuts = shared.cut_delays.gauges.get(member.index());
            observed.is_needed_for_room = observed.verdict == Verdict::Late
                && self.map.is_active(member)
                && cuts.is_none_or(|it| it.response_time(shared.clock.now) < DELAY_LIMIT)
                && lacks_room_without(member);
        }
    }

    /// Times the members that trail and keep their shards. Only the sequencer can, since it knows what has `closed`.
    /// One that has paused starts afresh when it wakes.
    pub fn judge_paces(&mut self, shared: &Shared, closed: Option<CutNumber>) {
        let is_overloaded = shared.strain.are_cuts_slow(shared.now);
        // Most of a crowd's slow spells are over before a silent member would count as lost.
        let trials = if self.map.crowd() > 0 { 2 } else { 1 };
        let is_sequencer = self.map.index_of(shared.me.id) == Some(self.map.sequencer());
        for (member, observed) in self.map.indexes().zip(&mut self.nodes) {
            let is_timed =
                is_sequencer && self.map.cause(member) == Some(Cause::Late) && !observed.is_missing();
            let copies = observed.status.iter().flat_map(|status| &status.inventory.copies);
            let applied = copies.filter(|copy| copy.base == Base::Complete).map(|copy| copy.applied).min();
            let lateness = observed.response_time.saturating_sub(2 * self.usual);
            let queue = Duration::from_millis(observed.status.as_ref().map_or(0, |it| it.own_trip_ms.into()));
            match (applied.filter(|_| is_timed), closed) {
                (None, _) => observed.pace = Pace::default(),
                (Some(applied), Some(closed)) => observed.pace.note(
                    shared.clock.now,
                    Sighting { applied, closed, lateness, queue, is_overloaded, trials },
                ),
                // The map is changing, and the next is drawn by what has been found so far.
                (Some(_), None) => {}
            }
        }
    }
}
