//! From the verdicts and what the nodes say that they have: who should be active.

use crate::Time;
use crate::map::{Base, COPIES, Cause, Inventory, Map, Member, Standing, Survey, Trailing, machines};
use crate::model::ids::{CutNumber, MemberIndex, NodeId};
use crate::model::listing::listed;
use crate::node::detector::{FailureDetector, Observed, Verdict};
use crate::node::strain::LOG_PERCENT_OF_THE_HOPELESS;
use crate::timing::DELAY_LIMIT;
use crate::wire::message::Status;
use farline_verbs::rules::Rule;
use std::cmp::Reverse;
use std::collections::BTreeMap;

static NOTHING: Inventory = Inventory { copies: Vec::new(), log: Vec::new(), unchanged: Vec::new() };

/// How gladly a node would be made active, from most to least.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fitness {
    Wanted,
    /// This and the next four are taken only if there is no doing without them.
    LateMember,
    /// It is prompt, but has yet to serve its probation or to catch up. If it could displace a late member, then
    /// overloaded machines would take each other's places without end.
    Reserve,
    /// A late member whose single responses take so long that an operation could miss its 5 s, or that is shut.
    /// Probation only saves time, so it is no reason to keep this one.
    StallingMember,
    LateOutsider,
    /// It has all but surely crashed, so any member that still responds is better.
    RefusingMember,
    Absent,
}

/// All that a coordinator knows. Nodes go by their position in the detector: members first, and then applicants.
#[derive(Debug)]
pub struct View<'a> {
    pub now: Time,
    pub detector: &'a FailureDetector,
    /// What each node last said under the present map.
    pub statuses: Vec<Option<&'a Status>>,
    /// The members that an operator has given up.
    pub given_up: &'a [NodeId],
    /// No shard needs its log up to this cut.
    pub floor: CutNumber,
    /// Whether members may lag in this epoch. Its own size decides how it ends, whatever that of the next will be.
    pub may_lag: bool,
    /// E6: the nodes that cannot copy what they would have to hold.
    pub unable: &'a [NodeId],
    /// The members that a proposal has left out, and for whose absence the others are making copies.
    pub passed_over: &'a [NodeId],
}

impl<'a> View<'a> {
    pub fn new(now: Time, detector: &'a FailureDetector, floor: CutNumber) -> View<'a> {
        let map = &detector.map;
        let current = |observed: &'a Observed| {
            observed.status.as_ref().filter(|it| it.map == Some((map.cluster, map.epoch)))
        };
        let (statuses, may_lag) = (detector.nodes.iter().map(current).collect(), map.may_lag());
        View { now, detector, statuses, given_up: &[], floor, may_lag, unable: &[], passed_over: &[] }
    }

