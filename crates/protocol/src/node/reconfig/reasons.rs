//! When a member claims an epoch, and with whom: after a fault, by plan, or to reach three machines.

use super::{Reconfiguration, UNPACED_MAX};
use crate::Time;
use crate::map::{COPIES, Map, Member, machines};
use crate::model::ids::NodeId;
use crate::model::limits::MEMBERS_MAX;
use crate::node::context::Shared;
use crate::node::detector::FailureDetector;
use crate::node::replica::Replica;
use crate::timing::{
    ENLISTING_LIMIT, GATHERING, GRACE, LINK_PATIENCE, LONG_GRACE, MINORITY_DELAY, POLL_INTERVAL,
    PUTTING_OFF_MAX, SHORT_GRACE, SHORT_TURN, TURN,
};
use crate::wire::message::{Applicant, Standing};
use std::time::Duration;

const TURNS_MAX: u32 = 4;
/// After so many claims that opened nothing, one is likely to need more than the usual grace.
const PROPOSALS_OF_A_LONG_DUEL: u32 = 3;

/// How long a trouble must last before any of `members` claims an epoch for them.
fn proposal_delay(detector: &FailureDetector, members: &[Member], me: NodeId) -> Duration {
    let dropped = detector.map.members.len() - members.len();
    let is_dropped = |old: &&Member| rank_among(members, old.id).is_none();
    let (ours, theirs) = (machines(members), machines(detector.map.members.iter().filter(is_dropped)));
    // Where all hear each other, there is no other side that could do better.
    let for_better_sides =
        if (theirs, dropped) >= (ours, members.len()) && ours < COPIES && !detector.all_hear_all() {
            MINORITY_DELAY + TURN * (COPIES - 1 - ours) as u32
        } else {
            TURN * (dropped.saturating_sub(detector.accused_by_most().max(1)) as u32).min(TURNS_MAX)
        };
    GATHERING + for_better_sides + if detector.blames_only_links(me) { LINK_PATIENCE } else { Duration::ZERO }
}

/// In a large cluster, all but the first few members leave the configuration store to those for a while.
fn holding_back(map: &Map, members: &[Member], me: NodeId) -> Duration {
    let rank = rank_among(members, me).filter(|_| map.members.len() > UNPACED_MAX);
    SHORT_TURN * (rank.unwrap_or(0) as u32).saturating_sub(TURNS_MAX)
}

/// The turns of those that come before the member of this rank.
fn turns_before(rank: usize) -> Duration {
    TURN * (rank as u32).min(TURNS_MAX)
}

/// Whether a map that takes no updates may be short of memory, and not only of machines.
fn lacks_room(map: &Map) -> bool {
    let machines = machines(&map.members);
    map.shard_ids().any(|shard| map.replicas(shard).len() < machines)
}

fn rank_among(members: &[Member], me: NodeId) -> Option<usize> {
    members.iter().position(|member| member.id == me)
}

impl Reconfiguration {
    /// Some member is unreachable, or a change of map has been left half done.
    pub(super) fn repair(&mut self, shared: &mut Shared, replica: &Replica) {
        let Some(detector) = &self.detector else { return };
        let (now, me) = (shared.now, shared.me.id);
        let since = *self.troubled_since.get_or_insert(now);
        self.last_trouble = Some(now);
        let (survivors, better_placed) = detector.choice(me);
        if let (Err(obstacle), None) = (&survivors, &self.obstacle) {
            tracing::error!("{obstacle}");
        }
        self.obstacle = survivors.as_ref().err().cloned();
        self.blocked_at = self.obstacle.as_ref().map(|_| now).or(self.blocked_at);
        let held_back = holding_back(&detector.map, survivors.as_ref().unwrap_or(&detector.map.members), me);
        if let Ok(members) = survivors
            && let Some(rank) = rank_among(&members, me)
            && now
                >= since
                    + proposal_delay(detector, &members, me)
                    + held_back
                    + turns_before(better_placed)
                    + self.turn(now, rank)
            && self.blocked_at.is_none_or(|moment| now >= moment + TURN)
            && !self.yields_to_a_proposal(shared, replica, detector, members.len(), rank)
        {
            let reason = if members.len() < detector.map.members.len() {
                "members are unreachable"
            } else {
                "the last change was left half done"
            };
            self.start_proposal(shared, members, reason);
        }
        if self.proposal.is_none() && now >= since + GATHERING / 2 + held_back {
            self.poll(shared, POLL_INTERVAL + 2 * held_back);
        }
    }

