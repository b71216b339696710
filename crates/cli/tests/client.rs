//! The client library against real clusters.

mod common;

mod client {
    mod bad_input;
    mod concurrency;
    mod fields;
    mod hot_conditions;
    mod pipelining;
    mod snapshots;
    mod tables;
    mod transactions;
}
