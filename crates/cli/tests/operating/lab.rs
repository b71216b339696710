//! A real cluster, and the command pointed at it.

use std::process::Command;

use farline_admin::local::{LocalCluster, Plan};

use crate::common::{Sandbox, cluster_with, succeed};

pub struct Lab {
    pub cluster: LocalCluster,
    pub sandbox: Sandbox,
}

impl Lab {
    pub fn new() -> Lab {
        Lab { cluster: cluster_with(Plan { nodes: 3, ..Plan::default() }), sandbox: Sandbox::new() }
    }

    pub fn command(&self, arguments: &str) -> Command {
        let mut command = self.sandbox.farline(arguments);
        command.env("FARLINE_CLUSTER", self.cluster.name());
        command
    }

    #[track_caller]
    pub fn run(&self, arguments: &str) -> String {
        succeed(&mut self.command(arguments))
    }
}