    /// How long this member lets the others of its side go first, whether to claim or to overtake a claim.
    fn turn(&self, now: Time, rank: usize) -> Duration {
        turns_before(rank) + if now < self.limping_until { 2 * TURN } else { Duration::ZERO }
    }

    /// Whether another node's claim should be left to finish, by one that would keep `kept` members.
    fn yields_to_a_proposal(
        &self,
        shared: &Shared,
        replica: &Replica,
        detector: &FailureDetector,
        kept: usize,
        rank: usize,
    ) -> bool {
        let anybody_sealed = replica.serving().is_none() || detector.sees_a_change_begun();
        // A node that has just been cut off can still claim, and will get no further.
        // But two that have lost only each other may share a slow member, and overtake each other for ever.
        let is_duel = self.known.proposed > detector.map.epoch.next()
            && detector.is_heard_by_another(self.known.coordinator, shared.me.id);
        let is_heard = !detector.is_suspect(self.known.coordinator) || is_duel;
        let is_long_duel = is_duel
            && detector.is_suspect(self.known.coordinator)
            && self.known.proposed.0 > detector.map.epoch.0 + PROPOSALS_OF_A_LONG_DUEL;
        // Overtaking a claim that waits for a slow member is of no use to one who would keep it too.
        // In a duel that cannot be asked, and in a long one it is taken for granted.
        let is_as_good =
            is_long_duel || detector.proposing(self.known.coordinator).is_some_and(|awaited| awaited <= kept);
        // Every step of a claim waits for the coordinator. But in a large cluster the claim itself may make it late,
        // and while updates wait it may be taking the newcomer that they need, which a repair would not.
        // Members with slow links all find each other slower, so only the first claim is treated so.
        let is_slower = detector.map.members.len() <= UNPACED_MAX
            && detector.map.takes_updates()
            && self.known.proposed == detector.map.epoch.next()
            && detector.is_slower(self.known.coordinator);
        let grace = match (anybody_sealed && is_heard && !is_slower, is_as_good) {
            (true, true) => LONG_GRACE,
            (true, false) => GRACE,
            (false, _) => SHORT_GRACE,
        };
        // A seal shows a claim that this node has yet to see in the configuration store.
        let is_unseen = replica.sealed > self.known.proposed;
        is_unseen || self.has_rival(shared, &detector.map, grace + self.turn(shared.now, rank))
    }

    /// Whether the configuration store has shown another node's claim to follow `map`, for less than `grace`.
    fn has_rival(&self, shared: &Shared, map: &Map, grace: Duration) -> bool {
        self.known.proposed > map.epoch
            && self.known.coordinator != shared.me.id
            && shared.now < self.proposal_seen_at + grace
    }

    /// On a healthy cluster, the sequencer makes the changes that nothing forces. It may be out of the
    /// register's reach, so the others take the newcomers that updates wait for, if it does not.
    pub(super) fn plan(&mut self, shared: &mut Shared, replica: &mut Replica) {
        let (now, is_sequencer) = (shared.now, replica.sequencer().is_some());
        let wanted_since = self.newcomers_wanted_since.take().unwrap_or(now);
        let Some(detector) = &self.detector else { return };
        let updates_wait = !detector.map.takes_updates();
        if !(is_sequencer || updates_wait)
            || now < self.next_plan
            || detector.is_recovering(None, now)
            || detector.owes_reads_a_turn(now)
        {
            return;
        }
        let Ok(mut members) = detector.survivors() else { return };
        let newcomers = self.newcomers(now, detector, &members);
        if !is_sequencer {
            self.newcomers_wanted_since = (!newcomers.is_empty()).then_some(wanted_since);
            let rank = rank_among(&members, shared.me.id).unwrap_or(members.len());
            if newcomers.is_empty() || now < wanted_since + TURN + turns_before(rank) {
                return;
            }
        }
        if updates_wait && self.has_rival(shared, &detector.map, ENLISTING_LIMIT) {
            return;
        }
        let Some(reason) = self.reason_to_change(replica, detector, &members, &newcomers) else { return };
        let last_rejoin = replica.sequencer().and_then(|sequencer| sequencer.last_rejoin);
        let gives_way_to_writers =
            detector.map.short_shards() == 0 && detector.is_recovering(last_rejoin, now);
        if gives_way_to_writers && now < *self.put_off_since.get_or_insert(now) + PUTTING_OFF_MAX {
            return;
        }
        members.extend(newcomers);
        self.start_proposal(shared, members, reason);
    }

