//! Probes every member of a map. `suspicion` judges each by its answers, `overwork` says which have an
//! excuse for being late, and `survivors` works out which of them can all reach each other.
//!
//! A probe is answered by the node's own thread, through its agent, so it tests the network, the agent
//! and the applier's thread together. The answer says whom that node suspects.

mod overwork;
mod survivors;
mod suspicion;

use crate::Time;
use crate::map::{COPIES, Map, Member, machines};
use crate::model::ids::{NodeId, ShardId};
use crate::node::context::{Shared, purpose};
use crate::timing::{
    APPLICANT_GAP_MAX, BRISK, CARRIED_SILENCE_MAX, LAG_LIMIT, NEWS_LIMIT, OVERWORKED, PROBATION,
    PROBE_INTERVAL_MIN, PROBE_SPACING, PROMPT, PROMPT_LAG_LIMIT, REFUSAL_LIMIT, SILENCE_LIMIT,
};
use crate::wire::message::{self, Applicant, Condition, Request, Response, Standing};
use crate::wire::tags::{self, Label};
use farline_verbs::Outbox;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

/// Tells `nodes` that the configuration store records `map` as opened. Nobody waits for their answers.
pub fn announce(outbox: &mut Outbox, map: &Arc<Map>, nodes: impl IntoIterator<Item = SocketAddr>) {
    let message = message::encode(&Request::Open(Arc::clone(map)));
    for address in nodes {
        let peer = outbox.peer(address);
        outbox.priority_rpc(peer, tags::tag(purpose::ANNOUNCE, 0, 0), &message);
    }
}

#[derive(Debug, Default)]
struct Watched {
    /// The probe that is under way, and for how long it has been.
    probe: Option<(u32, Duration)>,
    /// Whether that has been counted as late. The time that it is allowed may change meanwhile.
    is_late: bool,
    next_probe: Time,
    /// For how long its probes have failed or gone unanswered.
    unheard: Duration,
    /// For how long they have been failing.
    refused: Option<Duration>,
    lag: Duration,
    /// How many probes have been late since it last had no lag.
    late_probes: u32,
    /// For how long no probe has been late.
    on_time: Duration,
    /// Until when it counts as so slow that a change of map with it would take seconds.
    crawling_until: Time,
    /// Until when it counts as too slow, whatever else is heard.
    condemned_until: Time,
    /// Whether the others are on enough machines to take updates.
    is_surplus: bool,
    /// Whether it lagged before this map gave it any work.
    was_slow: bool,
    /// Whether it is overworked, or this node is.
    is_excused: bool,
    condition: Option<Condition>,
    suspected: bool,
}

impl Watched {
    fn is_gone(&self) -> bool {
        self.unheard >= SILENCE_LIMIT || self.refused >= Some(REFUSAL_LIMIT)
    }

    fn is_prompt(&self) -> bool {
        self.lag < PROMPT_LAG_LIMIT
    }

    /// Whether it is answering, as an applicant requires.
    fn is_well(&self, is_choosy: bool) -> bool {
        self.condition.is_some()
            && self.unheard < if is_choosy { self.time_allowed().max(PROMPT) } else { SILENCE_LIMIT }
    }

    /// One late probe is a pause, and not slowness.
    fn keeps_being_late(&self) -> bool {
        self.late_probes > 1
    }

    fn admits_slowness(&self) -> bool {
        self.condition.as_ref().is_some_and(|condition| condition.is_slow)
    }

    fn time_allowed(&self) -> Duration {
        let is_at_leisure = self.condition.as_ref().is_some_and(|condition| condition.rebuilt);
        if self.is_excused {
            OVERWORKED
        } else if self.is_surplus && (is_at_leisure || self.was_slow) {
            BRISK
        } else {
            PROMPT
        }
    }
}

