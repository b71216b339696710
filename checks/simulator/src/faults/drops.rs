//! Who has a role now. This is all that the faults know of a map.

use crate::host::Host;
use crate::stage::ProcessId;
use crate::world::World;
use farline_protocol::Time;
use farline_protocol::map::COPIES;

impl World {
    /// By the last map that opened. It may be dead.
    pub(super) fn sequencer(&self) -> Option<ProcessId> {
        let map = self.config_store.holds.map()?;
        self.process_of(&map.members[map.sequencer().index()])
    }

    /// The live node that has done something last.
    pub(super) fn last_to(&self, moment: fn(&Host) -> Option<Time>) -> Option<ProcessId> {
        self.hosts.values().filter_map(|host| Some((moment(host)?, host.id))).max().map(|(_, id)| id)
    }

    /// One that runs, since those that lag have stored less.
    pub(super) fn witness(&self) -> Option<ProcessId> {
        let map = self.config_store.holds.map()?;
        let others = map.witnesses().iter().filter(|&&it| it != map.sequencer());
        others
            .filter_map(|it| self.process_of(&map.members[it.index()]))
            .find(|&id| self.stage[id].thread_runs())
    }

    /// Those that are alive, with the spares last.
    pub(super) fn holders_of_update(&self) -> Vec<ProcessId> {
        let Some((map, shard)) = self.config_store.holds.map().zip(self.watch.last_changed) else {
            return Vec::new();
        };
        let holders =
            map.placement(shard).holders.iter().filter_map(|it| self.process_of(&map.members[it.index()]));
        holders.filter(|id| self.hosts.contains_key(id)).collect()
    }

    /// To crash it, while a live node trails, is to leave that node and the log as all that there is of a shard.
    pub(super) fn last_holder(&self) -> Option<ProcessId> {
        let map = self.config_store.holds.map()?;
        let alive = |shard| -> Vec<_> {
            let members = map.placement(shard).serving().iter().map(|member| &map.members[member.index()]);
            members
                .filter_map(|member| self.process_of(member))
                .filter(|id| self.hosts.contains_key(id))
                .collect()
        };
        let short = map.shard_ids().filter(|&shard| map.placement(shard).serving().len() < COPIES);
        short.map(alive).filter(|holders| !holders.is_empty()).min_by_key(Vec::len)?.first().copied()
    }
}
