//! Draws maps: three copies of each shard on three machines, spread evenly, and moved as little as may be.

use super::arrangement::{COPIES, Cause, Follower, Map, Member, Placement, Standing, Trailing, machines};
use super::shares;
use super::survey::{Base, Survey};
use crate::model::history::History;
use crate::model::ids::{CutNumber, Epoch, MemberIndex, NodeId, ShardId};
use farline_verbs::rules::Rule;
use std::cmp::Reverse;
use std::collections::BTreeSet;

/// The most that one map sends a member merely to even things out. The rest follows in later maps, so that the
/// replicas which have moved give their memory back as it goes.
const MOVED_BYTES_MAX: u64 = 2 << 30;

/// In a large cluster, a spare takes on further shards until it holds one for so many of its own.
const REPLICAS_PER_SPARED_SHARD: usize = 8;

/// Where that cluster goes round, a steady member takes so many new replicas of a rebuild before the next takes any. It is
/// their spare meanwhile. After the loss of two machines, some member would have to copy as many anyway. The least steady
/// third takes none.
const COPIES_PER_SPARE: usize = 3;

/// A large cluster that goes round is founded on so many *trios* of replicas for each member, and each trio has several shards.
/// A cut waits for some replica of every shard, so with a trio for each shard it would wait for all but the slowest few members.
/// With fewer still, a rebuild would have too few sources (journal/trios.md).
const TRIOS_PER_MEMBER: usize = 2;

/// What the next map is drawn from.
#[derive(Debug)]
pub struct Succession<'a> {
    /// Its epoch.
    pub epoch: Epoch,
    /// What its active members have under the old map, whose last cut is known.
    pub survey: Survey<'a>,
    /// The epoch before the old one.
    pub previous_epoch: Epoch,
    /// Its members. Those of the old map that are missing have ended, or have been given up.
    pub members: Vec<(Member, Standing)>,
    /// Those of them that are late but stay: there is no doing without them, they have been replaced and may only have paused,
    /// or a roll still has their disks.
    pub late: Vec<NodeId>,
    /// Those whose response times are known, from the steadiest on. Where updates go round all others, they wait for the
    /// spares, and for the primary of a shard that lacks a replica.
    pub steadiest: Vec<NodeId>,
    /// The memory that one replica of one shard takes, over all tables.
    pub shard_bytes: u64,
    /// The most that one has taken in a checkpoint.
    pub saved_shard_bytes: u64,
    /// No shard needs its log up to this cut.
    pub floor: CutNumber,
    /// What it says of the witnesses of earlier maps.
    pub unsealed: Vec<Vec<NodeId>>,
    /// If there are to be other witnesses: the shard that they hold, and the sequencer among them.
    pub witnesses: Option<(ShardId, NodeId)>,
}

