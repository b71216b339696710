//! `farline checkpoint`: writes one committed state to the nodes' disks, while traffic goes on.

use std::time::Instant;

use anyhow::{Context, Result};
use bytesize::ByteSize;

use crate::cluster::ClusterArguments;
use crate::progress;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let mut client = arguments.cluster.connect()?;
    let started = Instant::now();
    let checkpoint = client.checkpoint(progress::observer()).context("the checkpoint is not confirmed")?;
    if arguments.json {
        println!("{}", serde_json::to_string(&checkpoint)?);
    } else {
        println!(
            "checkpoint {} is confirmed, with every shard synced on three machines: {} in {:.1} s",
            checkpoint.name,
            ByteSize(checkpoint.bytes),
            started.elapsed().as_secs_f64()
        );
    }
    Ok(())
}
