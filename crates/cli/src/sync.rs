//! `farline sync`: waits until the disks have every change so far, and says what it is waiting for.

use std::time::{Duration, Instant};

use anyhow::Result;
use farline::Client;
use farline_workers::{eprintln, println};

use crate::cluster::ClusterArguments;

/// A wait that is shorter than this needs no explaining, and none is explained more often.
const REMARK_INTERVAL: Duration = Duration::from_secs(3);
/// Stands for no limit.
const FOR_EVER: Duration = Duration::from_hours(24 * 366);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    // It has no gain to measure. It is unset because nothing is known to be saved until the wait ends. Give it in a script
    // that must not hang on a stuck disk (journal/stopping-with-a-log.md).
    /// Give up after so long, such as 30s [default: wait for as long as it takes]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    timeout: Option<Duration>,
}

pub fn run(Arguments { cluster, timeout }: Arguments) -> Result<()> {
    wait(&mut cluster.connect()?, timeout)?;
    println!("every change so far is on the disks of three machines");
    Ok(())
}

pub fn wait(client: &mut Client, timeout: Option<Duration>) -> farline::Result<()> {
    let (usual, mut last) = (client.timeout(), (Instant::now(), String::new()));
    client.set_timeout(timeout.unwrap_or(FOR_EVER));
    let synced = client.sync_observing(|reason| {
        if last.0.elapsed() >= REMARK_INTERVAL && last.1 != reason {
            eprintln!("waiting for the disks: {reason}");
            last = (Instant::now(), reason.into());
        }
    });
    client.set_timeout(usual);
    synced
}