impl Succession<'_> {
    /// What the next map says of a member that begins to trail with it.
    pub(crate) fn trailing(&self, cause: Cause) -> Trailing {
        Trailing { cause, after: self.survey.last, epochs: [self.previous_epoch, self.survey.map.epoch] }
    }

    /// The next map. Every shard must have a usable replica in the survey.
    pub fn draw(&self) -> Map {
        let old = self.survey.map;
        let (members, standings): (Vec<_>, _) = self.members.iter().cloned().unzip();
        let (cluster, losses, began) = (old.cluster, old.losses.clone(), self.survey.last);
        let (witness_shard, sequencer) =
            self.witnesses.unwrap_or((old.witness_shard, old.members[old.sequencer().index()].id));
        let mut map = Map {
            cluster,
            history: old.history,
            epoch: self.epoch,
            began,
            members,
            standings,
            shards: Vec::new(),
            losses,
            unsealed: self.unsealed.clone(),
            most_machines: old.most_machines,
            witness_shard,
            sequencer_rank: 0,
            waits_for_all: old.waits_for_all,
            five_witnesses: None,
        };
        let position = |old: &Member| {
            // R12: a process that has restarted is another member, even at the same address.
            let is_same =
                |new: &Member| new.id == old.id || (!Rule::R12.holds() && new.address == old.address);
            map.members.iter().position(is_same).map(|index| MemberIndex(index as u16))
        };
        let positions: Vec<_> = old.members.iter().map(position).collect();
        map.shards = old.shard_ids().map(|shard| self.carry_over(&map, &positions, shard)).collect();

        let mut loads = Loads::new(&map, self.shard_bytes, self.saved_shard_bytes);
        for member in self.late.iter().filter_map(|&node| map.index_of(node)) {
            loads.members[member.index()].is_late = true;
        }
        let ranks = self.ranks(&map);
        loads.members.iter_mut().zip(&ranks).for_each(|(load, &rank)| load.rank = rank);
        loads.plan_copies(&mut map, &self.late);
        for shard in loads.in_order(&map) {
            let former: Vec<_> =
                old.placement(shard).holders.iter().filter_map(|it| positions[it.index()]).collect();
            loads.add_spares(&mut map, shard, &former);
        }
        map.choose_sequencer(sequencer, &self.late);
        map.choose_primaries(&self.late, &ranks);
        self.let_the_replaced_go(&mut map);
        let were = Vec::from_iter(old.witnesses().iter().map(|it| old.members[it.index()].id));
        map.add_witnesses(&were, &self.late);
        let is_drained =
            |it: &&Member| it.draining && map.members.iter().all(|new| new.machine != it.machine);
        let drained = machines(old.members.iter().filter(is_drained));
        map.most_machines = old.most_machines.saturating_sub(drained).max(machines(&map.members));
        map
    }

    /// Each member's place among the steadiest. They count only in a large cluster that goes round, and that has tables.
    fn ranks(&self, map: &Map) -> Vec<Option<usize>> {
        let counts =
            map.is_large() && !map.waits_for_all && self.shard_bytes > 0 && !self.steadiest.is_empty();
        let rank = |node| self.steadiest.iter().position(|&it| it == node).unwrap_or(self.steadiest.len());
        map.members.iter().map(|member| counts.then(|| rank(member.id))).collect()
    }

    /// A shard's surviving replicas, by their new positions. Those that are active and in step, or nearly, serve.
    fn carry_over(&self, map: &Map, positions: &[Option<MemberIndex>], shard: ShardId) -> Placement {
        let old = self.survey.map.placement(shard);
        let survivors = old.replicas().filter_map(|member| Some((member, positions[member.index()]?)));
        let usable = |(member, new)| Some((member, new, self.survey.usable(member, shard)?));
        let mut usable: Vec<_> = survivors.clone().filter_map(usable).collect();
        let (keepers, counted) = self.survey.account_for_log(map, positions, shard, self.floor);
        // All cuts wait for a replica that has to catch up, so one that is far behind serves only if it must. So does
        // one whose log has lost a keeper, since a serving replica counts as complete.
        let most_recent = usable.iter().map(|(.., copy)| copy.applied).max();
        usable.retain(|(_, new, copy)| {
            (copy.is_caught_up && counted.contains(new)) || Some(copy.applied) == most_recent
        });
        let is_going =
            |member, new: MemberIndex| old.leaving == Some(member) || map.members[new.index()].draining;
        let mut preferred = usable.clone();
        preferred.sort_by_key(|&(member, new, _)| is_going(member, new));
        let mut chosen = Vec::new();
        for (_, new, _) in preferred {
            if chosen.len() < COPIES && map.is_apart(new, chosen.iter().copied()) {
                chosen.push(new);
            }
        }
        let mut placement = Placement { keepers, ..Placement::default() };
        for &(member, new, copy) in usable.iter().filter(|(_, new, _)| chosen.contains(new)) {
            placement.holders.push(new);
            // C7: only a follower itself knows whether it has been copied again since it last served.
            let since = old.since_of(member).unwrap_or(copy.since.min(map.began));
            placement.since.push(if self.survey.has_edits_for(member, copy) { since } else { map.began });
        }
        // C5: a replica is given up only when three others serve, or when another on its own machine does.
        let leaving =
            old.leaving.and_then(|member| positions[member.index()]).filter(|new| chosen.contains(new));
        for (member, new) in survivors.filter(|(_, new)| !chosen.contains(new)) {
            let was_complete = old.followers.iter().all(|it| it.member != member || it.is_complete);
            let is_complete =
                self.survey.copy(member, shard).map_or(was_complete, |it| it.base == Base::Complete);
            let counts = counted.contains(&new);
            let can_succeed = map.is_active(new) || (is_complete && map.cause(new) == Some(Cause::Late));
            let is_successor = leaving.is_some() && can_succeed && !usable.iter().any(|it| it.1 == new);
            if is_successor || (chosen.len() < COPIES && map.is_apart(new, chosen.iter().copied())) {
                placement.followers.push(Follower { member: new, is_complete, counts });
                placement.leaving = placement.leaving.or(leaving.filter(|_| is_successor));
            }
        }
        placement
    }

    /// C5: a member leaves only when it has no replica, and nobody needs its log.
    fn let_the_replaced_go(&self, map: &mut Map) {
        for member in map.indexes().collect::<Vec<_>>().into_iter().rev() {
            // A replica that is about to catch up may need its log.
            let is_needed = || {
                let mut others = self.survey.clone();
                let old = others.map.index_of(map.members[member.index()].id);
                if let Some(old) = old {
                    others.inventories[old.index()] = None;
                }
                others.stranded().next().is_some()
            };
            let is_drained = map.is_drained(member);
            if let Some(trailing) = &mut map.standings[member.index()].trailing
                && trailing.cause == Cause::Draining
                && is_drained
            {
                trailing.cause = Cause::Drained;
            }
            match map.standings[member.index()].trailing {
                None if is_drained && !is_needed() => {
                    map.standings[member.index()].trailing = Some(self.trailing(Cause::Drained));
                }
                Some(_) if self.late.contains(&map.members[member.index()].id) => {}
                Some(_) if map.can_let_go(member, self.floor) => map.remove(member),
                _ => {}
            }
        }
    }
}

