//! Checkpoints, restores and verifications against each other under load, with commands killed at random moments.

use std::process::{Output, Stdio};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread;
use std::time::{Duration, Instant};

use farline::{Client, Outcome, Update};
use farline_protocol::model::job::StateId;
use serde_json::Value;

use crate::common::{SetOnDrop, json, succeed};
use crate::lab::Lab;

const DURATION: Duration = Duration::from_secs(20);
const FORCED: &str = "restore --checkpoint LAST --force";
const COMMANDS: [&str; 6] =
    ["checkpoint", "checkpoint", "restore --checkpoint LAST", "restore --checkpoint LAST", FORCED, "verify"];

/// One run of a command.
#[derive(Debug)]
struct Run {
    command: &'static str,
    delay: Duration,
    killed_after: Option<Duration>,
}

impl Run {
    /// `span` is about as long as a command takes.
    fn draw(random: &mut fastrand::Rng, span: Duration) -> Run {
        let (delay, life) = (span.mul_f64(random.f64()), span.mul_f64(random.f64().powi(2)));
        Run { command: random.choice(COMMANDS).unwrap(), delay, killed_after: random.bool().then_some(life) }
    }

    /// For a checkpoint that was confirmed: its name, and how many transfers had been acknowledged before it.
    fn carry_out(&self, lab: &Lab, acknowledged: &AtomicU64) -> Option<(StateId, u64)> {
        thread::sleep(self.delay);
        let (before, mut command) = (acknowledged.load(SeqCst), lab.farline(self.command));
        let mut child = command.arg("--json").stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        if let Some(life) = self.killed_after {
            thread::sleep(life);
            child.kill().unwrap();
        }
        let Output { status, stdout, stderr } = child.wait_with_output().unwrap();
        eprintln!("  {self:?}: {status} {}", String::from_utf8_lossy(&stderr).trim());
        assert!(status.code().is_none_or(|code| [0, 1, 4].contains(&code)), "{self:?}: {status}");
        let report: Value = serde_json::from_slice(&stdout).ok()?;
        assert!(report["differences"].as_array().is_none_or(Vec::is_empty), "{report}");
        Some((report["name"].as_str()?.parse().unwrap(), before))
    }
}

/// Makes transfers whenever the tables are there.
fn transfer(client: &mut Client, acknowledged: &AtomicU64, is_over: &AtomicBool) {
    let mut random = fastrand::Rng::new();
    while !is_over.load(SeqCst) {
        let mut tables = client.tables().unwrap();
        tables.retain(|table| ["narrow", "wide"].contains(&table.name()));
        while tables.len() == 2 && !is_over.load(SeqCst) {
            let mut update = Update::new();
            for (table, amount) in tables.iter().zip([7i64, -7]) {
                let id = random.u64(..table.record_count());
                update.add(id, table.field("balance").unwrap(), amount);
                update.add(id, table.field("transfers").unwrap(), 1u64);
            }
            let Ok(Outcome::Committed) = client.update(update) else { break };
            acknowledged.fetch_add(1, SeqCst);
        }
    }
}

#[test]
fn the_last_confirmed_checkpoint_can_always_be_restored_and_no_plain_restore_undoes_an_update() {
    let (lab, mut random) = (Lab::new(4), fastrand::Rng::with_seed(25));
    let mut newest: StateId = lab.full_checkpoint().parse().unwrap();
    let started = Instant::now();
    succeed(&mut lab.farline(FORCED));
    let (span, mut saved) = (started.elapsed().min(Duration::from_secs(1)), 0);
    while started.elapsed() < DURATION {
        // Only a cluster without tables lets plain restores in.
        let begins_empty = random.bool();
        if begins_empty {
            let mut client = lab.client();
            client.tables().unwrap().iter().for_each(|table| client.drop_table(table).unwrap());
        }
        let runs = Vec::from_iter((0..random.usize(3..7)).map(|_| Run::draw(&mut random, span)));
        eprintln!("a round from {newest}, with {saved} transfers; without tables: {begins_empty}");
        let (acknowledged, is_over) = (AtomicU64::new(0), AtomicBool::new(false));
        let confirmed: Vec<_> = thread::scope(|scope| {
            let _end = SetOnDrop(&is_over);
            (0..2).for_each(|_| _ = scope.spawn(|| transfer(&mut lab.client(), &acknowledged, &is_over)));
            let runs: Vec<_> =
                runs.iter().map(|run| scope.spawn(|| run.carry_out(&lab, &acknowledged))).collect();
            runs.into_iter().filter_map(|run| run.join().unwrap()).collect()
        });

        let mut least = saved;
        if runs.iter().all(|run| run.command != FORCED) {
            least += confirmed.iter().map(|&(_, before)| before).max().unwrap_or(0);
            let acknowledged = acknowledged.into_inner();
            if acknowledged > 0 || !begins_empty {
                assert!(lab.transfers() >= saved + acknowledged, "an acknowledged update has been undone");
            }
        }
        let last_confirmed = confirmed.iter().map(|(state, _)| state.cut).fold(newest.cut, Ord::max);
        newest = json(&mut lab.farline(FORCED))["checkpoint"].as_str().unwrap().parse().unwrap();
        saved = lab.transfers();
        assert!(
            newest.cut >= last_confirmed && saved >= least,
            "{newest} has {saved} transfers, not {least}"
        );
    }
}
