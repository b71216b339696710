//! Asks the configuration store where the nodes are, on a thread of its own, so that a slow store holds nothing up.

use crate::route::machine_name;
use farline_config::{ClusterName, ConfigStore, Presence, host_name};
use farline_protocol::map::{COPIES, Configuration, Member};
use std::net::{SocketAddr, TcpStream};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::Duration;

const KNOCK_TIMEOUT: Duration = Duration::from_millis(200);

/// What the configuration store said.
pub(crate) enum Found {
    /// A map has opened, and these are its cluster's number, its members, and their name for this machine.
    Members { cluster: u64, addresses: Vec<SocketAddr>, machine: String },
    /// None has, and so many nodes wait for the first.
    Founders(usize),
    /// It holds something else than a map of this version, as this explains.
    Garbage(String),
    /// It could not be read, for this reason.
    Unreadable(String),
}

/// Its thread ends once it has been dropped.
pub(crate) struct Lookup {
    requests: SyncSender<()>,
    responses: Receiver<Found>,
}

impl Lookup {
    pub fn start(name: &ClusterName) -> std::io::Result<Lookup> {
        let ((requests, asked), (response, responses)) = (sync_channel(1), sync_channel(1));
        let name = name.clone();
        std::thread::Builder::new().name("lookup".into()).spawn(move || {
            let mut config_store = name.config_store();
            while response.send(find(&name, &mut config_store)).is_ok() && asked.recv().is_ok() {}
        })?;
        Ok(Lookup { requests, responses })
    }

    /// The response, if it comes within `wait`.
    pub fn on_response(&self, wait: Duration) -> Option<Found> {
        self.responses.recv_timeout(wait).ok()
    }

    /// Asks again, after a response.
    pub fn repeat(&self) {
        self.requests.send(()).expect("the thread runs as long as the lookup");
    }
}

fn find(name: &ClusterName, config_store: &mut ConfigStore) -> Found {
    match config_store.read().map(|held| held.map(|(_, bytes)| Configuration::from_stored(&bytes))) {
        Ok(Some(Ok(configuration))) => match configuration.map() {
            Some(map) => {
                name.remember_addresses(&configuration.addresses());
                let machine =
                    machine_name(&map.members, host_name(), |member| Presence::is_shown(member.id.0));
                Found::Members { cluster: map.cluster, addresses: configuration.addresses(), machine }
            }
            None => without_map(name, &configuration.founders),
        },
        Ok(None) => without_map(name, &[]),
        Ok(Some(Err(error))) => Found::Garbage(error.to_string()),
        Err(error) => Found::Unreadable(error.to_string()),
    }
}

/// A node enters itself in a store with no map as it starts. So one that listens without having done so is of a cluster
/// that the store has forgotten. If that still serves, one of any few of its members is likely to be there.
fn without_map(name: &ClusterName, founders: &[Member]) -> Found {
    let mut others = name.remembered_addresses();
    others.retain(|address| founders.iter().all(|founder| founder.address != *address));
    if others.iter().take(COPIES).any(|address| TcpStream::connect_timeout(address, KNOCK_TIMEOUT).is_ok()) {
        return Found::Unreadable("it has no map, and may have lost its data".into());
    }
    Found::Founders(founders.len())
}