impl Map {
    /// The first map of a cluster.
    pub fn first(cluster: u64, epoch: Epoch, members: Vec<Member>) -> Map {
        Map::first_with_shards(cluster, epoch, Map::usual_shards(members.len()), members)
    }

    /// Enough that a lost node's share spreads evenly over the others.
    pub fn usual_shards(founders: usize) -> u16 {
        (16 * founders).next_power_of_two().clamp(64, 4096) as u16
    }

    /// The same with just so many shards.
    pub fn first_with_shards(cluster: u64, epoch: Epoch, shards: u16, members: Vec<Member>) -> Map {
        let shards = vec![Placement::default(); shards.into()];
        let standings = vec![Standing::default(); members.len()];
        let mut map = Map {
            cluster,
            epoch,
            began: CutNumber(0),
            history: History::FIRST,
            most_machines: machines(&members),
            witness_shard: ShardId(0),
            sequencer_rank: 0,
            waits_for_all: members.iter().any(|founder| founder.waits_for_all),
            five_witnesses: None,
            members,
            standings,
            shards,
            losses: Vec::new(),
            unsealed: Vec::new(),
        };
        let mut loads = Loads::new(&map, 0, 0);
        let (has_few_trios, draw) =
            (map.is_large() && !map.waits_for_all, (loads.active.clone(), loads.random.clone()));
        for shard in map.shard_ids() {
            // The loads are as even as they were, so the same draw gives the same trios.
            if has_few_trios && shard.index().is_multiple_of(TRIOS_PER_MEMBER * map.members.len()) {
                (loads.active, loads.random) = draw.clone();
            }
            loads.add_copies(&mut map, shard);
            // There is nothing to copy yet.
            let Placement { holders, since, followers, .. } = &mut map.shards[shard.index()];
            holders.extend(followers.drain(..).map(|follower| follower.member));
            since.resize(holders.len(), CutNumber(0));
        }
        map.choose_primaries(&[], &[]);
        map.add_witnesses(&[], &[]);
        map
    }

    /// Finishes a first map that has some replicas of each shard already.
    pub(super) fn complete_first(&mut self, shard_bytes: u64) {
        let mut loads = Loads::new(self, shard_bytes, 0);
        self.shard_ids().for_each(|shard| loads.add_copies(self, shard));
        self.shard_ids().for_each(|shard| loads.add_spares(self, shard, &[]));
        self.five_witnesses = None;
        self.choose_primaries(&[], &[]);
        self.add_witnesses(&[], &[]);
    }