#[derive(Debug)]
pub struct FailureDetector {
    pub map: Arc<Map>,
    /// The same, with each heir counted as whole for what it says that it has completed.
    pub effective_map: Arc<Map>,
    members: Vec<Watched>,
    began: Time,
    has_seen_lag: bool,
    /// Until when this node counts itself as slow.
    slow_until: Time,
    last_poll: Time,
    /// Since when every member has been answering promptly.
    all_well_since: Option<Time>,
    /// For how long they had been, up to this map. Otherwise each node that joins would start the long probations
    /// of all the others again.
    well_before: Duration,
}

impl FailureDetector {
    /// Lag and silence carry over from the `old` map, or each change would hide a failing member anew.
    /// Only a node that has just joined starts afresh, since the trouble that it saw may have been its own.
    pub fn new(shared: &Shared, map: Arc<Map>, old: Option<&FailureDetector>) -> FailureDetector {
        let slow_until = old.map_or(Time::ZERO, |old| old.slow_until);
        let includes_me = |map: &Map| map.index_of(shared.me.id).is_some();
        let old = old.filter(|old| includes_me(&old.map) || !includes_me(&map));
        let carried = |id| {
            let Watched { lag, unheard, crawling_until, .. } = old?.members[old?.map.index_of(id)?.index()];
            // The coordinator has just heard from it, so it gets another chance.
            let (lag, unheard) = (lag.min(LAG_LIMIT - PROMPT), unheard.min(CARRIED_SILENCE_MAX));
            if !includes_me(&old?.map) {
                // An applicant's lag may have been its own, and a short silence only a probe on its way.
                return (unheard == CARRIED_SILENCE_MAX).then(|| Watched { unheard, ..Watched::default() });
            }
            Some(Watched {
                lag,
                unheard,
                crawling_until,
                was_slow: lag >= LAG_LIMIT / 3,
                ..Watched::default()
            })
        };
        let well_before = old.filter(|old| !includes_me(&old.map)).map_or(Duration::ZERO, |old| {
            old.well_before + old.all_well_since.map_or(Duration::ZERO, |since| old.last_poll - since)
        });
        let has_many_machines = machines(&map.members) > COPIES;
        let watched = |member: &Member| {
            let others = map.members.iter().filter(|other| other.id != member.id);
            let is_surplus = has_many_machines || machines(others) >= COPIES;
            Watched { is_surplus, ..carried(member.id).unwrap_or_default() }
        };
        let members = map.members.iter().map(watched).collect();
        FailureDetector {
            effective_map: Arc::clone(&map),
            map,
            members,
            began: shared.now,
            has_seen_lag: shared.now < slow_until,
            slow_until,
            last_poll: shared.now,
            all_well_since: None,
            well_before,
        }
    }

    pub fn on_response(&mut self, label: Label, response: Option<Response>) {
        let is_asked =
            |watched: &&mut Watched| watched.probe.is_some_and(|(serial, _)| serial == label.serial);
        let Some(watched) = self.members.get_mut(label.part).filter(is_asked) else { return };
        (watched.probe, watched.is_late) = (None, false);
        match response {
            Some(Response::Alive(condition)) if condition.member.is(&self.map.members[label.part]) => {
                let known = watched.condition.as_ref().map_or(&[][..], |known| &known.completed);
                let has_completed = condition.completed != known;
                (watched.condition, watched.unheard, watched.refused) =
                    (Some(condition), Duration::ZERO, None);
                if has_completed {
                    let conditions = self.members.iter().flat_map(|watched| &watched.condition);
                    let heirs = conditions.map(|condition| (condition.member.id, &condition.completed[..]));
                    self.effective_map = Arc::new(self.map.with_completed(heirs));
                }
            }
            _ => {
                (watched.refused, watched.next_probe) = (watched.refused.or(Some(Duration::ZERO)), Time::ZERO)
            }
        }
    }

