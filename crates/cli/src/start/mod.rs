//! `farline start`: makes this machine part of a cluster, with a node, and with a member of etcd if that needs one.
//!
//! This command settles the `plan`, and leaves a `supervisor` running. That keeps the node and the `etcd_member` going, as
//! `children`, and tells of the cluster's `arrival`, in which it also brings back the records of a clean stop. Its `keeper`
//! changes etcd's members, as `seats` decides.

mod address;
mod arrival;
pub mod children;
mod etcd_member;
mod keeper;
mod plan;
mod seats;
mod secret_input;
mod stop_watch;
pub mod supervisor;

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::net::IpAddr;
use std::path::PathBuf;
use std::process::{Command, ExitCode, Stdio};

use anyhow::{Context, Result, bail};
use farline_config::ClusterName;
use farline_workers::println;

use crate::cluster::this_program;
use crate::node;
use plan::Plan;

pub const EXAMPLE: &str = "\
Run `farline start --nodes COUNT` on the first machine. It prints the command for the others.
After `farline stop` or a power cut, run the same commands again. Options that are left out stay as they were.";

#[derive(clap::Args)]
pub struct Arguments {
    /// The cluster to join, as the first machine has printed it. If this machine lacks the secret, that is read from
    /// standard input
    #[arg(long, value_name = "CLUSTER", conflicts_with_all = ["name", "etcd"])]
    join: Option<ClusterName>,
    /// The name of the cluster, on the first machine [default: lab]
    #[arg(long, value_name = "NAME")]
    name: Option<String>,
    // It saves five processes, and keeps the map off the nodes' machines. It is unset because somebody must run and guard
    // that etcd. Give it where one is there already. It has no gain to measure (journal/starting.md).
    /// Use an etcd of your own, and run no member
    #[arg(long, value_name = "HOST:PORT,...")]
    etcd: Option<String>,
    /// The address at which the others reach this machine [default: that of its host name, or else of its default route]
    #[arg(long, value_name = "IP")]
    address: Option<IpAddr>,
    /// The node's port. etcd takes the next two [default: 7400]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..65534))]
    port: Option<u16>,
    /// This machine's own folder, for checkpoints, etcd's data and the logs. It is best on a local disk
    /// [default: ~/.local/share/farline/NAME/HOST]
    #[arg(long, value_name = "DIRECTORY")]
    data: Option<PathBuf>,
    // It is off because a person wants the terminal back. Give it under Slurm or a service manager, which must be able to
    // end the node. It has no gain to measure (journal/starting.md).
    /// Stay until the node has been stopped or drained. Ending this command ends the node
    #[arg(long)]
    foreground: bool,
    #[command(flatten, next_help_heading = "Options for the node")]
    node: node::Settings,
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let Some((plan, lock)) = Plan::settle(&arguments)? else { return Ok(ExitCode::SUCCESS) };
    let result = if arguments.foreground { supervisor::supervise(plan.clone()) } else { detach(&plan, lock) };
    if !result.as_ref().map_or_else(|error| error.is::<farline::Error>(), |&it| it == ExitCode::SUCCESS) {
        let _ = plan.forget_new_options();
    }
    result
}

/// The error is the library's if the supervisor goes on.
fn detach(plan: &Plan, lock: File) -> Result<ExitCode> {
    let mut supervisor = Command::new(this_program()?)
        .arg("supervisor")
        .arg(&plan.data)
        // The lock lasts for as long as this descriptor does.
        .stdin(lock)
        .stdout(Stdio::piped())
        .stderr(plan.open_log("start")?)
        .spawn()
        .context("cannot start the supervisor")?;
    for line in BufReader::new(supervisor.stdout.take().expect("it is piped")).lines() {
        match line?.as_str() {
            supervisor::ARRIVED => return Ok(ExitCode::SUCCESS),
            line if line.starts_with(supervisor::NOT_READY) => bail!(farline::Error::Partial(line.into())),
            line => println!("{line}"),
        }
    }
    supervisor.wait()?;
    bail!("{}", plan.last_words("start").trim_start_matches("farline: "))
}
