//! Checkpoints, restores, verification and draining, on real clusters.

mod common;
#[path = "checkpoints/lab.rs"]
mod lab;
#[path = "checkpoints/replicas.rs"]
mod replicas;
#[path = "checkpoints/restoring.rs"]
mod restoring;
#[path = "checkpoints/saving.rs"]
mod saving;