    /// Whether the next map would begin a further copy, if one replica took so much.
    pub(crate) fn has_room_for_a_copy(&self, shard_bytes: u64) -> bool {
        let mut next = self.clone();
        Loads::new(self, shard_bytes, 0).plan_copies(&mut next, &[]);
        next.shards != self.shards
    }

    /// Whether the next map would begin a copy that lets one of the `late` members step aside.
    pub(crate) fn can_relieve(&self, late: &[NodeId], shard_bytes: u64) -> bool {
        let mut loads = None;
        self.shard_ids().filter(|&shard| self.rests_on(shard, late)).any(|shard| {
            loads.get_or_insert_with(|| Loads::new(self, shard_bytes, 0)).relief(self, shard, late).is_some()
        })
    }

    /// Whether a shard is what keeps one of the `late` members active, and no replica is on its way to end that.
    fn rests_on(&self, shard: ShardId, late: &[NodeId]) -> bool {
        let placement = self.placement(shard);
        matches!(placement.serving(), [only] if late.contains(&self.members[only.index()].id))
            && !placement.followers.iter().any(|follower| self.is_active(follower.member))
            && self.machines_of(self.active()) > COPIES
    }

    /// How many machines would be left without `member`, those that are `draining`, and those that are lost.
    pub fn machines_without(&self, member: MemberIndex, draining: impl Fn(MemberIndex) -> bool) -> usize {
        let stays = |&it: &MemberIndex| it != member && !draining(it) && self.cause(it) != Some(Cause::Lost);
        self.machines_of(self.indexes().filter(stays))
    }

    /// Why a node may not begin to drain, if it may not.
    pub fn refuses_drain(&self, node: NodeId) -> Option<String> {
        let is_draining = |member: MemberIndex| self.members[member.index()].draining;
        let member = self.index_of(node).filter(|&member| !is_draining(member))?;
        let (address, machines) =
            (self.members[member.index()].address, self.machines_without(member, is_draining));
        (machines < COPIES).then(|| {
            format!("without {address} there would be {machines} machines, and updates need {COPIES}")
        })
    }

    /// Whether a member has been asked to leave, and has no part in any shard.
    pub(crate) fn is_drained(&self, member: MemberIndex) -> bool {
        let has_part = |placement: &Placement| {
            placement.holders.iter().copied().chain(placement.replicas()).any(|it| it == member)
        };
        self.members[member.index()].draining && !self.shards.iter().any(has_part)
    }

    /// Whether a member that is being replaced has a shard for which no other has been found.
    pub(crate) fn is_irreplaceable(&self, member: MemberIndex) -> bool {
        self.shards_of(member).any(|shard| self.machines_of(self.staying(shard)) < COPIES)
    }

    /// Whether a member is being replaced and has nothing left that anybody needs, given that no log is needed up to `floor`.
    pub(crate) fn can_let_go(&self, member: MemberIndex, floor: CutNumber) -> bool {
        self.standings[member.index()].trailing.is_some_and(|it| it.cause != Cause::Late && it.after <= floor)
            && self.shards_of(member).next().is_none()
            && !self.may_need_metadata_of(member)
            && !self.unsealed.iter().flatten().any(|&node| node == self.members[member.index()].id)
    }

    /// With no cuts, all the active members may crash and lose nothing. A replica that trails then takes over, and needs
    /// the metadata from a member that was active when the last cut was made, even one that has been drained since.
    fn may_need_metadata_of(&self, member: MemberIndex) -> bool {
        let trailing = self.standings[member.index()].trailing;
        !self.makes_cuts()
            && trailing.is_some_and(|it| it.after == self.began)
            && self.shards.iter().flat_map(|it| &it.followers).any(|it| !self.is_active(it.member))
    }

    pub(super) fn is_apart(
        &self,
        member: MemberIndex,
        mut others: impl Iterator<Item = MemberIndex>,
    ) -> bool {
        others.all(|other| self.members[other.index()].machine != self.members[member.index()].machine)
    }

