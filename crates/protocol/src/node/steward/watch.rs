//! Probes every member of a map, and works out which of them can all reach each other.
//!
//! A probe is answered by the node's own thread, through its agent, so it tests the network, the agent
//! and the applier's thread together. The answer says whom that node suspects.

use super::{announce, machines};
use crate::Time;
use crate::ids::{MemberIndex, NodeId};
use crate::map::{COPIES, Map, Member};
use crate::message::{self, Answer, Applicant, Condition, Question, Standing};
use crate::node::{Shared, purpose};
use crate::tags::{self, Label};
use farline_fabric::Outbox;
use farline_fabric::rules::Rule;
use std::sync::Arc;
use std::time::Duration;

const PROBE_INTERVAL_MIN: Duration = Duration::from_millis(100);
/// In a large cluster, each node sends at most one probe in this time.
const PROBE_SPACING: Duration = Duration::from_micros(1600);
/// A member is suspected when a probe has gone unanswered for so long. A busy machine delays a healthy
/// node by far less, and the promise is 5 s.
const SILENCE_LIMIT: Duration = Duration::from_millis(1500);
/// Or when its links have been refused for so long, which takes a dead process and not a slow one.
const REFUSAL_LIMIT: Duration = Duration::from_millis(250);
/// A probe that takes longer adds all its time to a member's lag, and other time wears the lag off. A
/// contended update takes some twenty such trips, and must fit in the promise together with a failover.
const BRISK: Duration = Duration::from_millis(100);
/// The same for a member that is busy being sent shards, or without which there would be too few machines.
const PROMPT: Duration = Duration::from_millis(150);
/// A member that lags this much is too slow to keep, unless the whole cluster is busy.
const LAG_LIMIT: Duration = Duration::from_millis(1500);
/// A member that lags less counts as prompt.
const PROMPT_LAG_LIMIT: Duration = Duration::from_millis(375);
/// If more members than this are not prompt, they have some cause in common, and each is judged alone.
const DROPPED_TOGETHER_MAX: usize = 3;
/// One spell of silence adds no more than this, so that a member which comes back is not taken for slow.
const LAG_OF_ONE_SILENCE_MAX: Duration = Duration::from_secs(1);
/// With a slow member, updates take up to this long to get over a change of map.
const RECOVERY: Duration = Duration::from_secs(3);
/// A node of which at most one in so many members complain is not itself at fault.
const MEMBERS_PER_BAD_LINK: usize = 12;
/// A member that has not heard by now that the map has opened is told, since the register may be down.
const NEWS_LIMIT: Duration = Duration::from_millis(500);
/// A longer gap between two looks was this node's own doing, and counts against nobody.
const OWN_GAP_MAX: Duration = Duration::from_millis(150);
/// A node that is no member has nothing to do. With longer gaps, it would only be dropped again.
const APPLICANT_GAP_MAX: Duration = Duration::from_millis(75);

#[derive(Debug, Default)]
struct Watched {
    /// The probe that is under way, and for how long it has been.
    probe: Option<(u32, Duration)>,
    next_probe: Time,
    /// For how long its probes have failed or gone unanswered.
    unheard: Duration,
    /// For how long they have been failing.
    refused: Option<Duration>,
    lag: Duration,
    /// Whether the others are on enough machines to take updates.
    is_surplus: bool,
    /// Whether it lagged before this map gave it any work.
    was_slow: bool,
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

    fn admits_slowness(&self) -> bool {
        self.condition.as_ref().is_some_and(|condition| condition.is_slow)
    }

    fn time_allowed(&self) -> Duration {
        let is_at_leisure = self.condition.as_ref().is_some_and(|condition| condition.rebuilt);
        if self.is_surplus && (is_at_leisure || self.was_slow) { BRISK } else { PROMPT }
    }
}

/// One member suspects another.
#[derive(Clone, Copy, Debug)]
struct Quarrel {
    accuser: usize,
    accused: usize,
    is_over_lag: bool,
}

/// Whether the other members that are `kept` have a whole replica of every shard.
fn is_spare(map: &Map, kept: &[bool], index: usize) -> bool {
    map.shards_without(|member| kept[member.index()] && member.index() != index).next().is_none()
}

