//! `farline drain`: has a node hand its shards over while it serves, and waits until it has left, and etcd needs its machine no more.

use std::net::SocketAddr;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use farline::rpc::Rpc;
use farline::{Client, Error};
use farline_admin::Admin;
use farline_workers::println;

use crate::arguments::resolve;
use crate::cluster::ClusterArguments;
use crate::{checkpoint, exit, progress, sync};

const LOOK_INTERVAL: Duration = Duration::from_millis(100);
/// A move is planned within a second, if there is anywhere to move to.
const IDLE_LIMIT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// The node, as `farline status` shows it
    #[arg(value_name = "HOST:PORT", value_parser = resolve)]
    node: SocketAddr,
}

pub fn run(arguments: Arguments) -> Result<()> {
    exit::explain_any_signal("if the drain has begun it goes on, which `farline status` shows")?;
    let mut client = arguments.cluster.connect()?;
    let address = arguments.node;
    let before = client.status()?;
    client.drain(address)?;
    let bar = progress::bar("{pos}/{len} shards").with_message("draining");
    let (mut most_shards, mut last_busy) = (0, Instant::now());
    loop {
        let status = client.status().map_err(Error::into_partial)?;
        let Some(node) = status.nodes.iter().find(|node| node.address == address) else {
            bar.finish_and_clear();
            // While no node serves, the status is of the map in the store, which the client has yet to hear of.
            if u64::from(client.description().map.epoch.0) < status.epoch {
                client.tables().map_err(Error::into_partial)?;
            }
            // Until the others' disks have all that its own has, its machine must stay.
            if farline_admin::may_have_saved(&mut client) {
                sync::wait(&mut client, None).map_err(Error::into_partial)?;
            }
            println!("{address} has left the cluster, which has {} nodes", status.nodes.len());
            farline_admin::await_handover(arguments.cluster.required()?, address, || {
                println!("leave its machine running until it has handed over its member of etcd");
            })?;
            let lost = client.status().map_err(Error::into_partial)?.lost_records;
            if let Some((table, _)) =
                lost.iter().find(|&(table, count)| before.lost_records.get(table) < Some(count))
            {
                bail!(Error::Partial(format!("a salvage has given up records of table {table:?} meanwhile")));
            }
            let short = client.description().map.short_shards();
            if short > 0 {
                bail!(Error::Partial(format!(
                    "a node was lost meanwhile: {short} shards have fewer than three complete replicas"
                )));
            }
            return renew_checkpoint(&mut client);
        };
        // No map calls a drain off, so this one has joined since.
        if !node.draining {
            bail!(Error::Partial(format!("{address} has joined the cluster again, and is not draining")));
        }
        most_shards = most_shards.max(node.shards as u64);
        bar.set_length(most_shards);
        bar.set_position(most_shards - node.shards as u64);
        if status.rebuilding {
            last_busy = Instant::now();
        }
        if last_busy.elapsed() > IDLE_LIMIT {
            let held = match node.shards {
                0 => "holds no shards, but the cluster may still need its log or its metadata, and nothing"
                    .into(),
                shards => format!("still holds {shards} shards, and none"),
            };
            bail!(Error::Partial(format!(
                "{address} {held} is moving: the other nodes may be too few, may trail, or may have no room. \
                 Leave it running. It goes on draining once they can take over from it"
            )));
        }
        thread::sleep(LOOK_INTERVAL);
    }
}

fn renew_checkpoint(client: &mut Client) -> Result<()> {
    let started = Instant::now();
    let renewed = farline_admin::renew_checkpoint(client, progress::observer()).map_err(|error| {
        Error::Partial(format!(
            "keep its --data until you have taken a checkpoint, since none could be taken: {error}"
        ))
    })?;
    renewed.inspect(|it| checkpoint::print(it, started));
    Ok(())
}
