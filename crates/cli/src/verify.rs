//! `farline verify`: compares all replicas at one committed state, and fails if any differ.

use anyhow::{Result, ensure};
use farline::Verification;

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
    let verification = client.verify(progress::observer())?;
    let Verification { cut, tables, shards, short_shards, differences } = &verification;
    if arguments.json {
        println!("{}", serde_json::to_string(&verification)?);
    } else {
        differences.iter().for_each(|difference| println!("{difference}"));
        if differences.is_empty() {
            println!("all whole replicas are the same after cut {cut}: {tables} tables in {shards} shards");
        }
        if *short_shards > 0 {
            println!("{short_shards} shards had fewer than three whole replicas to compare");
        }
    }
    ensure!(
        differences.is_empty(),
        "replicas differ in {} places; a node that is restarted gets its shards afresh from the others",
        differences.len()
    );
    Ok(())
}