#[derive(Debug)]
pub struct Watch {
    pub map: Arc<Map>,
    members: Vec<Watched>,
    began: Time,
    has_seen_lag: bool,
    /// Until when this node counts itself as slow.
    slow_until: Time,
    last_look: Time,
    /// Since when every member has been answering promptly.
    all_well_since: Option<Time>,
}

impl Watch {
    /// Lag and silence carry over from the `old` map, or each change would hide a failing member anew.
    pub fn new(shared: &Shared, map: Arc<Map>, old: Option<&Watch>) -> Watch {
        let slow_until = old.map_or(Time::ZERO, |old| old.slow_until);
        let old = old.filter(|old| old.map.index_of(shared.me.id).is_some());
        let carried = |id| {
            let Watched { lag, unheard, .. } = old?.members[old?.map.index_of(id)?.index()];
            // The claimant has just heard from it, so it gets another chance.
            let (lag, unheard) = (lag.min(LAG_LIMIT - PROMPT), unheard.min(SILENCE_LIMIT * 2 / 3));
            Some(Watched { lag, unheard, was_slow: lag >= LAG_LIMIT / 3, ..Watched::default() })
        };
        let has_many_machines = machines(&map.members) > COPIES;
        let watched = |member: &Member| {
            let others = map.members.iter().filter(|other| other.id != member.id);
            let is_surplus = has_many_machines || machines(others) >= COPIES;
            Watched { is_surplus, ..carried(member.id).unwrap_or_default() }
        };
        let members = map.members.iter().map(watched).collect();
        Watch {
            map,
            members,
            began: shared.now,
            has_seen_lag: shared.now < slow_until,
            slow_until,
            last_look: shared.now,
            all_well_since: None,
        }
    }

    pub fn answer(&mut self, label: Label, answer: Option<Answer>) {
        let is_asked =
            |watched: &&mut Watched| watched.probe.is_some_and(|(serial, _)| serial == label.serial);
        let Some(watched) = self.members.get_mut(label.part).filter(is_asked) else { return };
        watched.probe = None;
        match answer {
            Some(Answer::Alive(condition)) if condition.member.is(&self.map.members[label.part]) => {
                (watched.condition, watched.unheard, watched.refused) =
                    (Some(condition), Duration::ZERO, None);
            }
            _ => {
                (watched.refused, watched.next_probe) = (watched.refused.or(Some(Duration::ZERO)), Time::ZERO)
            }
        }
    }

    /// A node that is no member applies to be one, once all have been answering it for `probation`, or
    /// once all have answered, if updates are waiting and it is not slow. So the quick ones come first.
    pub fn drive(&mut self, shared: &mut Shared, outbox: &mut Outbox, probation: Duration) {
        // Slowness on either side keeps a node out, unless updates are waiting for it.
        let is_choosy = self.map.index_of(shared.me.id).is_some() || self.map.takes_updates();
        let was_away = is_choosy && shared.now > self.last_look + APPLICANT_GAP_MAX;
        self.last_look = shared.now;
        let limit = if is_choosy { PROMPT } else { SILENCE_LIMIT };
        let is_well = |watched: &Watched| watched.condition.is_some() && watched.unheard < limit;
        self.all_well_since = self
            .all_well_since
            .or(Some(shared.now))
            .filter(|_| !was_away && self.members.iter().all(is_well));
        let is_spared_probation = !is_choosy && shared.now >= self.slow_until;
        let reaches_all =
            self.all_well_since.is_some_and(|since| is_spared_probation || shared.now >= since + probation);
        let standing = match self.map.index_of(shared.me.id) {
            Some(_) => None,
            None if reaches_all => Some(Standing::ReachesAll),
            None if is_choosy => (shared.now >= self.slow_until).then_some(Standing::Reserve),
            None => self.suspects().next().map(|_| Standing::ReachesSome),
        };
        let interval = PROBE_INTERVAL_MIN.max(PROBE_SPACING * self.members.len() as u32);
        for (index, (watched, member)) in self.members.iter_mut().zip(&self.map.members).enumerate() {
            if watched.probe.is_none() && shared.now >= watched.next_probe {
                let (serial, peer) = (shared.serials.take(), outbox.peer(member.address));
                let is_told =
                    is_well(watched) && (standing != Some(Standing::Reserve) || watched.is_prompt());
                let applicant = standing.filter(|_| is_told).map(|standing| Applicant {
                    member: shared.me.clone(),
                    standing,
                    epoch: self.map.epoch,
                });
                let question = Question::Probe { applicant };
                outbox.call(peer, tags::tag(purpose::PROBE, serial, index), &message::encode(&question));
                let is_waiting =
                    |condition: &Condition| condition.sealed == self.map.epoch && condition.serving.is_none();
                if shared.now > self.began + NEWS_LIMIT && watched.condition.as_ref().is_some_and(is_waiting)
                {
                    announce(outbox, &self.map, [member]);
                }
                (watched.probe, watched.next_probe) = (Some((serial, Duration::ZERO)), shared.now + interval);
            }
        }
    }

