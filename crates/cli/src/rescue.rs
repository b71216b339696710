//! `farline rescue`: saves every update as a checkpoint, when a cluster that took no updates has lost a shard.

use anstream::println;
use anyhow::{Context, Result};
use bytesize::ByteSize;
use farline_admin::Checkpoint;

use crate::arguments::Reporting;
use crate::progress;

pub fn run(arguments: Reporting) -> Result<()> {
    let cluster = arguments.cluster.required()?.to_string();
    let checkpoint =
        farline_admin::rescue(&cluster, progress::observer()).context("no checkpoint is confirmed")?;
    arguments.print(&checkpoint, |Checkpoint { name, bytes }| {
        println!(
            "checkpoint {name} has every acknowledged update, with each shard on one disk: {}",
            ByteSize(*bytes)
        );
        println!(
            "Start nodes in place of the lost ones, and run\n  farline restore --force --checkpoint {name}"
        );
    })
}