    pub fn map(&self) -> &'a Map {
        &self.detector.map
    }

    fn standing(&self, node: usize) -> Option<Standing> {
        self.map().standings.get(node).copied()
    }

    pub fn is_active(&self, node: usize) -> bool {
        self.standing(node).is_some_and(|standing| standing.trailing.is_none())
    }

    /// Whether a node answers, and has this map.
    pub fn is_heard(&self, node: usize) -> bool {
        self.statuses[node].is_some() && self.detector.nodes[node].verdict < Verdict::Silent
    }

    /// Whether a node can be forgotten. That another process has its address is enough, unless C9 turns on it.
    pub fn has_ended(&self, node: usize) -> bool {
        let observed = &self.detector.nodes[node];
        (observed.verdict == Verdict::Ended && !self.may_serve_elsewhere(node))
            || self.given_up.contains(&observed.member.id)
    }

    pub fn fitness(&self, node: usize) -> Fitness {
        let observed @ Observed { member, verdict, .. } = &self.detector.nodes[node];
        // A newcomer takes the place of an earlier process at its address, which must be seen to have ended.
        let is_in_the_way =
            |(other, old): (usize, &Member)| old.address == member.address && !self.has_ended(other);
        // One that has been asked to leave is about to end, and may not hear in time that a map counts on it.
        let is_blocked = self.standing(node).is_none()
            && (member.draining || self.map().members.iter().enumerate().any(is_in_the_way));
        if observed.is_missing() || self.has_ended(node) || is_blocked {
            return Fitness::Absent;
        }
        if self.unable.contains(&member.id) && !observed.is_lost {
            return if self.is_active(node) { Fitness::StallingMember } else { Fitness::LateOutsider };
        }
        if self.is_active(node) {
            return match verdict {
                Verdict::Prompt if !self.passed_over.contains(&member.id) => Fitness::Wanted,
                _ if observed.is_lost => Fitness::RefusingMember,
                _ if observed.is_shut || observed.has_lately_stalled(self.now) => Fitness::StallingMember,
                _ => Fitness::LateMember,
            };
        }
        let Some(status) = self.statuses[node] else { return Fitness::Absent };
        // One that has been sealed was found ready then. To change its mind would be to change the map for nothing.
        // One that was given up for lost may wait long to hear that its log is gone, and can do that while it is active.
        let is_level = status.sealed > self.map().epoch
            || self.standing(node).and_then(|it| it.trailing).is_some_and(|it| it.cause == Cause::Lost)
            || status.inventory.copies.iter().all(|copy| copy.is_caught_up || copy.base != Base::Complete);
        // One that is to leave comes back only while its shards have nowhere to go.
        let is_of_use = || !member.draining || self.map().is_irreplaceable(MemberIndex(node as u16));
        // Keeping it out only saves the others time, which is no reason to let updates wait.
        let is_due = || {
            (!self.must_await_successors(node) && self.detector.has_served_probation(self.now, node))
                || self.is_missed_by_a_closed_shard(node)
        };
        match verdict {
            Verdict::Prompt if is_level && is_of_use() && is_due() => Fitness::Wanted,
            Verdict::Prompt => Fitness::Reserve,
            _ => Fitness::LateOutsider,
        }
    }

    /// Whether a member is being replaced although it has just had another try. If it came back, its successors' copies
    /// would be thrown away, and after each relapse they would begin again.
    fn must_await_successors(&self, node: usize) -> bool {
        let (map, member) = (self.map(), MemberIndex(node as u16));
        let has_successor = |shard| map.placement(shard).followers.iter().any(|it| map.is_active(it.member));
        self.standing(node).is_some_and(|standing| standing.has_relapsed)
            && map.cause(member) == Some(Cause::Behind)
            && map.shards_of(member).any(has_successor)
    }

    /// Whether a member that trails has room for a closed shard, and would count as one of its replicas if it came back.
    fn is_missed_by_a_closed_shard(&self, node: usize) -> bool {
        let (map, member) = (self.map(), MemberIndex(node as u16));
        let misses_it = |shard| map.is_closed(shard) && map.staying(shard).all(|other| other != member);
        self.standing(node).is_some() && map.has_closed_shards() && map.shards_of(member).any(misses_it)
    }

    /// What the `chosen` nodes have. One that has not said is taken to have what the map says.
    pub fn survey(&self, chosen: &[bool]) -> Survey<'a> {
        let inventory =
            |node: usize| chosen[node].then(|| self.statuses[node].map_or(&NOTHING, |it| &it.inventory));
        let survey = Survey::new(self.map(), (0..self.map().members.len()).map(inventory).collect());
        // A replica is of no use unless somebody knows which tables there are.
        if self.knows_tables(chosen) { survey } else { Survey { last: CutNumber::END, ..survey } }
    }

    /// Whether the `chosen` members know which tables there are.
    pub fn knows_tables(&self, chosen: &[bool]) -> bool {
        let (map, is_chosen) = (self.map(), |member: &MemberIndex| chosen[member.index()]);
        let has_metadata =
            |member: MemberIndex| self.statuses[member.index()].is_some_and(|it| it.has_metadata);
        map.active().any(|member| is_chosen(&member))
            || (!map.makes_cuts() && map.indexes().filter(is_chosen).any(has_metadata))
    }

    /// Whether so many witnesses are `chosen` that one of them has every cut which three have stored.
    pub fn has_enough_witnesses(&self, chosen: &[bool]) -> bool {
        !self.map().are_a_quorum(|witness| !chosen[witness.index()])
    }

    /// E14: whether the `chosen` members can tell with which cut the epoch has ended, and which tables there are then.
    pub fn knows_last_cut(&self, chosen: &[bool]) -> bool {
        let active = || self.map().active().filter(|member| chosen[member.index()]).count();
        let may_all_lag =
            self.may_lag && !self.has_enough_witnesses(chosen) && active() <= self.map().lagging_max();
        self.knows_tables(chosen) && !(may_all_lag && Rule::E14.holds())
    }

    pub fn machines(&self, chosen: &[bool]) -> usize {
        machines(
            self.detector.nodes.iter().zip(chosen).filter(|(_, chosen)| **chosen).map(|(it, _)| &it.member),
        )
    }

    /// C2, C3 and E9: sealing enough witnesses stops the old epoch's reads, and finds its last cut. If it made no cuts, there is
    /// none to find, and C9 sees to the reads. A witness that responds is sealed all the same.
    fn can_end_epoch(&self, chosen: &[bool]) -> bool {
        let witnesses = || self.map().witnesses().iter().map(|witness| witness.index());
        // One that may only be slow is worth waiting for if nothing else will do, but a takeover will.
        let is_silent = |it: usize| self.detector.nodes[it].verdict >= Verdict::Silent || self.has_ended(it);
        self.has_enough_witnesses(chosen)
            || (!self.map().makes_cuts() && witnesses().all(is_silent))
            || (!self.given_up.is_empty()
                && witnesses().all(|witness| chosen[witness] || self.has_ended(witness))
                && (!self.may_lag || self.knows_last_cut(chosen)))
    }

    /// C4: whether a map of the `chosen` nodes can open with every record.
    fn will_do(&self, chosen: &[bool]) -> bool {
        self.can_end_epoch(chosen) && self.survey(chosen).stranded().next().is_none()
    }

    /// The nodes that the next map should have active, or else why there can be no next map.
    pub fn choose(&self) -> Result<Vec<bool>, String> {
        let fitness: Vec<_> = (0..self.statuses.len()).map(|node| self.fitness(node)).collect();
        let mut chosen: Vec<_> = fitness.iter().map(|&fitness| fitness != Fitness::Absent).collect();
        let is_well = |node: usize| self.is_active(node) && fitness[node] == Fitness::Wanted;
        if (0..chosen.len()).all(is_well) && self.detector.broken_links.is_empty() {
            return Ok(chosen);
        }
        // A salvage takes all who are left, so that it loses no more than it must.
        if !self.will_do(&chosen) {
            let has_all = (0..self.map().members.len()).all(|node| chosen[node] || self.has_ended(node));
            if !self.given_up.is_empty()
                && has_all
                && self.can_end_epoch(&chosen)
                && self.knows_tables(&chosen)
            {
                return Ok(chosen);
            }
            return Err(self.obstacle(&chosen));
        }
        // Until every prompt member has reported under this map, it is not known whose log is still needed.
        let is_unsure =
            (0..chosen.len()).any(|node| fitness[node] == Fitness::Wanted && self.statuses[node].is_none());
        // Slowness alone never takes the cluster below three machines. Silence does, so that reads can go on. So does a
        // link that is down, if no cut can close without it.
        let is_heard = |node: usize| self.detector.nodes[node].verdict < Verdict::Silent;
        let heard: Vec<_> = (0..chosen.len()).map(|node| chosen[node] && is_heard(node)).collect();
        let machines = self.machines(&heard).min(COPIES);
        let leave_out = |chosen: &mut [bool], node: usize| {
            chosen[node] = false;
            let left = self.machines(chosen);
            chosen[node] = (left < machines && (left < COPIES - 1 || !self.is_severed(node, chosen)))
                || (self.is_active(node)
                    && heard[node]
                    && (is_unsure || self.are_too_many_late(chosen, &fitness)))
                || !self.will_do(chosen);
            !chosen[node]
        };
        // A link that is down stops some operations altogether, so it comes before slowness.
        while self.ends_of_links(&chosen, &fitness).into_iter().any(|node| leave_out(&mut chosen, node)) {}
        let stays = |node: usize| {
            fitness[node] == Fitness::Wanted
                || (fitness[node] == Fitness::LateMember && self.detector.nodes[node].is_needed_for_room)
        };
        let mut dispensable: Vec<_> =
            (0..chosen.len()).filter(|&node| chosen[node] && !stays(node)).collect();
        dispensable.sort_by_key(|&node| Reverse((fitness[node], self.detector.nodes[node].response_time)));
        for node in dispensable {
            leave_out(&mut chosen, node);
        }
        // The workers beside the end that gave way still need the other end, so that goes too if it can be spared.
        // In a crowd they are too few to be worth a change of map, and have bridges enough.
        for node in 0..self.map().members.len() {
            if self.map().crowd() == 0 && !chosen[node] && fitness[node] <= Fitness::Reserve {
                let others: Vec<_> =
                    self.only_machine_missed_by(node).filter(|&other| chosen[other]).collect();
                for other in others {
                    leave_out(&mut chosen, other);
                }
            }
        }
        Ok(chosen)
    }

    /// The members that `node` says it cannot reach, if they are all on one machine.
    fn only_machine_missed_by(&self, node: usize) -> impl Iterator<Item = usize> {
        let missed = self
            .detector
            .broken_links
            .iter()
            .filter(move |(from, _)| from.index() == node)
            .map(|&(_, to)| to);
        let is_one = self.map().machines_of(missed.clone()) == 1;
        missed.filter(move |_| is_one).map(MemberIndex::index)
    }

    /// The `chosen` members with a broken link to another, in the order in which they should give way. Neither end
    /// is counted as late for it, and of two that are alike the one that trails stays out. So they do not take turns.
    fn ends_of_links(&self, chosen: &[bool], fitness: &[Fitness]) -> Vec<usize> {
        let mut ends = BTreeMap::<usize, (Vec<MemberIndex>, bool)>::new();
        for &(from, to) in &self.detector.broken_links {
            if chosen[from.index()] && chosen[to.index()] {
                ends.entry(from.index()).or_default().0.push(to);
                let (others, is_accused) = ends.entry(to.index()).or_default();
                others.push(from);
                *is_accused = true;
            }
        }
        let mut order: Vec<_> = ends.keys().copied().collect();
        order.sort_by_cached_key(|&node| {
            let (others, is_accused) = &ends[&node];
            let machines_missed = self.map().machines_of(others.iter().copied());
            Reverse((machines_missed, fitness[node], !self.is_active(node), *is_accused, node))
        });
        order
    }

    /// Whether more than three machines, and more than a quarter, would trail although they respond. Each that steps
    /// aside leaves more work to the rest, so under overload there would otherwise be no end to it.
    fn are_too_many_late(&self, chosen: &[bool], fitness: &[Fitness]) -> bool {
        let members = &self.map().members;
        let is_late =
            |&node: &usize| !chosen[node] && fitness[node] != Fitness::Absent && !members[node].draining;
        machines((0..members.len()).filter(is_late).map(|node| &members[node]))
            > (machines(members) / 4).max(3)
    }

    /// The members that do not respond, in the map's order.
    pub fn missing(&self) -> impl Iterator<Item = &'a Member> {
        let members = self.map().members.iter().zip(&self.detector.nodes);
        members.filter(|(_, observed)| observed.is_missing()).map(|(member, _)| member)
    }

    fn obstacle(&self, present: &[bool]) -> String {
        let missing = listed(&Vec::from_iter(self.missing().map(|member| member.address)));
        match self.survey(present).stranded().map(|shard| shard.0).collect::<Vec<_>>() {
            stranded if stranded.is_empty() => {
                let who = if self.may_lag { "too few witnesses" } else { "no witness" };
                format!("{who} can be reached, so the cluster waits for one of the nodes {missing}")
            }
            stranded => format!(
                "no complete replica of shards {} can be reached, so the cluster waits for one of the nodes {missing}",
                listed(&stranded)
            ),
        }
    }

    /// The most that any member has used of its budget for the log. One that has fallen silent cannot say that it
    /// has room again, and needs none: either it trails, or no cut closes.
    pub fn log_percent(&self) -> u64 {
        let heard = (0..self.statuses.len()).filter(|&node| self.is_heard(node));
        heard.filter_map(|node| self.statuses[node]).map(|status| status.log_percent).max().unwrap_or(0)
    }

    /// Whether the next map should say that a member's log is full of images.
    pub fn is_full(&self, node: usize) -> bool {
        self.statuses[node].map_or(self.map().standings[node].is_full, |status| status.is_full)
    }

    pub fn does_sequencer_say(&self, test: fn(&Status) -> bool) -> bool {
        self.statuses[self.map().sequencer().index()].is_some_and(test)
    }

    /// Whether a member has responded under this map, or has yet to have had the time to.
    fn responds(&self, node: usize) -> bool {
        let observed = &self.detector.nodes[node];
        observed.verdict < Verdict::Silent
            && (self.statuses[node].is_some()
                || observed.response_time < DELAY_LIMIT + 2 * self.detector.usual)
    }

    /// A member that trails, and is to be replaced though it is not lost.
    pub fn hopeless(&self) -> Option<usize> {
        self.furthest_behind_a_long_log().or_else(|| self.too_slow_to_take_over())
    }

    /// Nothing is gained by replacing such a member unless three machines do better. Where many are late, the rest would
    /// have to take on too much.
    fn too_slow_to_take_over(&self) -> Option<usize> {
        let is_too_slow = |&member: &MemberIndex| {
            self.detector.nodes[member.index()].pace.is_too_slow
                && self.map().cause(member) == Some(Cause::Late)
        };
        let member = self.map().indexes().find(is_too_slow)?;
        let well = self.map().active().filter(|it| self.fitness(it.index()) == Fitness::Wanted);
        let late = self.map().indexes().filter(|&it| self.map().cause(it) == Some(Cause::Late));
        (self.map().machines_of(well) >= COPIES.max(2 * self.map().machines_of(late)))
            .then_some(member.index())
    }

    /// The member for which a log that has grown too long is being kept.
    fn furthest_behind_a_long_log(&self) -> Option<usize> {
        let is_full = Some(self.log_percent()).filter(|&it| it >= LOG_PERCENT_OF_THE_HOPELESS)? >= 100;
        // The log may also be kept for a new replica on an active member, or on one that has yet to report.
        let applied = |node: usize| match self.statuses[node] {
            Some(status) => status.inventory.copies.iter().map(|copy| copy.applied).min(),
            None => Some(self.map().standings[node].trailing.map_or(CutNumber(0), |it| it.after)),
        };
        let mut behind: Vec<_> =
            (0..self.map().members.len()).filter_map(|it| Some((applied(it)?, it))).collect();
        behind.sort_unstable();
        // Once updates wait, it is not enough to replace the furthest behind while another makes no progress.
        let is_stuck = |node: usize| {
            let has_gap =
                |status: &Status| status.inventory.copies.iter().any(|it| it.applied < self.map().began);
            self.detector.nodes[node].response_time >= DELAY_LIMIT || self.statuses[node].is_some_and(has_gap)
        };
        let candidates =
            behind.iter().enumerate().filter(|&(rank, &(_, node))| rank == 0 || (is_full && is_stuck(node)));
        candidates
            .map(|(_, &(_, node))| node)
            .filter(|&node| !self.responds(node) || self.does_sequencer_say(|it| it.is_log_overdue))
            .find(|&node| self.map().cause(MemberIndex(node as u16)) == Some(Cause::Late))
    }

    /// Why a member that is not chosen should trail.
    pub fn cause(&self, node: usize, hopeless: Option<usize>) -> Cause {
        let is_draining = self.detector.nodes[node].member.draining;
        match self.map().cause(MemberIndex(node as u16)) {
            _ if self.detector.nodes[node].is_lost => Cause::Lost,
            _ if is_draining && self.map().shards_of(MemberIndex(node as u16)).next().is_none() => {
                Cause::Drained
            }
            _ if is_draining => Cause::Draining,
            Some(Cause::Late) if hopeless == Some(node) => Cause::Behind,
            cause => cause.unwrap_or(Cause::Late),
        }
    }

    /// The next map's members. `set_aside` is what it says of one that begins to trail.
    pub fn members(&self, chosen: &[bool], set_aside: impl Fn(Cause) -> Trailing) -> Vec<(Member, Standing)> {
        let hopeless = self.hopeless();
        let revised =
            |node: usize| self.standing(node).map(|it| Standing { is_full: self.is_full(node), ..it });
        let standing = |node: usize| match revised(node) {
            old if chosen[node] => Some(Standing { trailing: None, ..old.unwrap_or_default() }),
            _ if self.has_ended(node) => None,
            Some(old @ Standing { trailing: Some(trailing), .. }) => Some(Standing {
                trailing: Some(Trailing { cause: self.cause(node, hopeless), ..trailing }),
                ..old
            }),
            Some(old) => Some(Standing {
                trailing: Some(set_aside(self.cause(node, hopeless))),
                has_relapsed: self.detector.is_relapsing(self.now, node),
                ..old
            }),
            None => None,
        };
        let nodes = self.detector.nodes.iter().enumerate();
        nodes.filter_map(|(node, observed)| Some((observed.member.clone(), standing(node)?))).collect()
    }

    /// The `chosen` members that would trail if they could be done without.
    pub fn late(&self, chosen: &[bool]) -> Vec<NodeId> {
        let late = (0..chosen.len()).filter(|&node| {
            chosen[node] && !matches!(self.fitness(node), Fitness::Wanted | Fitness::Reserve)
        });
        late.map(|node| self.detector.nodes[node].member.id).collect()
    }

    /// Whether a member that is replaced for the sake of the log may only have paused. If it left, it would have to join again.
    pub fn may_wake(&self, member: MemberIndex) -> bool {
        self.map().cause(member) == Some(Cause::Behind)
            && self.detector.nodes[member.index()].was_replaced_unheard
    }

    /// P6: whether a member that is draining must stay until the rolls do without its disk. If most of a roll left at once,
    /// no receipt could ever come into force again.
    pub fn is_disk_needed(&self, member: MemberIndex) -> bool {
        let map = self.map();
        let synced = |it: MemberIndex| self.detector.nodes[it.index()].status.as_ref()?.synced.as_ref();
        let successors =
            map.indexes().filter(|&it| !map.members[it.index()].draining && synced(it).is_some());
        map.members[member.index()].draining
            && self.responds(member.index())
            && synced(member).is_some()
            && !map
                .active()
                .filter_map(synced)
                .any(|it| it.released.contains(&map.members[member.index()].id))
            && successors.count() >= COPIES
    }

    /// Whether the cuts have stopped for a member that is gone, and the `outsiders` that are to become active are all late.
    pub fn waits_for_late(&self, outsiders: &[usize]) -> bool {
        let is_gone = |it: &Observed| it.is_missing() || it.seems_to_have_ended();
        self.map().makes_cuts()
            && !outsiders.is_empty()
            && outsiders.iter().all(|&node| self.fitness(node) == Fitness::LateOutsider)
            && self.map().active().any(|member| is_gone(&self.detector.nodes[member.index()]))
    }

    /// Whether the sequencer and the other replicas among the witnesses are late, and the spares are not. The sequencer may not
    /// know: to a machine that is far away, all others are. A spare is never relieved in turn, so overload does not pass the cuts round.
    pub fn can_spare_take_the_cuts(&self) -> bool {
        let (map, is_prompt) =
            (self.map(), |member: &MemberIndex| self.fitness(member.index()) == Fitness::Wanted);
        let placement = map.placement(map.witness_shard);
        map.makes_cuts()
            && placement.serving().contains(&map.sequencer())
            && !placement.serving().iter().any(is_prompt)
            && !placement.spares().is_empty()
            && placement.spares().iter().all(is_prompt)
    }

    /// Whether a member says that it only runs now and then.
    pub fn is_starved(&self, member: MemberIndex) -> bool {
        self.detector.nodes[member.index()].is_starved()
    }

    /// Whether some active member has been sealed, so that no cut can close.
    pub fn is_half_changed(&self) -> bool {
        let is_sealed = |status: &Status| status.sealed > self.map().epoch;
        self.map().active().any(|member| self.statuses[member.index()].is_some_and(is_sealed))
    }
}
