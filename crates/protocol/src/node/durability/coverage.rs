//! P5: which cuts are covered, by what the members have said of their disks.

use crate::map::{COPIES, Map};
use crate::model::ids::{CutNumber, MemberIndex};
use crate::model::reach::CATALOG;
use crate::wire::disks::Synced;
use farline_verbs::rules::Rule;
use smallvec::SmallVec;
use std::cmp::Reverse;
use std::collections::BTreeMap;

#[derive(Clone, Copy, Debug)]
struct Chain<'a> {
    machine: &'a str,
    first: CutNumber,
    last: CutNumber,
}

/// The chains of each shard, and then those of the catalog. Each list begins with those that reach furthest.
#[derive(Debug)]
pub struct Coverage<'a>(Vec<SmallVec<[Chain<'a>; COPIES]>>);

fn is_covered(chains: &[Chain], cut: CutNumber) -> bool {
    let needed = if Rule::P5.holds() { COPIES } else { COPIES - 1 };
    let mut machines = SmallVec::<[&str; COPIES]>::new();
    chains.iter().filter(|chain| (chain.first..=chain.last).contains(&cut)).any(|chain| {
        if !machines.contains(&chain.machine) {
            machines.push(chain.machine);
        }
        machines.len() == needed
    })
}

impl<'a> Coverage<'a> {
    pub fn new<'b>(map: &'a Map, disks: impl Iterator<Item = (MemberIndex, &'b Synced)>) -> Coverage<'a> {
        let shard_count = map.shards.len();
        let mut lists = vec![SmallVec::<[Chain; COPIES]>::new(); shard_count + 1];
        // A member that has ended stays in the map for a while, beside the process that has its disk now.
        let mut machines = BTreeMap::new();
        for (member, synced) in disks {
            let machine = &*map.members[member.index()].machine;
            let machine = synced.disk.map_or(machine, |disk| *machines.entry(disk).or_insert(machine));
            for span in &synced.spans {
                // A peer has named them, so they may be anything.
                for &shard in span.shards.iter().filter(|&&it| it == CATALOG || it.index() < shard_count) {
                    let chain = Chain { machine, first: span.first, last: span.last };
                    lists[shard.index().min(shard_count)].push(chain);
                }
            }
        }
        lists.iter_mut().for_each(|chains| chains.sort_unstable_by_key(|chain| Reverse(chain.last)));
        Coverage(lists)
    }

    pub fn covers(&self, cut: CutNumber) -> bool {
        self.0.iter().all(|chains| is_covered(chains, cut))
    }

    /// The highest covered cut, up to `most`.
    pub fn highest(&self, most: CutNumber) -> Option<CutNumber> {
        let lower_for = |cut: CutNumber, chains: &SmallVec<[Chain; COPIES]>| {
            chains.iter().map(|chain| chain.last.min(cut)).find(|&cut| is_covered(chains, cut))
        };
        // Lowering it for one shard may take it below the first cut of another.
        let mut cut = most;
        loop {
            let lowered = self.0.iter().try_fold(cut, lower_for)?;
            if std::mem::replace(&mut cut, lowered) == lowered {
                return Some(cut);
            }
        }
    }

    /// The cut with which the newest chain begins. The others must come that far before it can count.
    pub fn latest_beginning(&self) -> CutNumber {
        self.0.iter().flatten().map(|chain| chain.first).max().unwrap_or_default()
    }

    /// How many shards reach `cut`, or any later one, on fewer than three machines.
    pub fn short_shards(&self, cut: CutNumber) -> usize {
        let shards = &self.0[..self.0.len() - 1];
        let has_enough =
            |chains: &[Chain]| chains.iter().any(|it| it.last >= cut && is_covered(chains, it.last));
        shards.iter().filter(|chains| !has_enough(chains)).count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::map::Member;
    use crate::model::ids::{Epoch, NodeId, ShardId};
    use crate::wire::disks::Span;
    use proptest::prelude::*;
    use std::collections::BTreeSet;

    const MEMBERS: u16 = 6;
    const CUTS: u64 = 8;
    /// The last is no shard of the map.
    const SHARDS: [ShardId; 4] = [ShardId(0), ShardId(1), CATALOG, ShardId(2)];

    /// The first two members share a machine.
    fn machine(member: u16) -> String {
        member.max(1).to_string()
    }

    fn span() -> impl Strategy<Value = Span> {
        (0..CUTS, 0..2 * CUTS, proptest::sample::subsequence(&SHARDS, 1..=SHARDS.len())).prop_map(
            |(first, length, shards)| Span {
                first: CutNumber(first),
                last: CutNumber(first + length),
                shards,
            },
        )
    }

    proptest! {
        #[test]
        fn the_highest_covered_cut_is_the_one_that_trying_them_all_finds(
            disks in proptest::collection::vec(proptest::collection::vec(span(), 0..4), MEMBERS as usize),
            most in 0..2 * CUTS,
        ) {
            let member = |it| Member { id: NodeId(u64::from(it)), machine: machine(it), ..crate::fingerprint::member() };
            let first = Map::first(1, Epoch(1), (0..MEMBERS).map(member).collect());
            let map = Map { members: (0..MEMBERS).map(member).collect(), shards: first.shards[..2].into(), ..first };
            let has = |member: &u16, shard, cut| {
                let mut spans = disks[usize::from(*member)].iter();
                spans.any(|it: &Span| it.shards.contains(shard) && (it.first..=it.last).contains(&cut))
            };
            let machines = |shard, cut| BTreeSet::from_iter((0..MEMBERS).filter(|it| has(it, shard, cut)).map(machine));
            let expected =
                (0..=most).map(CutNumber).rfind(|&cut| SHARDS[..3].iter().all(|it| machines(it, cut).len() >= 3));
            let synced = Vec::from_iter(disks.iter().map(|it| Synced { spans: it.clone(), ..Synced::default() }));
            let coverage = Coverage::new(&map, map.indexes().zip(&synced));
            prop_assert_eq!(coverage.highest(CutNumber(most)), expected);
        }
    }
}
