//! farline's protocol, as state machines with no sockets, threads or clock.
//!
//! Events go in, work comes out, and time is an argument, so a simulator runs the code that ships.
//! [`client::ClientEngine`] is the side of a worker, and [`node::Node`] the side of a machine that holds
//! records. Neither imports the other. Below both are [`wire`], [`map`], [`model`] and [`timing`], each
//! of which uses only those after it.

pub mod client;
mod comparison;
pub mod map;
pub mod model;
pub mod node;
pub mod redo;
mod thread_pool;
pub mod timing;
pub mod wire;

#[cfg(test)]
mod fingerprint;
mod index;

/// A moment on a clock that never goes back, counted from any origin.
pub type Time = std::time::Duration;

/// Hashing is seeded the same everywhere, so that a simulated run can be replayed.
type HashMap<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;
