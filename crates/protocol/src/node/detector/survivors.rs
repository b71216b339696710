//! From what the members say of each other, which of them the next map should keep.

use super::{FailureDetector, Watched};
use crate::map::{COPIES, Map, Member, machines};
use crate::model::ids::{MemberIndex, NodeId, ShardId};
use crate::wire::message::Condition;
use farline_verbs::rules::Rule;

/// A node of which at most one in so many members complain is not itself at fault.
const MEMBERS_PER_BAD_LINK: usize = 12;

/// One member suspects another.
#[derive(Clone, Copy, Debug)]
struct Quarrel {
    accuser: usize,
    accused: usize,
    is_over_lag: bool,
}

/// Whether the other members that are `kept` have a complete replica of every shard.
pub fn is_spare(map: &Map, kept: &[bool], index: usize) -> bool {
    map.shards_without(|member| kept[member.index()] && member.index() != index).next().is_none()
}

impl FailureDetector {
    /// What the members that are not suspected last said.
    fn conditions(&self) -> impl Iterator<Item = (usize, &Condition)> {
        self.members
            .iter()
            .enumerate()
            .filter(|(_, watched)| !watched.suspected)
            .filter_map(|(index, watched)| Some((index, watched.condition.as_ref()?)))
    }

    /// The same, but for what was said of an older map.
    fn current_conditions(&self) -> impl Iterator<Item = (usize, &Condition)> {
        self.conditions().filter(|(_, condition)| condition.sealed >= self.map.epoch)
    }

    fn quarrels(&self) -> impl Iterator<Item = Quarrel> {
        self.current_conditions().flat_map(move |(accuser, condition)| {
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

    /// How many members a coordinator is waiting for, if it is prompt itself and still answers.
    pub fn proposing(&self, coordinator: NodeId) -> Option<usize> {
        let watched = &self.members[self.map.index_of(coordinator)?.index()];
        watched.condition.as_ref().filter(|_| watched.is_prompt() && !watched.suspected)?.proposing
    }

    /// Whether a member keeps being late and admits it, while this node has no gaps of its own.
    pub fn is_slower(&self, id: NodeId) -> bool {
        let is_slow = |watched: &Watched| {
            !watched.is_prompt() && watched.keeps_being_late() && watched.admits_slowness()
        };
        !self.has_gaps() && self.members_that(is_slow).any(|member| member.id == id)
    }

    /// Whether a member that this node hears has no complaint of `id`.
    pub fn is_heard_by_another(&self, id: NodeId, me: NodeId) -> bool {
        let mut others = self.current_conditions().filter(|(_, condition)| condition.member.id != me);
        others.any(|(_, condition)| !condition.suspects.contains(&id))
    }

    /// Whether the only complaints are of lag.
    pub fn all_hear_all(&self) -> bool {
        !self.members.iter().any(Watched::is_gone) && self.quarrels().all(|quarrel| quarrel.is_over_lag)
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

    /// The members that `me` would keep, and how many others have a better choice, which leaves it out.
    /// Those may be unable to reach the configuration store, so nobody waits for them for ever.
    pub fn choice(&self, me: NodeId) -> (Result<Vec<Member>, String>, usize) {
        match (self.survivors(), self.survivors_around(self.map.index_of(me))) {
            // The accusers of a node that knows itself to be slow are right.
            (Ok(best), _) if self.has_gaps() => (Ok(best), 0),
            (Ok(best), Ok(own)) if (machines(&own), own.len()) > (machines(&best), best.len()) => {
                (Ok(own), 0)
            }
            (Ok(best), Ok(own)) if best.iter().all(|member| member.id != me) => (Ok(own), best.len()),
            (Err(_), Ok(own)) => (Ok(own), 0),
            (best, _) => (best, 0),
        }
    }

    /// With a `favourite`, whoever has a quarrel over silence with that member goes.
    fn survivors_around(&self, favourite: Option<MemberIndex>) -> Result<Vec<Member>, String> {
        let mut kept: Vec<bool> = self.members.iter().map(|watched| !watched.suspected).collect();
        let (over_lag, over_silence): (Vec<_>, Vec<_>) =
            self.quarrels().partition(|quarrel| quarrel.is_over_lag);
        for &Quarrel { accuser, accused, .. } in &over_silence {
            kept[accused] &= favourite.map(MemberIndex::index) != Some(accuser);
            kept[accuser] &= favourite.map(MemberIndex::index) != Some(accused);
        }
        while let Some(worst) = self.most_quarrelsome(&over_silence, &kept) {
            kept[worst] = false;
        }
        // A node speaks of lag only while enough others are prompt to it, so it is not itself to blame.
        for Quarrel { accuser, accused, .. } in over_lag {
            let goes = kept[accuser]
                && is_spare(&self.effective_map, &kept, accused)
                && !self.is_one_too_many(&kept, accused);
            kept[accused] &= !goes;
        }
        let is_kept = |member: &MemberIndex| kept[member.index()];
        let stranded: Vec<_> =
            self.effective_map.shards_without(|member| is_kept(&member)).map(|shard| shard.0).collect();
        if !stranded.is_empty() && Rule::R9.holds() {
            let missing = self.map.indexes().filter(|member| !is_kept(member));
            let missing: Vec<_> = missing.map(|member| self.map.members[member.index()].address).collect();
            let or_former = match self.map.lineage.nodes_left_with(stranded.iter().copied().map(ShardId)) {
                former if former.is_empty() => String::new(),
                former => format!(", or for the older copies on {former:?}"),
            };
            return Err(format!(
                "no complete replica of shards {stranded:?} can be reached, so the cluster waits for one of the nodes {missing:?}{or_former}"
            ));
        }
        Ok(self.map.indexes().filter(is_kept).map(|member| self.latest(member)).collect())
    }

    /// Each accuser leaves three machines, but several together may not. So once somebody is being dropped,
    /// a member that is prompt to this node is not dropped too, if updates would then have to wait.
    fn is_one_too_many(&self, kept: &[bool], index: usize) -> bool {
        let machines_without = |gone: Option<usize>| {
            let session = (0..kept.len()).filter(|&other| kept[other] && Some(other) != gone);
            machines(session.map(|other| &self.map.members[other]))
        };
        kept.contains(&false)
            && self.members[index].is_prompt()
            && !self.members[index].admits_slowness()
            && machines_without(None) == COPIES
            && machines_without(Some(index)) < COPIES
    }

    /// Which of the `kept` members should go next, if any two of them quarrel. One that is spare goes first.
    fn most_quarrelsome(&self, quarrels: &[Quarrel], kept: &[bool]) -> Option<usize> {
        let mut blame = vec![0; kept.len()];
        for quarrel in quarrels.iter().filter(|quarrel| kept[quarrel.accuser] && kept[quarrel.accused]) {
            // Where only one side complains, the other is the slow one.
            blame[quarrel.accuser] += 2;
            blame[quarrel.accused] += 3;
        }
        let quarrelling = (0..kept.len()).filter(|&index| blame[index] > 0);
        quarrelling.max_by_key(|&index| (is_spare(&self.effective_map, kept, index), blame[index]))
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
