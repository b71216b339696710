//! `farline discard`: drops the tables of a run of `louvain` or `leiden` that has not finished.

use anyhow::{Result, ensure};
use farline_graph::Run;
use farline_workers::println;

use crate::cluster::ClusterArguments;

#[derive(clap::Args)]
pub struct Arguments {
    /// The run's name, as `farline status` lists it
    run: String,
    #[command(flatten)]
    cluster: ClusterArguments,
}

pub fn run(Arguments { run: name, cluster }: Arguments) -> Result<()> {
    let client = &mut cluster.connect_for_change()?;
    let copies = Run::damaged_copies(client, &name)?;
    match Run::open(client, &name) {
        Err(farline::Error::NoSuchTable(_)) => {
            ensure!(!copies.is_empty(), "there is no run {name}; `farline status` lists those there are");
        }
        run => run?.discard(client).map_err(farline::Error::into_partial)?,
    }
    copies.iter().try_for_each(|it| client.drop_table(it)).map_err(farline::Error::into_partial)?;
    println!("the run {name} is discarded");
    Ok(())
}
