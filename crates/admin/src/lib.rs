//! Administration of a farline cluster: its status, checkpoints, recovery, and clusters on one machine.
//!
//! What needs a connection is a method of [`Admin`]. What is meant for a cluster that may not be serving is a
//! function that takes the cluster's name: [`status()`], [`stop()`], [`checkpoints`], [`restore()`], [`repair()`], [`shortfall`] and [`salvage()`].
//!
//! ```no_run
//! use farline_admin::Admin;
//!
//! let mut client = farline::Client::from_environment()?;
//! if client.status()?.short_shards == 0 {
//!     println!("saved {}", client.checkpoint(|_| {})?.name);
//! }
//! # Ok::<(), farline::Error>(())
//! ```

#[cfg(feature = "local")]
pub mod local;

mod admittance;
mod catalogue;
mod changes;
mod checkpoint;
mod checksum;
mod copies;
mod damaged;
#[cfg(feature = "local")]
mod disks;
mod drain;
mod etcd;
mod jobs;
mod logs;
mod recover;
mod remnants;
mod repair;
mod restore;
mod resume;
mod resumer;
mod safety;
mod salvage;
mod scan;
mod schedule;
mod status;
mod stop;
mod surveyed;
mod uncounted;
mod will;

pub use admittance::mismatch_of_tls;
pub use catalogue::{Catalogue, Listed, checkpoints};
pub use checkpoint::{Checkpoint, Difference, KEEP, Verification};
pub use checksum::verify_perhaps_old;
#[cfg(feature = "local")]
pub use disks::{DiskVerification, VerifiedDisk, verify_disks, verify_disks_alone};
pub use drain::renew_checkpoint;
pub use etcd::{active_nodes, await_handover, is_draining, nodes_known_here};
pub use farline_protocol::model::activity::{
    Activity, BusyRecord, ClientTotals, Eviction, TableTotals, Totals, Waits,
};
pub use farline_protocol::model::damaged::is_copy as is_damaged_copy;
pub use farline_protocol::model::durability::{Durability, TroubledDisk};
#[doc(hidden)]
pub use farline_protocol::timing::WILL_DELAY;
pub use jobs::Progress;
pub use logs::{may_have_saved, sync as sync_unless_stuck};
pub use recover::{
    Phase, Prospect, Recover, Recovered, await_comeback, is_without_logs, prefer_stops_checkpoint, prospect,
    recover,
};
pub use remnants::PerhapsOld;
pub use repair::{Repair, StoreState, repair};
pub use restore::table::{RestoreTable, restore_table};
pub use restore::{Restore, Restored, begin_empty, permit_first_cluster, restore};
pub use resume::{Awaited, Stage, awaited, stage};
pub use resumer::Resumer;
pub use safety::{CheckpointStatus, Outage};
pub use salvage::{
    Fate, Shortfall, StrandedShard, WAY_ON, salvage, salvage_into, shortfall, why_updates_wait,
};
pub use schedule::take_scheduled_checkpoint;
pub use status::{NodeStatus, Status, has_served, status};
pub use stop::{Parting, Stopped, carry_out_will, is_stopped, parting, stop, stop_saving, withdraw};

use farline::{Client, Result};
use std::net::SocketAddr;
use std::num::NonZeroUsize;

/// What an operator does with a [`Client`].
pub trait Admin {
    /// Asks the nodes how they are. It needs no cut, so it also answers while the cluster does not serve, and
    /// fails only if no node answers. A silent member delays it by two seconds, or by 0.3 s if it trails.
    fn status(&mut self) -> Result<Status>;

    /// Has the member at `address` hand its shards over to the others while it goes on serving. It leaves
    /// the map, and its process ends, when they have them. First it waits until they have fetched its
    /// copies of checkpoints, which has no deadline while they make progress. It is refused if they cannot.
    fn drain(&mut self, address: SocketAddr) -> Result<()>;

    /// Writes one committed state of all tables to the nodes' disks, while updates go on. The state has
    /// every update that was acknowledged before this call.
    ///
    /// It returns when the serving replicas have synced it, and goes on without members that trail or fail. See
    /// [`Checkpoint::copies`]: it removes only those earlier checkpoints that have no more copies than it has.
    /// It fails if no replica of some shard has saved it, an active member's disk is full, or replicas
    /// differ; the checkpoint before is then as good as it was. It has no deadline while the nodes make progress. One
    /// that has made none for 10 s is left out, if the others have every shard.
    ///
    /// It waits for a scheduled checkpoint that is under way, and no such one ever replaces it.
    /// It keeps the one before it too: see [`checkpoint_keeping`](Self::checkpoint_keeping).
    fn checkpoint(&mut self, observe: impl FnMut(Progress)) -> Result<Checkpoint> {
        self.checkpoint_keeping(KEEP, observe)
    }

    /// The same, but it keeps the latest `keep` checkpoints, counting itself. The others go once it is confirmed.
    fn checkpoint_keeping(&mut self, keep: NonZeroUsize, observe: impl FnMut(Progress))
    -> Result<Checkpoint>;

    /// Compares the records and stamps of the serving replicas at one committed state, while updates go
    /// on. It goes on without members that trail or fail, as long as each shard has a replica left.
    fn verify(&mut self, observe: impl FnMut(Progress)) -> Result<Verification>;
}

impl Admin for Client {
    fn status(&mut self) -> Result<Status> {
        status::survey(self)
    }

    fn drain(&mut self, address: SocketAddr) -> Result<()> {
        drain::drain(self, address)
    }

    fn checkpoint_keeping(
        &mut self,
        keep: NonZeroUsize,
        mut observe: impl FnMut(Progress),
    ) -> Result<Checkpoint> {
        schedule::holding(self, &mut observe, |client, observe| {
            checkpoint::checkpoint(client, checkpoint::Kind::AskedFor, keep, observe)
        })
    }

    fn verify(&mut self, mut observe: impl FnMut(Progress)) -> Result<Verification> {
        schedule::holding(self, &mut observe, scan::compare).map(|scanned| scanned.verification())
    }
}
