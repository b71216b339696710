//! The lock words, as the replicas have them: a batch frees only its writer's own, which are most of each lock, and none
//! stays held for good.

use super::cuts::Made;
use crate::Violation;
use crate::host::Host;
use crate::world::World;
use farline_protocol::map::Map;
use farline_protocol::model::ids::{Incarnation, MemberIndex};
use farline_protocol::model::slot::{LOCK_OFFSET, Lock};
use farline_protocol::model::table::Place;

impl World {
    fn host_at(&self, map: &Map, member: MemberIndex) -> Option<&Host> {
        let host = self.hosts.get(&self.process_of(&map.members[member.index()])?)?;
        Some(host).filter(|host| host.node.epoch() == Some(map.epoch))
    }

    fn lock_word(&self, host: &Host, place: Place) -> Option<Lock> {
        let region = self.table_region(host.id, place.table()).filter(|it| place.offset() < it.bytes())?;
        Some(Lock(region.load(place.offset() + LOCK_OFFSET)))
    }

    /// For a cut that has just been made, and that nobody has begun to apply. Each word that one of its batches names is that
    /// writer's, and they are most of the record's. So nobody else has had that lock since the writer took its copy.
    /// A replica that has crashed, or whose post has yet to come, is given the benefit of the doubt.
    pub(super) fn audit_exclusion(&self, map: &Map, made: &Made) -> Result<(), Violation> {
        let tables = &self.workload.tables;
        for &batch @ (_, writer, _) in &made.batches {
            let post_at =
                |member| self.host_at(map, member).and_then(|it| Some((it, it.node.post(batch)?.freed())));
            let posts = Vec::from_iter(map.indexes().map(post_at));
            let is_in = |freed: &[_], place: Place| freed.contains(&(place.table(), place.offset()));
            let places = tables.records().map(|record| tables.place(record));
            for place in places.filter(|&place| posts.iter().flatten().any(|(_, freed)| is_in(freed, place)))
            {
                for (host, _) in posts.iter().flatten().filter(|(_, freed)| is_in(freed, place)) {
                    if let Some(word) = self.lock_word(host, place).filter(|word| word.holder() != writer) {
                        return Err(format!(
                            "{batch:?} names a word that it has not won: {word:x?} on {:?}",
                            host.id
                        ));
                    }
                }
                let lockers = map.lockers(place.shard());
                let unnamed =
                    lockers.iter().flat_map(|it| &posts[it.index()]).filter(|it| !is_in(&it.1, place));
                // The combiner also frees single words, which no update has used.
                if 2 * unnamed.count() >= lockers.len() && !writer.is_combiner() {
                    return Err(format!("{batch:?} has won too few words of {place:?}"));
                }
            }
        }
        Ok(())
    }

    /// In a settled cluster that has long had no update under way, a word is free or stale.
    pub fn audit_words(&self) -> Result<(), Violation> {
        let map = self.config_store.holds.map().expect("the cluster is settled");
        let metadata = self.host_at(map, map.sequencer()).and_then(|it| it.node.metadata());
        let stands = |holder| {
            holder == Incarnation::combiner(map.epoch)
                || metadata.is_some_and(|it| it.writer_id_of(holder).is_some())
        };
        for place in self.surviving_records().into_iter().map(|record| self.workload.tables.place(record)) {
            for host in map.placement(place.shard()).serving().iter().filter_map(|&it| self.host_at(map, it))
            {
                if let Some(word) = self.lock_word(host, place).filter(|word| stands(word.holder())) {
                    return Err(format!("a word of {place:?} stays held on {:?}: {word:x?}", host.id));
                }
            }
        }
        Ok(())
    }
}