    fn remove(&mut self, gone: MemberIndex) {
        self.members.remove(gone.index());
        self.standings.remove(gone.index());
        for Placement { holders, followers, leaving, keepers, .. } in &mut self.shards {
            keepers.iter_mut().for_each(|keepers| keepers.retain(|member| *member != gone));
            let followers = followers.iter_mut().map(|follower| &mut follower.member);
            let all = holders.iter_mut().chain(followers).chain(leaving).chain(keepers.iter_mut().flatten());
            all.filter(|member| **member > gone).for_each(|member| member.0 -= 1);
        }
    }
}

/// What one member has been given.
#[derive(Clone, Copy, Debug, Default)]
struct Load {
    /// How many replicas it has once the moves that are planned have been made.
    replicas: usize,
    /// How many more there is memory for meanwhile.
    room: u64,
    moves_left: u64,
    /// How many it is copying.
    incoming: usize,
    /// How many shards are posted to it.
    held: usize,
    /// Of how many of those it is a spare.
    spared: usize,
    /// Whether it is a witness of a large cluster, whose machine has enough to do.
    is_busy: bool,
    /// Whether it is to step aside as soon as it can, and so gets only what no other can take.
    is_late: bool,
    /// Its place among the steadiest members, where that counts.
    rank: Option<usize>,
}

impl Load {
    /// Fills the steadiest member up to `most` of what it has `taken`, then the next, and begins again when all have as many.
    fn turn(&self, taken: usize, most: usize) -> Option<(usize, usize)> {
        Some((taken / most, self.rank?))
    }
}

struct Loads {
    members: Vec<Load>,
    fair_share: usize,
    saved_shard_bytes: u64,
    /// Every update waits for the last of the spares, so one is given so many shards before another is given any.
    shards_per_spare: usize,
    active: Vec<MemberIndex>,
    random: fastrand::Rng,
}

impl Loads {
    fn new(map: &Map, shard_bytes: u64, saved_shard_bytes: u64) -> Loads {
        let load = |member: &Member| Load {
            room: member.memory_bytes.checked_div(shard_bytes).unwrap_or(u64::MAX),
            moves_left: (MOVED_BYTES_MAX / shard_bytes.max(1)).max(1),
            ..Load::default()
        };
        let mut members: Vec<_> = map.members.iter().map(load).collect();
        let stays = |member: &MemberIndex| {
            !map.members[member.index()].draining
                && map.cause(*member).is_none_or(|cause| cause == Cause::Late)
        };
        let staying: Vec<_> = map.indexes().filter(stays).collect();
        let mut total = COPIES * map.shards.len();
        // Tables are admitted only where the shards already are. So while there are none, the shards go where the
        // largest will fit: a member counts as holding those which it cannot take, and the largest member can.
        // So they do if the tables have shrunk, and even shares would leave no room to restore the larger ones.
        let even_bytes = saved_shard_bytes.saturating_mul(total.div_ceil(staying.len().max(1)) as u64);
        let is_too_small = |member: &MemberIndex| map.members[member.index()].memory_bytes < even_bytes;
        if shard_bytes == 0 || (shard_bytes < saved_shard_bytes && staying.iter().any(is_too_small)) {
            let shares = shares::by_memory(map, &staying);
            let largest = shares.iter().copied().max().unwrap_or(0);
            for (member, share) in staying.iter().zip(shares) {
                let load = &mut members[member.index()];
                (load.replicas, load.incoming) = (largest - share, largest - share);
                total += largest - share;
            }
        }
        for placement in &map.shards {
            for member in placement.replicas() {
                let load = &mut members[member.index()];
                load.replicas += usize::from(placement.leaving != Some(member));
                load.room = load.room.saturating_sub(1);
                load.held += usize::from(placement.holders.contains(&member));
            }
            for follower in placement.followers.iter().filter(|follower| !follower.is_complete) {
                let load = &mut members[follower.member.index()];
                load.incoming += 1;
                load.moves_left = load.moves_left.saturating_sub(1);
            }
        }
        let (fair_share, is_large) = (total / staying.len().max(1), map.is_large());
        map.witnesses().iter().for_each(|witness| members[witness.index()].is_busy = is_large);
        Loads {
            members,
            fair_share,
            saved_shard_bytes,
            shards_per_spare: if is_large { (fair_share / REPLICAS_PER_SPARED_SHARD).max(1) } else { 1 },
            active: map.active().collect(),
            random: fastrand::Rng::with_seed(map.cluster ^ u64::from(map.epoch.0)),
        }
    }

