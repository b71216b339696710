//! `farline reaper`, hidden: the process that removes a local cluster if its owner dies.

use std::path::PathBuf;

use anyhow::Result;

#[derive(clap::Args)]
pub struct Arguments {
    directory: PathBuf,
    /// Its checkpoints go with it
    #[arg(long)]
    temporary: bool,
}

pub fn run(arguments: Arguments) -> Result<()> {
    farline_admin::local::serve_as_reaper(&arguments.directory, arguments.temporary)
}