    /// Charges the time since the last look to the members that owe an answer.
    pub fn time_probes(&mut self, now: Time) {
        let elapsed = (now - self.last_look).min(OWN_GAP_MAX);
        for watched in &mut self.members {
            watched.probe.iter_mut().for_each(|(_, waited)| *waited += elapsed);
            if watched.probe.is_some() || watched.refused.is_some() {
                watched.unheard += elapsed;
            }
            // A probe that hangs after one that failed may yet be answered.
            if watched.probe.is_none() {
                watched.refused.iter_mut().for_each(|refused| *refused += elapsed);
            }
            let lag = match watched.probe {
                Some(_) if watched.unheard > LAG_OF_ONE_SILENCE_MAX => watched.lag,
                Some((_, waited)) if waited > watched.time_allowed() + elapsed => watched.lag + elapsed,
                Some((_, waited)) if waited > watched.time_allowed() => watched.lag + waited,
                _ => watched.lag.saturating_sub(elapsed / 3),
            };
            watched.lag = lag.min(LAG_LIMIT + PROMPT);
            self.has_seen_lag |= !lag.is_zero();
        }
        // A slow node finds its probes answered when it wakes, and knows itself only by its gaps.
        if elapsed > OWN_GAP_MAX * 2 / 3 {
            (self.has_seen_lag, self.slow_until) = (true, now + SILENCE_LIMIT);
        }
    }

