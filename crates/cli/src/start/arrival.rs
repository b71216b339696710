//! Follows the cluster until it serves, restores what a clean stop has saved, and tells the user what to do next.
//!
//! The command returns once this machine has done its part. So it waits for the cluster only if no other machine is missing.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::anyhow;
use farline_admin::{Phase, Resumer, Stage, Status};
use farline_config::{SECRET_FILE_VARIABLE, TLS_VARIABLE};
use farline_workers::println;

use super::plan::Plan;
use super::supervisor::{ARRIVED, Machine, NOT_READY};
use crate::{recover, safety};

const LOOK_INTERVAL: Duration = Duration::from_millis(200);
/// Once nobody is waiting.
const IDLE_LOOK_INTERVAL: Duration = Duration::from_secs(1);
/// Each machine's look asks every node.
const LOOK_INTERVAL_PER_NODE: Duration = Duration::from_millis(10);
/// How long the members of etcd take to elect a leader, once enough of them run.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(6);
/// How long any stage may take that needs no further machine.
const STAGE_TIMEOUT: Duration = Duration::from_secs(120);
/// How long the nodes that run may take to make themselves known, since etcd may only just have got its quorum back.
const ENROLLING_TIMEOUT: Duration = Duration::from_secs(3);
const NO_QUORUM: &str =
    "the cluster is waiting for more of its machines, since most of etcd's members do not answer";
const OTHERS_FIRST: &str = "the cluster was not stopped cleanly: start its other machines, and `farline status` then says what to run";

/// A node that is started again may have missed a stop, and so be among the founders of the next cluster.
pub fn follow(machine: &Machine) {
    loop {
        follow_until_settled(machine);
        while !machine.has_restarted_node.swap(false, Relaxed) {
            std::thread::sleep(IDLE_LOOK_INTERVAL);
        }
    }
}

fn follow_until_settled(machine: &Machine) {
    let (plan, cluster) = (&machine.plan, machine.plan.cluster());
    let (mut moved, mut resumer, mut heard) = (Instant::now(), Resumer::default(), Instant::now());
    let mut lacked = (None, Instant::now());
    loop {
        let is_seated = machine.is_seated.load(Relaxed);
        let stage = farline_admin::stage(&cluster, plan.endpoint(0));
        if stage.is_ok() || cluster.config_store().read().is_ok() {
            heard = Instant::now();
        }
        if matches!(stage, Ok(Stage::Founding(..) | Stage::Joining | Stage::Stalled(_)))
            && !machine.has_arrived.load(Relaxed)
            && let Some(refusal) = farline_admin::mismatch_of_tls(&cluster, plan.endpoint(0))
        {
            return machine.fail(anyhow!(refusal.to_string()));
        }
        let mut lack = None;
        let is_down = matches!(stage, Ok(Stage::Founding(..) | Stage::Joining | Stage::Stalled(_)));
        let prospect = is_down.then(|| farline_admin::prospect(&cluster.to_string())).flatten();
        match stage {
            // Its node reads its disk, or the cluster comes back from all of them.
            _ if prospect.as_ref().is_some_and(|it| it.phase != Phase::Waiting) => moved = Instant::now(),
            _ if let Some(prospect) = &prospect => {
                if let Err(error) = farline_admin::prefer_stops_checkpoint(
                    &cluster.to_string(),
                    prospect,
                    Some(plan.endpoint(0)),
                ) {
                    tracing::warn!("the stop's checkpoint has not taken the place of the logs: {error}");
                }
                lack = Some(recover::explain(prospect, &cluster.in_full().to_string()))
            }
            Ok(Stage::Due { checkpoint, failure }) => {
                if let Some(failure) = failure.filter(|_| is_seated) {
                    let failure = failure.replace('\n', " ");
                    arrive(
                        machine,
                        &format!("{NOT_READY}; it goes on trying to bring the records back: {failure}"),
                    );
                }
                match resumer.take_turn(&cluster, &checkpoint, |stage| tracing::info!("restoring: {stage}")) {
                    Ok(Some(restored)) => tracing::info!(restored.checkpoint, "the records are back"),
                    Ok(None) => {}
                    Err(error) => tracing::warn!("the records have not been restored: {error}"),
                }
                moved = Instant::now();
            }
            Ok(Stage::Restoring { is_loading: true } | Stage::Mending) => moved = Instant::now(),
            Ok(Stage::Serving { status, is_empty }) if is_seated => {
                machine.has_served.store(true, Relaxed);
                return arrive(machine, &serving(plan, &status, is_empty));
            }
            Ok(Stage::Founding(count, None)) if is_seated && count < plan.founders() => {
                arrive(machine, &founding(count, plan.founders()));
            }
            Ok(Stage::Founding(count, Some(stopped))) => lack = Some(founding(count, stopped)),
            Ok(Stage::Incomplete(count)) => {
                lack = Some(format!("the records come back once {count} more nodes have started"));
            }
            Ok(Stage::Stalled(Status { outage: Some(outage), checkpoint, .. }))
                if is_seated
                    && farline_admin::has_served(&cluster.to_string())
                    && farline_admin::is_without_logs(&cluster.to_string()) =>
            {
                let news = safety::explain(&outage, &checkpoint, &cluster.in_full().to_string());
                arrive(machine, if outage.silent.is_empty() { &news } else { OTHERS_FIRST });
            }
            Ok(Stage::Stalled(Status { store_trouble: Some(trouble), .. })) => lack = Some(trouble),
            Err(_) if !plan.is_founding && heard.elapsed() > ELECTION_TIMEOUT => {
                let failure = machine.etcd_failure.lock().expect("a panic ends the process").clone();
                let failure =
                    failure.map(|it| format!("{NOT_READY}, and its member of etcd does not run: {it}"));
                arrive(machine, failure.as_deref().unwrap_or(NO_QUORUM));
            }
            Err(error) if plan.is_founding && moved.elapsed() > STAGE_TIMEOUT && !is_seated => {
                return machine.fail(anyhow!(error));
            }
            _ if moved.elapsed() > STAGE_TIMEOUT => arrive(machine, &unfinished(plan)),
            _ => {}
        }
        if lack != lacked.0 {
            lacked = (lack, Instant::now());
        } else if let Some(lack) = lack.filter(|_| is_seated && lacked.1.elapsed() > ENROLLING_TIMEOUT) {
            arrive(machine, &lack);
        }
        let interval = if machine.has_arrived.load(Relaxed) { IDLE_LOOK_INTERVAL } else { LOOK_INTERVAL };
        std::thread::sleep(interval.max(LOOK_INTERVAL_PER_NODE.saturating_mul(plan.founders() as u32)));
    }
}

