//! `farline group list`: each group's stage, and whom it is waiting for.

use std::time::Duration;

use anyhow::Result;
use farline_group::{Group, Progress, State};
use farline_workers::println;
use serde_json::json;

use crate::cluster::ClusterArguments;

const WATCH: Duration = Duration::from_secs(2);
/// The text names so many members. The JSON has all.
const AWAITED_MAX: usize = 4;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// Print JSON
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Watch the groups for two seconds, and list each with its stage and the members that the others waited for
    List,
}

pub fn run(Arguments { cluster, json, action: Action::List }: Arguments) -> Result<()> {
    let groups = Group::list(&mut cluster.connect()?, WATCH)?;
    if json {
        println!("{}", json!({ "groups": Vec::from_iter(groups.iter().map(to_json)) }));
    } else {
        groups.iter().for_each(|group| println!("{}", line(group)));
    }
    Ok(())
}

fn state(group: &Progress) -> &'static str {
    match group.state {
        State::Beginning => "beginning",
        State::Running => "running",
        State::Changing => "changing",
        State::Closed => "closed",
    }
}

fn to_json(group: &Progress) -> serde_json::Value {
    let awaited = group.awaited.iter().map(|(member, share)| json!({ "member": member, "share": share }));
    json!({
        "name": group.name,
        "state": state(group),
        "stage": group.stage,
        "members": group.members,
        "min_members": group.min_members,
        "awaited": Vec::from_iter(awaited),
    })
}

fn line(group: &Progress) -> String {
    let Progress { name, stage, members, min_members, awaited, .. } = group;
    let mut text = match group.state {
        State::Beginning => format!("{name}: beginning, with {members} of its first {min_members} members"),
        State::Closed => format!("{name}: closed at stage {stage}"),
        _ => format!("{name}: {} at stage {stage}, with {members} members", state(group)),
    };
    let share = |(member, share): &(u32, f64)| format!("member {member} ({:.0}% of the time)", 100.0 * share);
    if !awaited.is_empty() {
        text += &format!(
            "; waited for {}",
            Vec::from_iter(awaited.iter().take(AWAITED_MAX).map(share)).join(", ")
        );
    }
    if awaited.len() > AWAITED_MAX {
        text += &format!(" and {} more", awaited.len() - AWAITED_MAX);
    }
    text
}