    /// Decides whom to suspect. Lag counts only if it is not the lot of the whole cluster: either most
    /// members are prompt, or the laggard admits it, and as many prompt nodes could go on without it.
    pub fn judge<'a>(&mut self, now: Time, me: NodeId, applicants: impl Iterator<Item = &'a Member>) {
        let members = self.members.iter().zip(&self.map.members);
        let mut prompt: Vec<_> =
            members.filter_map(|(watched, member)| watched.is_prompt().then_some(member)).collect();
        let late = self.members.len() - prompt.len();
        let most_are_prompt = prompt.len() > late;
        prompt.extend(
            applicants
                .filter(|applicant| self.map.index_of(applicant.id).is_none())
                .map(|applicant| applicant as &Member),
        );
        let prompt_would_do = now >= self.slow_until && prompt.len() >= late && machines(prompt) >= COPIES;
        let is_replaceable = |watched: &Watched| prompt_would_do && watched.admits_slowness();
        let must_go =
            |watched: &Watched| watched.lag >= LAG_LIMIT && (most_are_prompt || is_replaceable(watched));
        // Each change of map starts the updates again, so slow members leave together if they can.
        let others_go_along = late <= DROPPED_TOGETHER_MAX
            && self.members.iter().any(|watched| must_go(watched) && !watched.is_gone());
        let mut kept: Vec<_> = self.members.iter().map(|watched| !watched.is_gone()).collect();
        for (index, (watched, member)) in self.members.iter_mut().zip(&self.map.members).enumerate() {
            let goes_along = others_go_along && !watched.is_prompt() && is_replaceable(watched);
            // A slow member with the last copy of a shard must stay.
            let is_too_slow = (must_go(watched) || goes_along) && is_spare(&self.map, &kept, index);
            let suspected = member.id != me && (watched.is_gone() || is_too_slow);
            kept[index] = !suspected;
            if !std::mem::replace(&mut watched.suspected, suspected) && suspected {
                let Watched { unheard, refused, lag, .. } = watched;
                tracing::info!(member = %member.address, ?unheard, ?refused, ?lag, "suspecting a member");
            }
        }
    }

    /// Whether a member was slow so soon after this map opened that updates from before may still be
    /// under way. Another change would make them start again.
    pub fn is_recovering(&self, now: Time) -> bool {
        self.has_seen_lag && now < self.began + RECOVERY && self.map.takes_updates()
    }

    /// Whether a member on another machine is too slow to keep, though there are too few for a majority to say so.
    pub fn has_laggard_elsewhere(&self, me: &Member) -> bool {
        let mut members = self.members.iter().zip(&self.map.members);
        self.map.index_of(me.id).is_some_and(|me| self.members[me.index()].is_prompt())
            && members.any(|(watched, member)| member.machine != me.machine && watched.lag >= LAG_LIMIT)
    }

    /// A node that is short of a core sees gaps in its own time. One with a slow network finds all others late.
    pub fn finds_itself_slow(&self, me: NodeId) -> bool {
        let mut members = self.members.iter().zip(&self.map.members);
        self.last_look < self.slow_until
            || members.all(|(watched, member)| member.id == me || !watched.is_prompt())
    }

    /// Whether the only complaints are of lag.
    pub fn all_hear_all(&self) -> bool {
        !self.members.iter().any(Watched::is_gone) && self.quarrels().all(|quarrel| quarrel.is_over_lag)
    }

    fn members_that(&self, chosen: fn(&Watched) -> bool) -> impl Iterator<Item = NodeId> {
        let members = self.members.iter().zip(&self.map.members);
        members.filter(move |(watched, _)| chosen(watched)).map(|(_, member)| member.id)
    }

    pub fn suspects(&self) -> impl Iterator<Item = NodeId> {
        self.members_that(|watched| watched.suspected)
    }

    /// The suspects that do answer.
    pub fn laggards(&self) -> impl Iterator<Item = NodeId> {
        self.members_that(|watched| watched.suspected && !watched.is_gone())
    }

    /// What the members that are not suspected last said.
    fn conditions(&self) -> impl Iterator<Item = (usize, &Condition)> {
        self.members
            .iter()
            .enumerate()
            .filter(|(_, watched)| !watched.suspected)
            .filter_map(|(index, watched)| Some((index, watched.condition.as_ref()?)))
    }

    fn quarrels(&self) -> impl Iterator<Item = Quarrel> {
        let current = self.conditions().filter(|(_, condition)| condition.sealed >= self.map.epoch);
        current.flat_map(move |(accuser, condition)| {
            condition.suspects.iter().filter_map(move |suspect| {
                let accused = self.map.index_of(*suspect)?.index();
                Some(Quarrel { accuser, accused, is_over_lag: condition.laggards.contains(suspect) })
            })
        })
    }

    /// For each member, how many accuse it.
    fn accusers(&self) -> Vec<usize> {
        let mut counts = vec![0; self.members.len()];
        self.quarrels().for_each(|quarrel| counts[quarrel.accused] += 1);
        counts
    }

    /// Whether only a few members complain of any one, and no other complains of many, so that links are
    /// at fault and no node. If this one complains of many, it does well to wait for the others.
    pub fn blames_only_links(&self, me: NodeId) -> bool {
        let others = self.conditions().filter(|(_, condition)| condition.member.id != me);
        let complaints = others.map(|(_, condition)| condition.suspects.len());
        let most = self.accusers().into_iter().chain(complaints).chain(self.suspects().map(|_| 1)).max();
        (1..=self.members.len() / MEMBERS_PER_BAD_LINK).contains(&most.unwrap_or(0))
            && !self.sees_a_change_begun()
    }

    /// How many members a majority accuses. Nobody could keep more members by keeping those.
    pub fn accused_by_most(&self) -> usize {
        self.accusers().into_iter().filter(|count| 2 * count > self.members.len()).count()
    }

    /// How many members a claimant is waiting for, if it is prompt itself.
    pub fn claiming(&self, claimant: NodeId) -> Option<usize> {
        let watched = &self.members[self.map.index_of(claimant)?.index()];
        watched.condition.as_ref().filter(|_| watched.is_prompt())?.claiming
    }

    pub fn sees_a_change_begun(&self) -> bool {
        self.conditions().any(|(_, condition)| condition.sealed > self.map.epoch)
    }

    pub fn is_troubled(&self) -> bool {
        self.suspects().next().is_some() || self.quarrels().next().is_some() || self.sees_a_change_begun()
    }

    pub fn all_rebuilt(&self) -> bool {
        self.conditions()
            .filter(|(_, condition)| condition.rebuilt && condition.serving == Some(self.map.epoch))
            .count()
            == self.members.len()
    }

    /// As many members as can all reach each other, or else why they would not do (R9).
    pub fn survivors(&self) -> Result<Vec<Member>, String> {
        self.survivors_around(None)
    }

    /// The members that `me` would keep, and whether that is only second best. The best may be unable to
    /// reach the register, so nobody waits for them for ever.
    pub fn choice(&self, me: NodeId) -> (Result<Vec<Member>, String>, bool) {
        match (self.survivors(), self.survivors_around(self.map.index_of(me))) {
            // The accusers of a node that knows itself to be slow are right.
            (Ok(best), _) if self.last_look < self.slow_until => (Ok(best), false),
            (Ok(best), Ok(own)) if (machines(&own), own.len()) > (machines(&best), best.len()) => {
                (Ok(own), false)
            }
            (Ok(best), Ok(own)) if best.iter().all(|member| member.id != me) => (Ok(own), true),
            (Err(_), Ok(own)) => (Ok(own), false),
            (best, _) => (best, false),
        }
    }

    fn survivors_around(&self, favourite: Option<MemberIndex>) -> Result<Vec<Member>, String> {
        let mut kept: Vec<bool> = self.members.iter().map(|watched| !watched.suspected).collect();
        let (over_lag, over_silence): (Vec<_>, Vec<_>) =
            self.quarrels().partition(|quarrel| quarrel.is_over_lag);
        for &Quarrel { accuser, accused, .. } in &over_silence {
            kept[accused] &= favourite.map(MemberIndex::index) != Some(accuser);
            kept[accuser] &= favourite.map(MemberIndex::index) != Some(accused);
        }
        loop {
            let mut counts = vec![0; kept.len()];
            for quarrel in
                over_silence.iter().filter(|quarrel| kept[quarrel.accuser] && kept[quarrel.accused])
            {
                // Where only one side complains, the other is the slow one.
                counts[quarrel.accuser] += 2;
                counts[quarrel.accused] += 3;
            }
            let quarrelling = (0..kept.len()).filter(|&index| counts[index] > 0);
            let Some(worst) =
                quarrelling.max_by_key(|&index| (is_spare(&self.map, &kept, index), counts[index]))
            else {
                break;
            };
            kept[worst] = false;
        }
        // A node speaks of lag only while enough others are prompt to it, so it is not itself to blame.
        for Quarrel { accuser, accused, .. } in over_lag {
            kept[accused] = kept[accused] && !(kept[accuser] && is_spare(&self.map, &kept, accused));
        }
        let lost: Vec<_> =
            self.map.shards_without(|member| kept[member.index()]).map(|shard| shard.0).collect();
        if !lost.is_empty() && Rule::R9.holds() {
            let missing: Vec<_> = self
                .map
                .indexes()
                .filter(|member| !kept[member.index()])
                .map(|member| self.map.members[member.index()].address)
                .collect();
            return Err(format!(
                "no whole replica of shards {lost:?} can be reached, so the cluster waits for one of the nodes {missing:?}"
            ));
        }
        Ok(self
            .map
            .indexes()
            .filter(|member| kept[member.index()])
            .map(|member| self.latest(member))
            .collect())
    }

    /// A member as it last described itself.
    fn latest(&self, member: MemberIndex) -> Member {
        self.members[member.index()]
            .condition
            .as_ref()
            .map_or(&self.map.members[member.index()], |condition| &condition.member)
            .clone()
    }
}
