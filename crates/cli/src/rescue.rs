//! `farline rescue`: saves what the nodes that were left out hold, when the last two machines have gone.

use anstream::println;
use anyhow::{Context, Result};
use bytesize::ByteSize;
use farline::{Checkpoint, Client};

use crate::arguments::Reporting;
use crate::progress;

pub fn run(arguments: Reporting) -> Result<()> {
    let cluster = arguments.cluster.required()?.to_string();
    let checkpoint = Client::rescue(&cluster, progress::observer()).context("no checkpoint is confirmed")?;
    arguments.print(&checkpoint, |Checkpoint { name, bytes }| {
        println!(
            "checkpoint {name} has every acknowledged update, perhaps on only one disk: {}",
            ByteSize(*bytes)
        );
        println!(
            "Start nodes in place of the lost ones, and run\n  farline restore --force --checkpoint {name}"
        );
    })
}
