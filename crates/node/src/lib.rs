//! The process around an agent: it gives the protocol's node a clock, sockets, threads and a register.

pub mod local;

mod crew;
mod effort;
mod host;
mod keeper;
mod machine;
mod metrics;
mod predecessor;
mod registrar;
mod toucher;

pub use host::{Options, run};