    /// The applicants that may join `members` now.
    fn newcomers(&self, now: Time, detector: &FailureDetector, members: &[Member]) -> Vec<Member> {
        // A change of map starts the streams again, and restoring three copies comes first.
        let is_restoring =
            detector.map.short_shards() > 0 && detector.map.takes_updates() && !detector.all_rebuilt();
        if is_restoring || now < self.crawling_until {
            return Vec::new();
        }
        let is_new = |applicant: &&Member| {
            members.iter().all(|member| member.id != applicant.id && member.address != applicant.address)
        };
        let ready =
            self.applicants.values().filter(|(applicant, _)| applicant.standing == Standing::ReachesAll);
        let new = ready.map(|(applicant, _)| &applicant.member).filter(is_new);
        new.take(MEMBERS_MAX - members.len()).cloned().collect()
    }

    /// Why a healthy cluster should have a new map, if it should. `members` are as they last described themselves.
    fn reason_to_change(
        &self,
        replica: &Replica,
        detector: &FailureDetector,
        members: &[Member],
        newcomers: &[Member],
    ) -> Option<&'static str> {
        let tables_changed =
            replica.metadata().is_some_and(|metadata| metadata.table_changes != self.table_changes);
        if !newcomers.is_empty() {
            Some("a node is joining")
        } else if members != detector.map.members {
            Some("a node is draining")
        } else if detector.all_rebuilt() && detector.map.is_rebuilding() {
            Some("replicas have become whole")
        } else if tables_changed && !detector.map.takes_updates() && lacks_room(&detector.map) {
            Some("there may be room for more replicas")
        } else {
            None
        }
    }

    /// Of two machines that are left, one may be very slow or out of the applicants' reach. If the other
    /// has every shard, it goes on with the applicants instead, since updates need three.
    pub(super) fn regroup(&mut self, shared: &mut Shared) {
        let Some(detector) = &self.detector else { return };
        let (map, has_laggard) = (&detector.map, detector.has_laggard_elsewhere(&shared.me));
        // It may be missing a member of an old map, or one that has since come back, and not the other machine.
        let is_current = |applicant: &Applicant, heard: Time| {
            applicant.epoch == map.epoch && self.last_trouble.is_none_or(|moment| heard >= moment + TURN)
        };
        let partial = self.applicants.values().filter(|(applicant, heard)| match applicant.standing {
            Standing::ReachesAll => has_laggard,
            Standing::ReachesSome => has_laggard || is_current(applicant, *heard),
            Standing::Reserve => false,
        });
        let mut newcomers: Vec<_> = partial.map(|(applicant, _)| applicant.member.clone()).collect();
        newcomers.retain(|newcomer| map.members.iter().all(|member| member.address != newcomer.address));
        newcomers.truncate(MEMBERS_MAX - map.members.len());
        let is_here = |member: &Member| member.machine == shared.me.machine;
        if machines(newcomers.iter().chain([&shared.me])) >= COPIES
            && shared.now >= self.next_plan
            && !map.takes_updates()
            && map.shards_without(|member| is_here(&map.members[member.index()])).next().is_none()
        {
            let members =
                map.members.iter().filter(|member| is_here(member)).cloned().chain(newcomers).collect();
            self.start_proposal(shared, members, "other machines can make three");
        }
    }
}
