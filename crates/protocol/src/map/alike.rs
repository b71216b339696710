//! How the lists of an inventory are sent: the entries that differ only in their shards are given once.
//!
//! Every answer to a probe has them, so after two crashes they would be most of a machine's traffic (bug 401).

use super::{CopyReport, Stretch};
use crate::model::ids::ShardId;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// An entry is compared with so many of the latest kinds, so that a list takes linear time.
const KINDS_SEARCHED: usize = 32;

pub trait OfShard: Copy + PartialEq {
    fn shard(&mut self) -> &mut ShardId;
}

impl OfShard for CopyReport {
    fn shard(&mut self) -> &mut ShardId {
        &mut self.shard
    }
}

impl OfShard for Stretch {
    fn shard(&mut self) -> &mut ShardId {
        &mut self.shard
    }
}

/// Each kind, with its shards. The entries of one shard keep their order.
pub fn serialize<T: OfShard + Serialize, S: Serializer>(
    list: &[T],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let mut kinds: Vec<(T, Vec<ShardId>)> = Vec::new();
    for mut entry in list.iter().copied() {
        let shard = std::mem::take(entry.shard());
        let latest = kinds.iter_mut().rev().take(KINDS_SEARCHED);
        match latest.take_while(|(_, shards)| shards.last() != Some(&shard)).find(|(kind, _)| *kind == entry)
        {
            Some((_, shards)) => shards.push(shard),
            None => kinds.push((entry, vec![shard])),
        }
    }
    kinds.serialize(serializer)
}

pub fn deserialize<'a, T: OfShard + Deserialize<'a>, D: Deserializer<'a>>(
    deserializer: D,
) -> Result<Vec<T>, D::Error> {
    let mut list = Vec::new();
    for (mut entry, shards) in Vec::<(T, Vec<ShardId>)>::deserialize(deserializer)? {
        for shard in shards {
            *entry.shard() = shard;
            list.push(entry);
        }
    }
    list.sort_by_key(|&(mut entry)| *entry.shard());
    Ok(list)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::map::Inventory;
    use crate::model::ids::CutNumber;

    fn stretch(shard: u16, after: u64) -> Stretch {
        Stretch {
            shard: ShardId(shard),
            after: CutNumber(after),
            through: CutNumber::END,
            is_condensed: false,
        }
    }

    #[test]
    fn any_list_by_rising_shard_comes_back_as_it_was() {
        let mut random = fastrand::Rng::with_seed(0);
        for kinds in [1, 2, 5, 100] {
            let mut log = Vec::from_iter((0..500).map(|_| stretch(random.u16(..200), random.u64(..kinds))));
            log.sort_by_key(|it| it.shard);
            let inventory = Inventory { log, ..Inventory::default() };
            assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&inventory).unwrap()), Ok(inventory));
        }
    }

    #[test]
    fn shards_that_are_alike_take_a_byte_each() {
        let log = (0..128).map(|shard| stretch(shard, 1000 + u64::from(shard % 3))).collect();
        assert!(postcard::to_stdvec(&Inventory { log, ..Inventory::default() }).unwrap().len() < 128 + 64);
    }
}