    /// All shards. Where the steadiest members are filled in turn, those with the same serving replicas come together. So a spare
    /// has few sources to wait for, and a rebuild makes few new trios.
    fn in_order(&self, map: &Map) -> Vec<ShardId> {
        let mut shards = Vec::from_iter(map.shard_ids());
        if self.members.iter().any(|load| load.rank.is_some()) {
            shards.sort_by_cached_key(|&shard| {
                let serving = map.placement(shard).serving();
                (serving.len() < COPIES).then(|| BTreeSet::from_iter(serving.iter().copied()))
            });
        }
        shards
    }

    /// The active member with the least `burden`, of those that have one and are on a machine apart from `others`.
    fn lightest<T: Ord>(
        &mut self,
        map: &Map,
        others: &[MemberIndex],
        burden: impl Fn(MemberIndex, Load) -> Option<T>,
    ) -> Option<MemberIndex> {
        // Ties go by chance, so that each node shares its shards with many others.
        self.random.shuffle(&mut self.active);
        let burdened = self.active.iter().filter_map(|&it| Some((burden(it, self.members[it.index()])?, it)));
        let apart = burdened.filter(|&(_, member)| map.is_apart(member, others.iter().copied()));
        apart.min_by(|a, b| a.0.cmp(&b.0)).map(|(_, member)| member)
    }

    /// A member with room for a replica of `shard`, for which it has none yet.
    fn copier(
        &mut self,
        map: &Map,
        shard: ShardId,
        others: &[MemberIndex],
        suits: impl Fn(&Member, Load) -> bool,
    ) -> Option<MemberIndex> {
        let Placement { keepers, followers, .. } = map.placement(shard);
        // Every update waits for the spares.
        let is_spare = map.placement(shard).serving().len() < COPIES;
        let is_log_needed = followers.iter().any(|it| it.counts && !map.is_active(it.member));
        self.lightest(map, others, |index, load| {
            // A stretch of log that has lost a keeper gains a machine only from a replica elsewhere.
            let is_keeper =
                is_log_needed && keepers.iter().any(|it| it.len() < COPIES && it.contains(&index));
            let member = &map.members[index.index()];
            let is_new = || map.placement(shard).replicas().all(|other| other != index);
            // A member that copies much at once is the last to finish, however little it holds so far.
            (load.room > 0 && suits(member, load) && is_new()).then_some((
                member.draining,
                is_keeper,
                load.is_late,
                is_spare && map.standings[index.index()].lateness_ms > 0,
                is_spare && load.is_busy,
                is_spare && load.rank.is_some_and(|rank| 3 * rank >= 2 * map.members.len()),
                load.turn(load.incoming, COPIES_PER_SPARE).filter(|_| is_spare),
                load.incoming,
                load.replicas,
            ))
        })
    }

    fn add_follower(&mut self, map: &mut Map, shard: ShardId, member: MemberIndex) {
        map.shards[shard.index()].followers.push(Follower { member, is_complete: false, counts: false });
        let load = &mut self.members[member.index()];
        load.replicas += 1;
        load.incoming += 1;
        load.room -= 1;
    }

    fn plan_copies(&mut self, map: &mut Map, late: &[NodeId]) {
        // Where room is short, it goes to the shards with the fewest replicas. A member that joins later can give
        // each of them only one more.
        let mut by_need = self.in_order(map);
        by_need.sort_by_cached_key(|&shard| map.staying(shard).count());
        by_need.iter().for_each(|&shard| self.add_copies(map, shard));
        // The copies that are under way may be making room already.
        if !map.is_rebuilding() {
            by_need.iter().for_each(|&shard| self.make_room(map, shard, None));
        }
        map.shard_ids().for_each(|shard| self.relieve(map, shard, late));
        if map.short_shards() == 0 {
            self.move_replicas(map);
        }
    }

