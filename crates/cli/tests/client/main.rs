//! The client library against real clusters.

mod away;
mod bad_input;
mod callbacks;
mod columns;
#[path = "../common/mod.rs"]
mod common;
mod concurrency;
mod connecting;
mod counters;
mod deadlines;
mod fields;
mod hot_conditions;
mod long_reads;
mod own_process;
mod pipelining;
mod reserving;
mod short_stops;
mod snapshots;
mod some_fields;
mod tables;
mod transactions;
mod turns;
mod undecided_loads;
