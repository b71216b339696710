//! Running a cluster day to day: the commands, the figures, and the documents' examples.

mod architecture;
#[path = "../common/mod.rs"]
mod common;
mod documents;
mod endings;
mod files;
mod first_program;
mod guide;
mod lab;
mod lost_packets;
mod metrics;
mod parts_of_files;
mod placing;
mod records;
mod rewritten;
mod stalls;
mod status;
mod top;
mod trailing;
mod units;
mod values;
mod writers;
