//! Checkpoints, restores, verification and draining, on real clusters.

#[path = "../common/mod.rs"]
mod common;
mod lab;
mod replicas;
mod restoring;
mod saving;
mod trailing;
mod uncounted;
