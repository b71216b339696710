//! Leaves word of the node's latest map for the next process at its address, which must not vouch for an older one (C10).

use farline_config::ClusterName;
use farline_protocol::map::Map;
use farline_protocol::model::ids::Epoch;
use std::net::SocketAddr;
use std::sync::mpsc::{Sender, channel};

/// A thread writes it, since a failover must not wait for a home directory.
pub struct MapNote {
    /// What the earlier processes have left.
    pub found: Option<(u64, Epoch)>,
    maps: Sender<(u64, u32)>,
}

impl MapNote {
    pub fn start(cluster: ClusterName, address: SocketAddr) -> std::io::Result<MapNote> {
        let found = cluster.remembered_map_at(address).map(|(cluster, epoch)| (cluster, Epoch(epoch)));
        let (maps, waiting) = channel();
        std::thread::Builder::new().name("map-note".into()).spawn(move || {
            for map in &waiting {
                cluster.remember_map_at(address, waiting.try_iter().last().unwrap_or(map));
            }
        })?;
        Ok(MapNote { found, maps })
    }

    /// Members that go on without most others begin with a small map.
    pub fn follow(&self, map: &Map) {
        if map.makes_cuts() && !map.is_large() {
            self.maps.send((map.cluster, map.epoch.0)).expect("its thread runs as long as the node");
        }
    }
}
