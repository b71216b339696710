//! When a member claims an epoch, and with whom: after a fault, by plan, or to reach three machines.

use super::claim::{ENLISTING_LIMIT, STEP_LIMIT};
use super::watch::Watch;
use super::{LOOK_INTERVAL, Steward, UNPACED_MAX, machines};
use crate::Time;
use crate::ids::NodeId;
use crate::layout::MEMBERS_MAX;
use crate::map::{COPIES, Map, Member};
use crate::message::{Applicant, Standing};
use crate::node::Shared;
use crate::node::membership::Membership;
use std::time::Duration;

/// Nodes that fail together are noticed within this of each other, and are dropped in one change.
const GATHERING: Duration = Duration::from_millis(120);
/// Each node lets those before it, and those that can keep more members, claim first.
const TURN: Duration = Duration::from_millis(250);
const TURNS_MAX: u32 = 4;
/// The turn of each later member of a large cluster. Those before it may all be out of the register's reach.
const SHORT_TURN: Duration = Duration::from_millis(20);
/// A side that could take no updates gives the others this long to claim.
const MINORITY_DELAY: Duration = Duration::from_millis(1500);
/// Among the thousands of links of a large cluster, one stalls for a second or two every few minutes.
/// Waiting it out costs two machines that long, where a drop costs everybody a rebuild.
const LINK_PATIENCE: Duration = Duration::from_millis(1800);
/// How long another node's claim is left alone, if it has sealed somebody and still answers, and if not.
const GRACE: Duration = Duration::from_millis(1200);
const SHORT_GRACE: Duration = Duration::from_millis(400);
/// The same while it is waiting for its members, which takes two steps at most.
const LONG_GRACE: Duration = STEP_LIMIT.saturating_mul(2);

/// A change that restores no copy gives way to writers that have just rejoined, but they may never stop coming.
const PUTTING_OFF_MAX: Duration = Duration::from_secs(3);

/// How long a trouble must last before any of `members` claims an epoch for them.
fn claim_delay(watch: &Watch, members: &[Member], me: NodeId) -> Duration {
    let (dropped, machines) = (watch.map.members.len() - members.len(), machines(members));
    // Where all hear each other, there is no other side that could do better.
    let for_better_sides = if dropped >= members.len() && machines < COPIES && !watch.all_hear_all() {
        MINORITY_DELAY + TURN * (COPIES - 1 - machines) as u32
    } else {
        TURN * (dropped.saturating_sub(watch.accused_by_most().max(1)) as u32).min(TURNS_MAX)
    };
    GATHERING + for_better_sides + if watch.blames_only_links(me) { LINK_PATIENCE } else { Duration::ZERO }
}

/// In a large cluster, all but the first few members leave the register to those for a while.
fn holding_back(map: &Map, members: &[Member], me: NodeId) -> Duration {
    let rank = members.iter().position(|member| member.id == me).filter(|_| map.members.len() > UNPACED_MAX);
    SHORT_TURN * (rank.unwrap_or(0) as u32).saturating_sub(TURNS_MAX)
}

impl Steward {
    /// Some member is unreachable, or a change of map has been left half done.
    pub(super) fn repair(&mut self, shared: &mut Shared, membership: &Membership) {
        let Some(watch) = &self.watch else { return };
        let since = *self.troubled_since.get_or_insert(shared.now);
        self.last_trouble = Some(shared.now);
        let (survivors, is_second_best) = watch.choice(shared.me.id);
        if let (Err(obstacle), None) = (&survivors, &self.obstacle) {
            tracing::error!("{obstacle}");
        }
        self.obstacle = survivors.as_ref().err().cloned();
        self.blocked_at = self.obstacle.as_ref().map(|_| shared.now).or(self.blocked_at);
        let held_back =
            holding_back(&watch.map, survivors.as_ref().unwrap_or(&watch.map.members), shared.me.id);
        if let Ok(members) = survivors
            && let Some(rank) = members.iter().position(|member| member.id == shared.me.id)
        {
            let dropped = watch.map.members.len() - members.len();
            let delay = claim_delay(watch, &members, shared.me.id)
                + held_back
                + if shared.now < self.limping_until { 2 * TURN } else { Duration::ZERO }
                + TURN * ((rank as u32).min(TURNS_MAX) + if is_second_best { TURNS_MAX } else { 0 });
            let anybody_sealed = membership.serving().is_none() || watch.sees_a_change_begun();
            let is_others = self.known.claimed > watch.map.epoch && self.known.claimant != shared.me.id;
            // A node that has just been cut off can still claim, and will get no further.
            let is_heard = watch.suspects().all(|suspect| suspect != self.known.claimant);
            // Overtaking a claim that waits for a slow member is of no use to one who would keep it too.
            let is_as_good = watch.claiming(self.known.claimant).is_some_and(|kept| kept <= members.len());
            let grace = match (anybody_sealed && is_heard, is_as_good) {
                (true, true) => LONG_GRACE,
                (true, false) => GRACE,
                (false, _) => SHORT_GRACE,
            } + TURN * (rank as u32).min(TURNS_MAX);
            // A seal shows a claim that this node has yet to see in the register.
            let is_unseen = membership.sealed > self.known.claimed;
            if shared.now >= since + delay
                && self.blocked_at.is_none_or(|moment| shared.now >= moment + TURN)
                && !is_unseen
                && !(is_others && shared.now < self.claim_seen_at + grace)
            {
                let reason = if dropped > 0 {
                    "members are unreachable"
                } else {
                    "the last change was left half done"
                };
                self.start_claim(shared, members, reason);
            }
        }
        if self.claim.is_none() && shared.now >= since + GATHERING / 2 + held_back {
            self.look(shared, LOOK_INTERVAL + 2 * held_back);
        }
    }

