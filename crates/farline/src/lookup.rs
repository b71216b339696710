//! Asks the configuration store where the nodes are, on a thread of its own, so that a slow store holds nothing up.
//! In a large cluster the node on this machine answers in its place.

use crate::route::machine_name;
use farline_config::{ClusterName, ConfigStore, Presence, Signpost, host_name};
use farline_protocol::map::{COPIES, Configuration, Member};
use farline_protocol::timing::SILENCE_LIMIT;
use farline_protocol::wire::directions::{Confirmation, Directions};
use farline_protocol::wire::message::decode;
use farline_protocol::wire::version::PROTOCOL;
use std::net::{SocketAddr, TcpStream};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::Duration;

const KNOCK_TIMEOUT: Duration = Duration::from_millis(200);
/// The node may have to finish one look at a slow store, and to take another.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(15);

/// Where the members of a cluster are.
#[derive(Clone)]
pub(crate) struct Nodes {
    pub addresses: Vec<SocketAddr>,
    /// Their name for this machine.
    pub machine: String,
    /// The one on this machine, if a node has given directions.
    pub own: Option<SocketAddr>,
}

impl Nodes {
    /// As they were last remembered.
    pub fn remembered(name: &ClusterName) -> Nodes {
        Nodes { addresses: name.remembered_addresses(), machine: host_name(), own: None }
    }

    fn remember(name: &ClusterName, members: &[Member]) -> Nodes {
        let addresses = Vec::from_iter(members.iter().map(|member| member.address));
        name.remember_addresses(&addresses);
        let machine = machine_name(members, host_name(), |member| Presence::is_shown(member.id.0));
        Nodes { addresses, machine, own: None }
    }
}

/// What the configuration store said.
pub(crate) enum Found {
    /// A map has opened, and these are its cluster's number and its members.
    Members(u64, Nodes),
    /// Nothing yet, but the node on this machine has named these. The store's word follows.
    Hearsay(Nodes),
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
            config_store.set_patient(true);
            let mut look = || {
                let found = ask_own_node(Signpost::of(&name, PROTOCOL), &name, &response)
                    .unwrap_or_else(|| find(&name, &mut config_store));
                if matches!(found, Found::Unreadable(_)) && name.remembered_addresses().is_empty() {
                    ask_own_node(Signpost::of_last_resort(&name, PROTOCOL), &name, &response);
                }
                found
            };
            while response.send(look()).is_ok() && asked.recv().is_ok() {}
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

/// `None` if no node answers, or if its map is not the store's.
fn ask_own_node(
    signpost: Option<Signpost>,
    name: &ClusterName,
    response: &SyncSender<Found>,
) -> Option<Found> {
    let mut visit = signpost.filter(|_| name.is_identified())?.visit().ok()?;
    let Directions { cluster, members } = decode(&visit.hear(SILENCE_LIMIT).ok()?).ok()?;
    let mut nodes = Nodes::remember(name, &members);
    nodes.own = members.iter().find(|member| member.machine == nodes.machine).map(|member| member.address);
    let _client_may_be_gone = response.send(Found::Hearsay(nodes.clone()));
    match decode::<Confirmation>(&visit.hear(CONFIRMATION_TIMEOUT).ok()?).ok()? {
        Ok(is_confirmed) => is_confirmed.then_some(Found::Members(cluster, nodes)),
        Err(reason) => Some(Found::Unreadable(reason)),
    }
}

fn find(name: &ClusterName, config_store: &mut ConfigStore) -> Found {
    match config_store.read().map(|held| held.map(|(_, bytes)| Configuration::from_stored(&bytes))) {
        Ok(Some(Ok(configuration))) => match configuration.map() {
            Some(map) => Found::Members(map.cluster, Nodes::remember(name, &map.members)),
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
