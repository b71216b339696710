//! A new map as it differs from the last, for the members that have been sealed under that.
//!
//! A change of map moves a few shards among thousands, and ends an epoch with cuts that those members hold already.

use super::arrangement::{COPIES, Map, Member, Placement, Standing};
use super::configuration::{Ending, Opened};
use super::lineage::digest;
use crate::model::ids::{CutNumber, Epoch, MemberIndex, ShardId};
use crate::model::metadata::Cut;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// What makes one [`Opened`] of the one before it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Difference {
    /// The epoch of the new map.
    pub epoch: Epoch,
    members: Vec<Members>,
    /// The shards that only have another primary, which may be half of all. For each, how many shards lie between it and the
    /// one before, times [`COPIES`], plus the rank that its primary had.
    primaries: Vec<u16>,
    /// The others that have changed in more than their members' positions.
    shards: Vec<(ShardId, Placement)>,
    /// The rest of the map, encoded.
    rest: Vec<u8>,
    /// How the last epoch ended, without its last cut.
    ending: Ending,
    last: Option<CutNumber>,
    /// Of the result.
    digest: u64,
}

/// The next of the new map's members.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Members {
    /// So many, from this position in the old map, of which nothing has changed.
    Unchanged(MemberIndex, u16),
    /// Any other.
    One(Member, Standing),
}

/// The shards of `old`, with each member at the position that it has among `members`.
fn renumbered(old: &Map, members: &[Member]) -> Vec<Placement> {
    let positions: BTreeMap<_, _> =
        members.iter().map(|it| it.id).zip((0..=u16::MAX).map(MemberIndex)).collect();
    let moved =
        Vec::from_iter(old.members.iter().map(|it| positions.get(&it.id).copied().unwrap_or_default()));
    let mut shards = old.shards.clone();
    for Placement { holders, followers, leaving, keepers, .. } in &mut shards {
        let followers = followers.iter_mut().map(|follower| &mut follower.member);
        let named = holders.iter_mut().chain(followers).chain(leaving).chain(keepers.iter_mut().flatten());
        named.for_each(|member| *member = moved[member.index()]);
    }
    shards
}

fn with_primary(mut placement: Placement, rank: usize) -> Option<Placement> {
    (rank < placement.since.len()).then(|| {
        placement.holders.swap(0, rank);
        placement.since.swap(0, rank);
        placement
    })
}

impl Difference {
    /// `None` unless `new` has followed `old` directly.
    pub(crate) fn between(old: &Map, new: &Opened) -> Option<Difference> {
        let (map, ending) = (&*new.map, new.endings.last().filter(|it| it.epoch == old.epoch)?);
        let positions: BTreeMap<_, _> = old.members.iter().map(|it| it.id).zip(old.indexes()).collect();
        let mut members = Vec::new();
        for (member, &standing) in map.members.iter().zip(&map.standings) {
            let is_same = |at: &&MemberIndex| {
                (&old.members[at.index()], old.standings[at.index()]) == (member, standing)
            };
            match (positions.get(&member.id).filter(is_same), members.last_mut()) {
                (Some(at), Some(Members::Unchanged(first, count))) if first.0 + *count == at.0 => *count += 1,
                (Some(&at), _) => members.push(Members::Unchanged(at, 1)),
                (None, _) => members.push(Members::One(member.clone(), standing)),
            }
        }
        let (mut primaries, mut shards, mut passed) = (Vec::new(), Vec::new(), 0);
        for (shard, was) in map.shard_ids().zip(renumbered(old, &map.members)) {
            let placement = map.placement(shard);
            let rank = was.holders.iter().position(|&holder| holder == placement.holders[0]).unwrap_or(0);
            if with_primary(was, rank).as_ref() != Some(placement) {
                shards.push((shard, placement.clone()));
            } else if rank > 0 {
                primaries.push(((shard.index() - passed) * COPIES + rank) as u16);
                passed = shard.index() + 1;
            }
        }
        let rest = Map { members: Vec::new(), standings: Vec::new(), shards: Vec::new(), ..map.clone() };
        Some(Difference {
            epoch: map.epoch,
            members,
            primaries,
            shards,
            rest: postcard::to_stdvec(&rest).ok()?,
            ending: Ending { last: None, ..ending.clone() },
            last: ending.last.as_ref().map(|cut| cut.number),
            digest: digest(new),
        })
    }

    /// What has followed `base`, if that and the cut that is `held` are what this was made from.
    pub(crate) fn applied_to(self, base: &Opened, held: Option<&Cut>) -> Option<Opened> {
        let (old, mut map) =
            (&base.map, Map::deserialize(&mut postcard::Deserializer::from_bytes(&self.rest)).ok()?);
        for members in self.members {
            match members {
                Members::Unchanged(first, count) => {
                    let range = first.index()..first.index() + usize::from(count);
                    map.members.extend_from_slice(old.members.get(range.clone())?);
                    map.standings.extend_from_slice(&old.standings[range]);
                }
                Members::One(member, standing) => {
                    map.members.push(member);
                    map.standings.push(standing);
                }
            }
        }
        map.shards = renumbered(old, &map.members);
        let mut shards = map.shards.iter_mut();
        for code in self.primaries.into_iter().map(usize::from) {
            let placement = shards.nth(code / COPIES)?;
            *placement = with_primary(std::mem::take(placement), code % COPIES)?;
        }
        for (shard, placement) in self.shards {
            *map.shards.get_mut(shard.index())? = placement;
        }
        let mut ending = self.ending;
        if let Some(cut) = held.filter(|cut| self.last == Some(cut.number)) {
            let events = if ending.is_abridged { Vec::new() } else { cut.events.clone() };
            ending.last = Some(Cut { events, ..cut.clone() });
        }
        // A map is checked as it is decoded.
        let opened = base.followed_by(postcard::from_bytes(&postcard::to_stdvec(&map).ok()?).ok()?, ending);
        (digest(&opened) == self.digest).then_some(opened)
    }
}
