//! `farline stop`: refuses further changes, saves all, and only then ends the nodes.

use std::time::Instant;

use anyhow::{Context, Result};
use farline_admin::Stopped;
use farline_workers::println;

use crate::checkpoint::{self, Saving};
use crate::{exit, progress};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    saving: Saving,
    // It lets the records come back on other machines, or on fewer. It is off because it takes as long as any checkpoint,
    // where the redo logs take a second (journal/stopping-with-a-log.md). Give it before a move, or before the log is turned off.
    /// Take a checkpoint even if the redo logs have every update, in order to start again on other machines or without the log
    #[arg(long)]
    checkpoint: bool,
}

pub fn run(Arguments { saving: Saving { reporting, keep }, checkpoint }: Arguments) -> Result<()> {
    exit::explain_any_signal(
        "unless all had been saved and the nodes end, the cluster takes updates again in a few seconds",
    )?;
    let (cluster, started) = (reporting.cluster.required()?.to_string(), Instant::now());
    let next = if reporting.cluster.required()?.is_guarded() {
        "`farline start` on their machines brings the records back"
    } else {
        "start them again with the same --data, and run `farline restore`"
    };
    let stopped = farline_admin::stop_saving(&cluster, keep, checkpoint, progress::observer())
        .context("the stop has failed")?;
    reporting.print(&stopped, |Stopped { checkpoint, is_in_log, keeps_logs_too, ended, unreached, is_map_cleared }| {
        match checkpoint {
            Some(checkpoint) => {
                checkpoint::print(checkpoint, started);
                println!("stopped {ended} nodes; {next}");
            }
            None if *is_in_log => println!("stopped {ended} nodes, whose redo logs have every update; starting them again on the same disks brings the records back"),
            None => println!("stopped {ended} nodes, which had no tables to save"),
        }
        if *keeps_logs_too {
            println!("the redo logs stay too, so start every node with its log, and then do as `farline status` says");
        }
        if !unreached.is_empty() {
            println!("these members did not answer, so end them yourself if they still run: {unreached:?}");
        }
        if !is_map_cleared {
            println!("the configuration store still lists the old nodes, so the restore may ask for --confirm-ended");
        }
    })
}
