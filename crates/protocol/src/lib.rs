//! farline's protocol, as state machines with no sockets, threads or clock.
//!
//! Events go in, work comes out, and time is an argument, so a simulator runs the code that ships.
//! [`client::Session`] is the side of a worker, and [`node::Node`] the side of a machine that holds
//! records. The other modules are what both must agree on.

pub mod activity;
pub mod client;
pub mod departed;
pub mod errand;
pub mod ids;
pub mod layout;
pub mod ledger;
pub mod map;
pub mod message;
pub mod node;
pub mod parcel;
pub mod pauses;
pub mod rescue;
pub mod schema;
pub mod slot;
pub mod table;
pub mod update;
pub mod version;

mod checks;
mod fanout;
mod inbox;
mod index;
mod tags;

/// A moment on a clock that never goes back, counted from any origin.
pub type Time = std::time::Duration;

/// Hashing is seeded the same everywhere, so that a simulated run can be replayed.
type HashMap<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;
