//! `farline repair`: keeps the records when the configuration store has gone back, and the members cannot put it right.

use std::net::SocketAddr;

use anyhow::Result;
use farline_admin::{Repair, StoreState};
use farline_workers::println;

use crate::arguments::{Reporting, resolve};

#[derive(clap::Args)]
#[command(after_help = "Without --confirm-ended or --keep it only says how the configuration store stands.")]
pub struct Arguments {
    #[command(flatten)]
    reporting: Reporting,
    // It lets the map change again. It is off because no program can tell an ended node from one that is cut off and has
    // gone on. Give it when `status` asks for it, after seeing that they have ended (journal/store-goes-back.md).
    /// State that the members which do not answer have ended, so that the others' map is the last
    #[arg(long)]
    confirm_ended: bool,
    // It is unset because only an operator knows which records matter. Give it when `status` asks for it
    // (journal/store-goes-back.md).
    /// If two sets of nodes claim the store: give it to the set in which this node is active
    #[arg(long, value_name = "HOST:PORT", value_parser = resolve)]
    keep: Option<SocketAddr>,
}

impl Arguments {
    pub fn makes_a_change(&self) -> bool {
        self.confirm_ended || self.keep.is_some()
    }
}

pub fn run(Arguments { reporting, confirm_ended, keep }: Arguments) -> Result<()> {
    let cluster = reporting.cluster.required()?.to_string();
    let state = farline_admin::repair(&cluster, Repair { keep, confirm_ended })?;
    reporting.print(&state, |StoreState { members, store_trouble }| match store_trouble {
        Some(trouble) => println!("{trouble}"),
        None if members.is_empty() => {
            println!("the configuration store has no map, and no node has put one back")
        }
        None => println!("the configuration store names {members:?}, and no node disputes that"),
    })
}
