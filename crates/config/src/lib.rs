//! How a cluster is found: its name, its secret, and the configuration store that holds its map.
//!
//! The configuration store is a directory for a cluster on one machine, and a key in etcd for a real one. It holds
//! bytes, and knows nothing of what they mean.

mod addresses;
mod compression;
mod connection;
mod continuity;
mod directory;
mod error;
mod etcd;
mod gateway;
mod generation;
mod guarded;
mod health;
mod identity;
mod last_word;
mod ledger;
mod lines;
mod members;
mod name;
mod own_folder;
mod parity;
mod place;
mod presence;
mod roster;
mod scouting;
mod seal;
mod secret;
mod signpost;
mod tls;

pub use addresses::also_remember_in;
pub use compression::as_in_etcd;
pub use continuity::{Break, Continuity};
pub use error::Error;
pub use etcd::LARGE_VALUE_BYTES;
pub use gateway::prepare_for_forks;
pub use generation::Generation;
pub use guarded::Credentials;
pub use health::{EtcdHealth, SEATS, Voter, spare_machines};
pub use identity::{Mark, Past};
pub use last_word::LastWord;
pub use ledger::{Ledger, Seat, Service};
pub use name::ClusterName;
pub use own_folder::{is_planted, make_own_folder, require_own_folder};
pub use place::{PLACE_FILE, is_copy, record_place};
pub use presence::Presence;
pub use roster::{EtcdMember, EtcdRoster, Finding, Roll};
pub use secret::{SECRET_FILE_VARIABLE, write_private};
pub use signpost::{Signpost, Visit, Visitors};
pub use tls::TLS_VARIABLE;

/// How the name of a secret or a store begins until it is whole. Nobody else would choose it, so leftovers can be removed.
pub const DRAFT_PREFIX: &str = ".farline-draft-";

/// How much of a value [`ConfigStore::read_heading`] returns.
pub const HEADING_BYTES: usize = 96;

/// Names one value that the configuration store has held.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Version {
    /// It rises, not always by one. But a store that has been restored or emptied counts some again.
    pub count: u64,
    /// Tells apart the values that have had one count. A version without it stands for any of them.
    pub mark: Option<u64>,
}

/// One value that every process of a cluster can read and compare-and-swap. Its calls block.
#[derive(Debug)]
pub struct ConfigStore(Backend);

#[derive(Debug)]
enum Backend {
    Directory(directory::Directory),
    Etcd(Box<etcd::Etcd>),
}

impl ConfigStore {
    /// The current value, or `None` if it is empty. It reflects every swap that returned
    /// before this call began.
    pub fn read(&mut self) -> Result<Option<(Version, Vec<u8>)>, Error> {
        match &mut self.0 {
            Backend::Directory(directory) => directory.read(),
            Backend::Etcd(etcd) => etcd.read(),
        }
    }

    /// How the current value begins, which costs the same however large that is. An empty store gives no bytes.
    pub fn read_heading(&mut self) -> Result<Vec<u8>, Error> {
        if let Backend::Etcd(etcd) = &mut self.0
            && let Some(heading) = etcd.glance()?.and_then(|glance| glance.heading)
        {
            return Ok(heading);
        }
        Ok(self.read()?.into_iter().flat_map(|(_, value)| value).take(HEADING_BYTES).collect())
    }

    /// Whether it is in an etcd that `farline start` runs.
    pub fn is_guarded(&self) -> bool {
        matches!(&self.0, Backend::Etcd(etcd) if etcd.cluster.is_guarded())
    }

    /// Asks each member of etcd, if it is in one.
    pub fn health(&self) -> Option<EtcdHealth> {
        let Backend::Etcd(etcd) = &self.0 else { return None };
        let (cluster, mut roster) = (&etcd.cluster, EtcdRoster::of(&etcd.cluster));
        let health = roster.health();
        // All the members that this machine knows of may have been replaced.
        let has_moved = !health.has_quorum
            && cluster.is_guarded()
            && roster.search_beside(cluster.remembered_addresses());
        Some(if has_moved { EtcdRoster::of(cluster).health() } else { health })
    }

    /// For one of the many processes on which no failover waits. They spread over etcd's members, and the longer a request
    /// goes unanswered, the more seldom they ask another. One that is expressly not patient goes before the others of its process.
    pub fn set_patient(&mut self, is_patient: bool) {
        if let Backend::Etcd(etcd) = &mut self.0 {
            etcd.members.set_patient(is_patient);
        }
    }

    /// Stores `value` if the configuration store is still at `expected` (`None`: still empty), and returns the new
    /// version. `Ok(None)` means that another swap came first and this one changed nothing. After an error,
    /// the swap may or may not have happened.
    pub fn swap(&mut self, expected: Option<Version>, value: &[u8]) -> Result<Option<Version>, Error> {
        match &mut self.0 {
            Backend::Directory(directory) => directory.swap(expected, value),
            Backend::Etcd(etcd) => etcd.swap(expected, value),
        }
    }
}

/// This machine's name. A node goes by it unless told otherwise, and a client finds the node beside it by it.
pub fn host_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}