fn founding(count: usize, all: usize) -> String {
    format!("{count} of {all} nodes have started, and the cluster serves when all have")
}

fn serving(plan: &Plan, status: &Status, is_empty: bool) -> String {
    let count = status.nodes.len();
    let offer = || safety::offer(&status.checkpoint, &plan.cluster().in_full().to_string());
    match is_empty.then(offer).flatten() {
        Some(restoring) => format!("{count} nodes are serving, with no tables; {restoring}"),
        _ if is_empty => format!("{count} nodes are serving"),
        _ => format!("{count} nodes are serving, with the cluster's tables"),
    }
}

fn unfinished(plan: &Plan) -> String {
    format!("{NOT_READY}; `farline status` and the logs in {} say more", plan.folder().display())
}

/// Only the first call says anything.
fn arrive(machine: &Machine, news: &str) {
    if machine.has_arrived.swap(true, Relaxed) {
        return;
    }
    let (plan, cluster) = (&machine.plan, machine.plan.cluster().in_full());
    println!(
        "a node runs at {} under process {}, with its files in {}",
        plan.endpoint(0),
        std::process::id(),
        plan.data.display()
    );
    if let Some(secret) = cluster.secret_path().ok().filter(|_| plan.is_first) {
        let setting = |name| Some(format!("{name}={} ", safety::quoted(&std::env::var(name).ok()?)));
        let settings =
            String::from_iter([TLS_VARIABLE, SECRET_FILE_VARIABLE].into_iter().filter_map(setting));
        let options = String::from_iter(
            plan.common_options()
                .iter()
                .filter_map(|it| it.split_once('='))
                .map(|(name, value)| format!(" {name} {}", safety::quoted(value))),
        );
        println!(
            "on each of the other machines, run:\n  {settings}farline start --join {}{options}",
            safety::quoted(&cluster.to_string())
        );
        println!(
            "one that does not share this home directory needs the secret too, as in:\n  ssh MACHINE 'THAT COMMAND' < {}",
            safety::quoted(&secret.to_string_lossy())
        );
    }
    println!(
        "to use the cluster:\n  export FARLINE_CLUSTER={}\n{news}\n{ARRIVED}",
        safety::quoted(&cluster.to_string())
    );
}
