//! The data that the protocol is about: ids, tables, records, updates, and what the cuts add up to.

pub mod activity;
pub mod bounded;
pub mod damaged;
pub mod departed;
pub mod durability;
mod float;
pub mod form;
pub mod forms;
pub mod history;
pub mod ids;
pub mod job;
pub mod limits;
pub mod lines;
pub mod listing;
pub mod metadata;
pub mod orders;
pub mod reach;
pub mod receipt;
pub mod rescued;
pub mod schema;
pub mod session_outcome;
pub mod slot;
pub mod stages;
pub mod stop;
pub mod table;
pub mod tally;
pub mod update;
