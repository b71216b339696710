//! `farline checkpoint`: writes one committed state to the nodes' disks, while traffic goes on.

use std::time::Instant;

use anyhow::{Context, Result};
use bytesize::ByteSize;
use farline_admin::{Admin, Checkpoint};
use farline_workers::println;

use crate::arguments::Reporting;
use crate::{exit, progress};

pub fn run(arguments: Reporting) -> Result<()> {
    exit::explain_any_signal("a restore may find this checkpoint or the one before")?;
    let mut client = arguments.cluster.connect()?;
    let started = Instant::now();
    let checkpoint = client.checkpoint(progress::observer()).context("the checkpoint is not confirmed")?;
    arguments.print(&checkpoint, |Checkpoint { name, bytes, copies, short_shards, absent }| {
        let cost = format!("{} in {:.1} s", ByteSize(*bytes), started.elapsed().as_secs_f64());
        if *short_shards == 0 {
            println!("checkpoint {name} is confirmed, with every shard synced on three machines: {cost}");
        } else {
            println!("checkpoint {name} is confirmed, but {short_shards} shards are on fewer than three machines: {cost}");
            println!("every shard is on at least {copies} that are not draining, and any earlier checkpoint with more copies has been kept");
        }
        if !absent.is_empty() {
            println!("these members took no part: {absent:?}");
        }
    })
}
