//! Who keeps the log that a shard's replicas may have yet to replay, and so which replicas count as complete.
//!
//! A replica that is behind is a copy only together with that log (C5). Nothing gives a stretch of log a new third
//! machine when one of its keepers is lost, so the replica then stops counting, and the shard is copied to another.
//! The map remembers the keepers, because those that trail say nothing when it is drawn.

use super::arrangement::{COPIES, Cause, Keepers, Map};
use super::survey::{Base, Survey};
use crate::model::ids::{CutNumber, MemberIndex, ShardId};

impl Survey<'_> {
    /// A shard's keepers in the `next` map, and the replicas that count as complete there. `positions` says where
    /// each member is in that map, and no shard needs its log up to `floor`.
    pub(super) fn account_for_log(
        &self,
        next: &Map,
        positions: &[Option<MemberIndex>],
        shard: ShardId,
        floor: CutNumber,
    ) -> (Vec<Keepers>, Vec<MemberIndex>) {
        let (old, began) = (self.map.placement(shard), self.map.began);
        let those_left = |keepers: &Keepers| -> Keepers {
            let members = keepers.iter().filter_map(|member| positions[member.index()]);
            members.filter(|&member| next.cause(member) != Some(Cause::Lost)).collect()
        };
        let mut keepers: Vec<_> = old.keepers.iter().filter(|_| floor < began).map(those_left).collect();
        let of_last_epoch = keepers.len();
        keepers.extend(old.is_logged().then(|| those_left(&old.holders)));

        // For a replica with every record, the keepers of each stretch that it needs and may not have itself.
        let needs = |member: MemberIndex| {
            // The log may be dropped before one that is being replaced has had it.
            let new = positions[member.index()]
                .filter(|&new| next.cause(new).is_none_or(|it| it == Cause::Late))?;
            let mut needs = match self.copy(member, shard) {
                Some(copy) if copy.base != Base::Complete => return None,
                Some(copy) if copy.applied >= self.last => Vec::new(),
                // The same goes for one that was being replaced until now, so only those count that say that they have its log.
                Some(copy) if copy.applied >= began && self.map.staying(shard).all(|it| it != member) => {
                    let has_log = |&holder: &MemberIndex| self.of_only(holder).has_log_for(member, copy);
                    vec![those_left(&old.holders.iter().copied().filter(has_log).collect())]
                }
                Some(copy) if copy.applied >= began => keepers[of_last_epoch..].to_vec(),
                _ => self.map.complete_replicas(shard).any(|it| it == member).then(|| keepers.clone())?,
            };
            needs.retain(|keepers| !keepers.contains(&new));
            Some((new, needs))
        };
        let replicas: Vec<_> = old.replicas().filter_map(needs).collect();
        let level = replicas.iter().filter(|(_, needs)| needs.is_empty()).map(|&(member, _)| member);
        // Each stretch must be on as many machines as the replicas are, or their number would promise too much.
        let least = next.machines_of(replicas.iter().map(|&(member, _)| member)).min(COPIES);
        let is_safe = |keepers: &Keepers| next.machines_of(level.clone().chain(keepers.to_vec())) >= least;
        let complete = replicas.iter().filter(|(_, needs)| needs.iter().all(is_safe));
        let complete = complete.map(|&(member, _)| member).collect();

        keepers.iter_mut().for_each(|keepers| keepers.sort_unstable());
        keepers.sort_unstable();
        keepers.dedup();
        (keepers, complete)
    }

    /// The survey in which no other member takes part.
    fn of_only(&self, member: MemberIndex) -> Self {
        let inventory = |it: MemberIndex| self.inventories[it.index()].filter(|_| it == member);
        Survey { inventories: self.map.indexes().map(inventory).collect(), ..*self }
    }
}
