//! `farline recover`: brings the cluster back from its redo logs, when it may not do that by itself.

use std::net::SocketAddr;

use anyhow::Result;
use farline_admin::{Phase, Prospect, Recover, Recovered};
use farline_workers::println;

use crate::arguments::{Reporting, resolve};
use crate::safety::quoted;

#[derive(clap::Args)]
#[command(
    after_help = "The nodes that still run give up what they have in memory. `farline status` says what that loses."
)]
pub struct Arguments {
    #[command(flatten)]
    reporting: Reporting,
    // These four let a recovery go ahead that the disks cannot prove to be safe. They are unset because only an operator
    // knows that a disk is gone for good. Give them when `status` asks for them (journal/coming-back.md).
    /// State that these nodes have ended, and give their disks up. Without any two, nothing is lost that `sync` has confirmed
    #[arg(long, value_name = "HOST:PORT", value_parser = resolve, value_delimiter = ',')]
    without: Vec<SocketAddr>,
    /// Go back to the last whole state on the disks, even if that is older than one which was durable, or than a checkpoint
    #[arg(long)]
    force: bool,
    /// As --force, but if the disks lack the last durable state of some shards, keep it for the rest. Those shards' records are lost, as in a salvage
    #[arg(long, conflicts_with = "empty")]
    partial: bool,
    /// Keep no tables
    #[arg(long)]
    empty: bool,
}

pub fn run(Arguments { reporting, without, force, partial, empty }: Arguments) -> Result<()> {
    let (cluster, mut last) = (reporting.cluster.required()?.to_string(), String::new());
    let progress = |reason: &str| {
        if is_news(&std::mem::replace(&mut last, reason.into()), reason) {
            eprintln!("{reason}");
        }
    };
    let recovered = farline_admin::recover(
        &cluster,
        Recover { without, is_forced: force, is_partial: partial, is_empty: empty },
        progress,
    )?;
    reporting.print(&recovered, |Recovered { nodes, tables, lost }| {
        println!("{nodes} nodes are serving, with {tables} tables");
        lost.iter().for_each(|lost| println!("the recovery has lost {lost}"));
    })
}

/// A reason that has only lost some words is none. A step would otherwise list its nodes again whenever one has finished.
fn is_news(last: &str, reason: &str) -> bool {
    let mut earlier = last.split([' ', ',']);
    !reason.split([' ', ',']).all(|word| earlier.any(|it| it == word))
}

/// How a recovery stands, with any command that would take it further in the last line.
pub fn explain(prospect: &Prospect, cluster: &str) -> String {
    let Prospect { phase, reason, missing, recovery_loses, salvage_loses, options, later_checkpoint, .. } =
        prospect;
    if *phase != Phase::Waiting {
        return format!(
            "the cluster cannot go on from its nodes' memory, and turns to their disks: {reason}"
        );
    }
    let cluster = quoted(cluster);
    let mut lines = vec![format!("the cluster does not come back from its disks by itself, since {reason}")];
    if !missing.is_empty() {
        lines.push(format!("start the nodes of {missing:?} with their disks, or bring them back if they are only paused or cut off"));
    }
    if let Some(loses) = salvage_loses {
        lines.push(format!(
            "`farline salvage --cluster {cluster}` would keep the latest updates, and lose {loses}"
        ));
    }
    let restore = |options: &str| format!("farline restore --cluster {cluster} {options}");
    let source = later_checkpoint.as_ref().map_or("--empty".into(), |name| format!("--checkpoint {name}"));
    let confirming = if missing.is_empty() { "" } else { " --confirm-ended" };
    let forced = restore(&format!("--force {source}{confirming}"));
    let recover = format!(
        "farline recover --cluster {cluster}{}",
        String::from_iter(options.iter().map(|it| format!(" {it}")))
    );
    // A command stands on a line of its own only if it is safe to run as things are.
    lines.extend(match (recovery_loses, later_checkpoint) {
        _ if prospect.is_vacant && !prospect.is_last_resort => Some(format!(
            "the store may have lost its data, so start any other nodes of the cluster, with their disks; if it has no \
             others, or is new, `{}` founds it",
            restore(&source)
        )),
        (Some(loses), None) if prospect.may_be_outdated && missing.is_empty() => Some(format!(
            "start the nodes with the --data and --redo that they had last; only if these logs have the records that you want, \
             `{recover}` goes on, and loses {loses}"
        )),
        _ if prospect.is_last_resort && (recovery_loses.is_some() || prospect.is_vacant) => {
            let is_partial = options.iter().any(|it| it == "--partial");
            let recovering = recovery_loses.as_ref().filter(|_| later_checkpoint.is_none() || is_partial);
            let recovering = recovering.map(|loses| format!("`{recover}` goes on, and loses {loses}"));
            let restoring = (recovering.is_none() || later_checkpoint.is_some()).then(|| format!("`{forced}` gives them up"));
            let way = Vec::from_iter(recovering.into_iter().chain(restoring)).join("; or ");
            Some(format!("the redo logs may be whole, so bring them back; only if they are gone for good, {way}"))
        }
        (Some(loses), Some(_)) => Some(format!(
            "`{recover}` would lose {loses}\nthis gives the logs up, and brings back the last checkpoint:\n  {forced}"
        )),
        (Some(loses), None) => Some(format!("this goes on without them, and loses {loses}:\n  {recover}")),
        (None, _) => None,
    });
    lines.join("\n")
}

#[cfg(test)]
mod tests {
    use super::is_news;

    #[test]
    fn a_step_names_its_nodes_once() {
        let loading = |nodes| format!("the nodes at {nodes} are loading their records");
        let all = loading("10.0.0.1:7400, 10.0.0.2:7400, 10.0.0.3:7400");
        assert!(is_news("", &all));
        for rest in
            ["10.0.0.1:7400, 10.0.0.2:7400, 10.0.0.3:7400", "10.0.0.1:7400, 10.0.0.2:7400", "10.0.0.3:7400"]
        {
            assert!(!is_news(&all, &loading(rest)), "{rest}");
        }
        assert!(is_news(&all, &loading("10.0.0.4:7400")));
        assert!(is_news(&all, "it waits for the disks at 10.0.0.1:7400 to take the new receipt"));
    }
}
