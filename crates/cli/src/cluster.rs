//! How a subcommand is told which cluster to use, and the temporary cluster that it gets otherwise.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use farline::{Client, Options};
use farline_admin::local::{LocalCluster, Plan};
use farline_config::ClusterName;
use farline_workers::{eprintln, interruption};

use crate::exit;

#[derive(clap::Args, Clone, Debug)]
pub struct ClusterArguments {
    /// The cluster: a directory, etcd://host:port,.../name, or what `farline start` has printed
    #[arg(long, value_name = "NAME", env = "FARLINE_CLUSTER", global = true)]
    cluster: Option<ClusterName>,
}

impl ClusterArguments {
    /// The cluster that was named, if any.
    pub fn named(&self) -> Option<&ClusterName> {
        self.cluster.as_ref()
    }

    /// The cluster that was named.
    pub fn required(&self) -> Result<&ClusterName> {
        self.cluster.as_ref().context("name a cluster with --cluster or FARLINE_CLUSTER")
    }

    /// A client of the cluster that was named.
    pub fn connect(&self) -> Result<Client> {
        self.connect_with(Options::default())
    }

    /// As [`connect`](Self::connect), but a signal ends the client's call instead of the process, which can
    /// then say whether its change has happened.
    pub fn connect_for_change(&self) -> Result<Client> {
        exit::pass_on_ctrl_c()?;
        self.connect_with(interruption::ending_calls(&interruption::by_any_signal()?))
    }

    pub fn connect_with(&self, options: Options) -> Result<Client> {
        Ok(Client::connect_with(&self.required()?.to_string(), options)?)
    }

    /// The directory that was named, for subcommands that act on this machine's processes.
    pub fn directory(&self) -> Result<&Path> {
        match self.required()? {
            ClusterName::Directory(path) => Ok(path),
            other => bail!("{other} is not a directory; its nodes are run one by one, with `farline node`"),
        }
    }

    /// The cluster that was named, or else a new one on this machine.
    pub fn open_or_temporary(&self) -> Result<ClusterInUse> {
        if let Some(name) = &self.cluster {
            return Ok(ClusterInUse { name: name.to_string(), _temporary: None });
        }
        let plan = Plan::default();
        eprintln!("no cluster is named, so starting a temporary one of {} nodes", plan.nodes);
        let temporary = LocalCluster::temporary(&this_program()?, plan)?;
        Ok(ClusterInUse { name: temporary.name().to_owned(), _temporary: Some(temporary) })
    }
}

/// A temporary cluster is removed when this is dropped, or when the process dies.
pub struct ClusterInUse {
    name: String,
    _temporary: Option<LocalCluster>,
}

impl ClusterInUse {
    /// What to give to `Client::connect`.
    pub fn name(&self) -> &str {
        &self.name
    }
}

/// The running `farline` program, which a local cluster runs as its nodes.
pub fn this_program() -> Result<PathBuf> {
    std::env::current_exe().context("cannot find the running program")
}
