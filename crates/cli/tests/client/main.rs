//! The client library against real clusters.

mod bad_input;
mod callbacks;
#[path = "../common/mod.rs"]
mod common;
mod concurrency;
mod connecting;
mod fields;
mod hot_conditions;
mod long_reads;
mod pipelining;
mod snapshots;
mod tables;
mod transactions;