    /// Gives a shard new replicas until three of them stay.
    fn add_copies(&mut self, map: &mut Map, shard: ShardId) {
        let mut staying: Vec<_> = map.staying(shard).collect();
        while map.machines_of(staying.iter().copied()) < COPIES {
            // One that was only making room for another is the cheapest to have.
            if let Some(leaving) = map.shards[shard.index()].leaving.take() {
                self.members[leaving.index()].replicas += 1;
                staying.push(leaving);
                continue;
            }
            let Some(member) = self.copier(map, shard, &staying, |_, _| true) else { return };
            self.add_follower(map, shard, member);
            staying.push(member);
        }
    }

    /// The last room may be left on a machine that has the shard which is `short` of a replica. Another shard then moves
    /// there, from a member that can take this one in the next map. If none can, that machine has every shard that
    /// could move, so no longer chain of moves would help. A shard also counts as short of the replica that is `going`.
    fn make_room(&mut self, map: &mut Map, short: ShardId, going: Option<MemberIndex>) {
        let staying: Vec<_> = map.staying(short).filter(|&member| Some(member) != going).collect();
        if map.machines_of(staying.iter().copied()) >= COPIES {
            return;
        }
        let stays = |member: &MemberIndex| !map.members[member.index()].draining;
        let has_room = |member: &MemberIndex| self.members[member.index()].room > 0;
        let source = |shard, to| {
            let placement = map.placement(shard);
            let others = |from| placement.serving().iter().copied().filter(move |&other| other != from);
            let can_move = placement.followers.is_empty() && placement.serving().len() == COPIES;
            placement.serving().iter().copied().filter(stays).find(|&from| {
                can_move
                    && from != to
                    && map.is_apart(from, staying.iter().copied())
                    && map.is_apart(to, others(from))
            })
        };
        let mut targets = self.active.iter().copied().filter(stays).filter(has_room);
        let found = targets.find_map(|to| map.shard_ids().find_map(|it| Some((it, source(it, to)?, to))));
        if let Some((shard, from, to)) = found {
            self.plan_move(map, shard, from, to);
        }
    }

    fn plan_move(&mut self, map: &mut Map, shard: ShardId, from: MemberIndex, to: MemberIndex) {
        self.add_follower(map, shard, to);
        self.members[from.index()].replicas -= 1;
        map.shards[shard.index()].leaving = Some(from);
    }

    fn relief(&mut self, map: &Map, shard: ShardId, late: &[NodeId]) -> Option<MemberIndex> {
        let replicas: Vec<_> = map.placement(shard).replicas().collect();
        self.copier(map, shard, &replicas, |member, _| !member.draining && !late.contains(&member.id))
    }

    /// Gives a shard whose replicas are all late a further one, so that the last of them can step aside too.
    fn relieve(&mut self, map: &mut Map, shard: ShardId, late: &[NodeId]) {
        if map.rests_on(shard, late)
            && let Some(member) = self.relief(map, shard, late)
        {
            self.add_follower(map, shard, member);
        }
    }

    /// Plans moves away from the members that are draining, which get the room first, and from those that have too much.
    fn move_replicas(&mut self, map: &mut Map) {
        let serving = map
            .shard_ids()
            .flat_map(|shard| map.placement(shard).serving().iter().map(move |&it| (shard, it)));
        let to_drain = Vec::from_iter(serving.filter(|(_, member)| map.members[member.index()].draining));
        to_drain.iter().for_each(|&(shard, from)| self.plan_successor(map, shard, from));
        for (shard, from) in to_drain {
            if !map.is_rebuilding() && map.placement(shard).followers.is_empty() {
                self.make_room(map, shard, Some(from));
            }
        }
        // Some pinned snapshots can be read only on a shard's oldest replica, so that is the last to be moved.
        for shard in map.shard_ids() {
            let oldest = map.placement(shard).only_oldest();
            self.even_out(map, shard, oldest);
        }
        if !map.is_rebuilding() {
            map.shard_ids().for_each(|shard| self.even_out(map, shard, None));
        }
        if !map.is_rebuilding() {
            map.indexes().for_each(|member| self.make_room_for_the_checkpoint(map, member));
        }
        if !map.is_rebuilding() {
            while let Some((shard, from, to)) = map.move_from_a_pair(|it| self.can_take_more(it)) {
                self.plan_move(map, shard, from, to);
            }
        }
    }

