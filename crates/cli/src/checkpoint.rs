//! `farline checkpoint`: writes one committed state to the nodes' disks, while traffic goes on.

use std::time::Instant;

use anstream::println;
use anyhow::{Context, Result};
use bytesize::ByteSize;
use farline_admin::{Admin, Checkpoint};

use crate::arguments::Reporting;
use crate::progress;

pub fn run(arguments: Reporting) -> Result<()> {
    let mut client = arguments.cluster.connect()?;
    let started = Instant::now();
    let checkpoint = client.checkpoint(progress::observer()).context("the checkpoint is not confirmed")?;
    arguments.print(&checkpoint, |Checkpoint { name, bytes }| {
        let (size, seconds) = (ByteSize(*bytes), started.elapsed().as_secs_f64());
        println!(
            "checkpoint {name} is confirmed, with every shard synced on three machines: {size} in {seconds:.1} s"
        );
    })
}