    /// Sends the probes that are due. With them, a node that is no member applies to be one.
    /// With no `probation`, it cannot pass one yet.
    pub fn drive(&mut self, shared: &mut Shared, outbox: &mut Outbox, probation: Option<Duration>) {
        let is_member = self.map.index_of(shared.me.id).is_some();
        // Slowness on either side keeps a node out, unless updates are waiting for it.
        let is_choosy = is_member || self.map.takes_updates();
        let was_away = is_choosy && shared.now > self.last_poll + APPLICANT_GAP_MAX;
        self.last_poll = shared.now;
        let all_are_well = !was_away && self.members.iter().all(|watched| watched.is_well(is_choosy));
        if !all_are_well && (self.all_well_since.is_some() || shared.now > self.began + PROBATION) {
            self.well_before = Duration::ZERO;
        }
        let probation = probation.map(|whole| whole.saturating_sub(self.well_before).max(PROBATION));
        self.all_well_since = all_are_well.then(|| self.all_well_since.unwrap_or(shared.now));
        let standing = if is_member { None } else { self.standing(shared.now, is_choosy, probation) };
        for index in 0..self.members.len() {
            let watched = &self.members[index];
            if watched.probe.is_none() && shared.now >= watched.next_probe {
                let is_told = watched.is_well(is_choosy)
                    && (standing != Some(Standing::Reserve) || watched.is_prompt());
                self.probe(shared, outbox, index, standing.filter(|_| is_told));
            }
        }
    }

    /// An applicant reaches all once they have been answering it for `probation`, or once they have answered,
    /// if updates are waiting and it is not slow. So the quick ones come first.
    fn standing(&self, now: Time, is_choosy: bool, probation: Option<Duration>) -> Option<Standing> {
        let is_quick = now >= self.slow_until;
        let is_spared_probation = !is_choosy && is_quick;
        let has_passed = |since| probation.is_some_and(|probation| now >= since + probation);
        if self.all_well_since.is_some_and(|since| is_spared_probation || has_passed(since)) {
            Some(Standing::ReachesAll)
        } else if is_choosy {
            is_quick.then_some(Standing::Reserve)
        } else {
            self.suspects().next().map(|_| Standing::ReachesSome)
        }
    }

    fn probe(&mut self, shared: &mut Shared, outbox: &mut Outbox, index: usize, standing: Option<Standing>) {
        let interval = PROBE_INTERVAL_MIN.max(PROBE_SPACING * self.members.len() as u32);
        let (watched, member, epoch) = (&mut self.members[index], &self.map.members[index], self.map.epoch);
        let (serial, peer) = (shared.serials.take(purpose::PROBE), outbox.peer(member.address));
        let applicant = standing.map(|standing| Applicant { member: shared.me.clone(), standing, epoch });
        let request = Request::Probe { applicant };
        outbox.priority_rpc(peer, tags::tag(purpose::PROBE, serial, index), &message::encode(&request));
        let awaits_news = |condition: &Condition| condition.sealed == epoch && condition.serving.is_none();
        if shared.now > self.began + NEWS_LIMIT && watched.condition.as_ref().is_some_and(awaits_news) {
            announce(outbox, &self.map, [member.address]);
        }
        (watched.probe, watched.next_probe) = (Some((serial, Duration::ZERO)), shared.now + interval);
    }

    fn members_that(&self, chosen: impl Fn(&Watched) -> bool) -> impl Iterator<Item = &Member> {
        let members = self.members.iter().zip(&self.map.members);
        members.filter(move |(watched, _)| chosen(watched)).map(|(_, member)| member)
    }

    pub fn suspects(&self) -> impl Iterator<Item = NodeId> {
        self.members_that(|watched| watched.suspected).map(|member| member.id)
    }

    pub fn is_suspect(&self, id: NodeId) -> bool {
        self.suspects().any(|suspect| suspect == id)
    }

    /// The shards whose complete replicas are all suspects.
    pub fn orphans(&self) -> Vec<ShardId> {
        let may_be_any = self.suspects().next().is_some();
        let orphans = || self.map.shards_without(|member| !self.members[member.index()].suspected).collect();
        may_be_any.then(orphans).unwrap_or_default()
    }

    /// The suspects that do answer.
    pub fn laggards(&self) -> impl Iterator<Item = NodeId> {
        self.members_that(|watched| watched.suspected && !watched.is_gone()).map(|member| member.id)
    }
}