    /// On a healthy cluster, the sequencer makes the changes that nothing forces. It may be out of the
    /// register's reach, so the others take the newcomers that updates wait for, if it does not.
    pub(super) fn plan(&mut self, shared: &mut Shared, membership: &mut Membership) {
        let is_sequencer = membership.sequencer().is_some();
        let wanted_since = self.newcomers_wanted_since.take().unwrap_or(shared.now);
        let Some(watch) = self.watch.as_ref().filter(|watch| {
            (is_sequencer || !watch.map.takes_updates())
                && shared.now >= self.next_plan
                && !watch.is_recovering(None, shared.now)
        }) else {
            return;
        };
        let Ok(mut members) = watch.survivors() else { return };
        let is_new = |applicant: &&Member| {
            members.iter().all(|member| member.id != applicant.id && member.address != applicant.address)
        };
        // A change of map starts the streams again, and restoring three copies comes first.
        let is_restoring = watch.map.short_shards() > 0 && watch.map.takes_updates() && !watch.all_rebuilt();
        let newcomers: Vec<_> = self
            .applicants
            .values()
            .filter(|(applicant, _)| applicant.standing == Standing::ReachesAll)
            .map(|(applicant, _)| &applicant.member)
            .filter(|applicant| is_new(applicant) && shared.now >= self.crawling_until)
            .take(if is_restoring { 0 } else { MEMBERS_MAX - members.len() })
            .cloned()
            .collect();
        let is_rivalled = self.known.claimed > watch.map.epoch
            && self.known.claimant != shared.me.id
            && shared.now < self.claim_seen_at + ENLISTING_LIMIT;
        if !is_sequencer {
            self.newcomers_wanted_since = (!newcomers.is_empty()).then_some(wanted_since);
            let rank = members.iter().take_while(|member| member.id != shared.me.id).count() as u32;
            if newcomers.is_empty() || shared.now < wanted_since + TURN * (1 + rank.min(TURNS_MAX)) {
                return;
            }
        }
        if is_rivalled && !watch.map.takes_updates() {
            return;
        }
        let tables_changed =
            membership.ledger().is_some_and(|ledger| ledger.table_changes != self.table_changes);
        let reason = if !newcomers.is_empty() {
            "a node is joining"
        } else if members != watch.map.members {
            "a node is draining"
        } else if watch.all_rebuilt() && watch.map.is_rebuilding() {
            "replicas have become whole"
        } else if tables_changed && !watch.map.takes_updates() {
            "there may be room for more replicas"
        } else {
            return;
        };
        let last_rejoin = membership.sequencer().and_then(|sequencer| sequencer.last_rejoin);
        if watch.map.short_shards() == 0
            && watch.is_recovering(last_rejoin, shared.now)
            && shared.now < *self.put_off_since.get_or_insert(shared.now) + PUTTING_OFF_MAX
        {
            return;
        }
        members.extend(newcomers);
        self.start_claim(shared, members, reason);
    }

    /// Of two machines that are left, one may be very slow or out of the applicants' reach. If the other
    /// has every shard, it goes on with the applicants instead, since updates need three.
    pub(super) fn regroup(&mut self, shared: &mut Shared) {
        let Some(watch) = &self.watch else { return };
        let (map, has_laggard) = (&watch.map, watch.has_laggard_elsewhere(&shared.me));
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
            self.start_claim(shared, members, "other machines can make three");
        }
    }
}