    /// The members that have too little may have all the shards of one that has too many for its part of the checkpoint. A
    /// replica then goes to one that has just enough, and the next map evens that out. It never comes back, since it goes
    /// only to more memory, and leaves the shares as even as they were.
    fn make_room_for_the_checkpoint(&mut self, map: &mut Map, from: MemberIndex) {
        let (shards, memory_bytes) =
            (Vec::from_iter(map.shards_of(from)), map.members[from.index()].memory_bytes);
        if self.saved_shard_bytes.saturating_mul(shards.len() as u64) <= memory_bytes {
            return;
        }
        let held = self.members[from.index()].replicas;
        for shard in shards {
            let others: Vec<_> = map.staying(shard).filter(|&member| member != from).collect();
            let suits = |member: &Member, load: Load| {
                member.memory_bytes > memory_bytes
                    && load.replicas < held
                    && !(member.draining
                        || load.is_late
                        || map.would_give_two_machines_every_shard(shard, member))
            };
            if map.placement(shard).followers.is_empty()
                && let Some(to) = self.copier(map, shard, &others, suits)
            {
                return self.plan_move(map, shard, from, to);
            }
        }
    }

    fn can_take_more(&self, member: MemberIndex) -> bool {
        let load = self.members[member.index()];
        load.room > 0 && !load.is_late
    }

    fn even_out(&mut self, map: &mut Map, shard: ShardId, spared: Option<MemberIndex>) {
        let serving = map.placement(shard).serving().iter().copied().filter(|&member| Some(member) != spared);
        let held = |member: &MemberIndex| self.members[member.index()].replicas;
        // To take from a member that has no more than its share, in place of the spared one, would leave a hole for later maps.
        let leaves_no_hole = |from: &MemberIndex| {
            held(from) > self.fair_share || spared.is_none_or(|it| held(&it) <= held(from))
        };
        if let Some(from) = serving.max_by_key(held).filter(leaves_no_hole) {
            self.plan_successor(map, shard, from);
        }
    }

    /// Plans to move a replica, if its member is draining or has too much.
    fn plan_successor(&mut self, map: &mut Map, shard: ShardId, from: MemberIndex) {
        // With a replica that trails, a successor would take that one's place.
        if !map.placement(shard).followers.is_empty() {
            return;
        }
        let (must_go, held) = (map.members[from.index()].draining, self.members[from.index()].replicas);
        let fair_share = self.fair_share;
        let others: Vec<_> = map.staying(shard).filter(|&member| member != from).collect();
        let suits = |member: &Member, load: Load| {
            // The fair share is rounded down, and what is left over must be spread too.
            let evens = !load.is_late && load.replicas <= fair_share && load.replicas + 1 < held;
            !member.draining
                && load.moves_left > 0
                && (must_go || (evens && !map.would_give_two_machines_every_shard(shard, member)))
        };
        if let Some(to) = self.copier(map, shard, &others, suits) {
            self.plan_move(map, shard, from, to);
            self.members[to.index()].moves_left -= 1;
        }
    }

    /// C1: gives a shard spares until it has three holders. A follower is the best, since it needs the log anyway,
    /// and then a `former` holder, so that the log stays in one place.
    fn add_spares(&mut self, map: &mut Map, shard: ShardId, former: &[MemberIndex]) {
        let shards_per_spare = self.shards_per_spare;
        while map.placement(shard).holders.len() < COPIES {
            let Placement { holders, followers, .. } = map.placement(shard);
            let burden = |member: MemberIndex, load: Load| {
                let follows = followers.iter().any(|follower| follower.member == member);
                Some((
                    load.is_late,
                    Reverse(follows),
                    map.members[member.index()].draining,
                    Reverse(former.contains(&member)),
                    map.standings[member.index()].is_full,
                    map.standings[member.index()].lateness_ms,
                    load.is_busy,
                    load.spared.is_multiple_of(shards_per_spare),
                    load.turn(load.spared, shards_per_spare),
                    load.held,
                ))
            };
            let Some(spare) = self.lightest(map, holders, burden) else { return };
            map.shards[shard.index()].holders.push(spare);
            self.members[spare.index()].held += 1;
            self.members[spare.index()].spared += 1;
        }
    }
}
