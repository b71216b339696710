//! Evidence that farline keeps its promises.
//!
//! [`history`] records what clients sent and got back, and checks that for strict serializability.
//! [`simulator`] makes such histories by running the shipped state machines through faults, on a
//! simulated fabric and clock. One seed replays a run exactly.

pub mod history;
pub mod simulator;
