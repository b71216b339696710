//! The data that the protocol is about: ids, tables, records, updates, and what the cuts add up to.

pub mod account;
pub mod activity;
pub mod departed;
pub mod errand;
pub mod ids;
pub mod ledger;
pub mod limits;
pub mod schema;
pub mod slot;
pub mod table;
pub mod update;
