//! Who watches a crowd of members while its witnesses do not.
//!
//! A monitor opens a link to every member, and hundreds that began together would flood all the machines. So there the
//! nodes have *ranks*. The lowest begins first, as a *deputy*, and its probes keep all of higher rank from beginning.

use crate::map::Map;
use crate::model::ids::NodeId;
use crate::timing::SILENCE_LIMIT;
use std::collections::BTreeMap;
use std::time::Duration;

/// `None` for a witness, and where there is no crowd. Nodes fail with their machine, so each machine has one rank
/// before any has two. Among equals the active members come first. Nodes that are no members come last.
pub fn rank(map: &Map, node: NodeId) -> Option<u16> {
    let me = map.index_of(node);
    if map.crowd() == 0 || me.is_some_and(|me| map.witnesses().contains(&me)) {
        return None;
    }
    let mut others = Vec::from_iter(map.indexes().filter(|it| !map.witnesses().contains(it)));
    others.sort_by_key(|&it| !map.is_active(it));
    let mut counts = BTreeMap::<&str, usize>::new();
    let mut rounds = Vec::from_iter(others.into_iter().map(|it| {
        (*counts.entry(&map.members[it.index()].machine).and_modify(|earlier| *earlier += 1).or_default(), it)
    }));
    rounds.sort_by_key(|&(round, _)| round);
    let (place, count) = (rounds.iter().position(|&(_, it)| Some(it) == me), map.members.len());
    Some(place.unwrap_or(2 * count + node.index() % count) as u16)
}

/// For how long a node must have gone unprobed to become a monitor. Where no deputy is heard, their number doubles each second.
/// They begin one by one, so that the first has the time to keep the next from it.
pub fn patience(rank: Option<u16>) -> Duration {
    let steps = u32::from(rank.unwrap_or(0)) + 2;
    let whole = 1 << steps.ilog2();
    SILENCE_LIMIT * steps.ilog2() + SILENCE_LIMIT * (steps - whole) / whole
}
