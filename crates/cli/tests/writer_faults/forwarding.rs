//! Writer processes compete for a few accounts, so that their updates go through the combiner, and are
//! stopped or killed at each step of forwarding them.
//!
//! Every transfer also adds 1 to a record of its own in `runs`. So the store itself says which transfers
//! happened and how often, and the balances must be exactly what those add up to.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use farline::{Client, CommitStep, Completion, Outcome, Schema, Type};
use farline_admin::local::LocalCluster;
use farline_transport::Disorder;
use rustix::process::Signal;
use serde::{Deserialize, Serialize};

use crate::common::bank::{Bank, Transfer};
use crate::common::{cluster, connect, signal, this_test, wait_until_stopped};
use crate::writer::{self, Moment, Trap, Writer, unless_paused};
use crate::{Fate, LONG_PAUSE, SETTLING_LIMIT, SHORT_PAUSE};

const ACCOUNTS: u64 = 4;
/// A writer sends rounds of this many transfers.
const ROUND: u64 = 16;
/// The transfers that one writer may number.
const SHARE: u64 = 1 << 15;

#[derive(Serialize, Deserialize)]
struct Orders {
    cluster: String,
    /// The number of its first transfer.
    first: u64,
    /// It stops at this index into [`CommitStep::ALL`], after a round that was all forwarded.
    stop_at: Option<(usize, Moment)>,
    /// It ends once it has stopped, if it is to, and has forwarded so many.
    forwarded_min: u64,
    resends: bool,
}

#[derive(Serialize, Deserialize)]
struct Report {
    /// For each of its transfers, whether it was told that it committed.
    committed: Vec<bool>,
    /// How many it had submitted when it stopped, and how many ended with `Error::Paused`.
    submitted_before_stop: usize,
    lapsed: usize,
    stopped_while_forwarding: bool,
    evictions: u64,
}

/// What a writer's process does.
fn serve(orders: &Orders) -> Report {
    let trap = Arc::new(Trap::default());
    trap.set_armed(false);
    let mut client = trap.connect(&orders.cluster, orders.stop_at, orders.resends);
    let bank = Bank::in_table(client.open_table("accounts").unwrap());
    let runs = client.open_table("runs").unwrap().field::<u8>("runs").unwrap();
    let (mut outcomes, mut stopped_while_forwarding) = (Vec::new(), false);
    let mut submitted_before_stop = 0;
    while client.counters().forwarded < orders.forwarded_min || trap.has_sprung() != orders.stop_at.is_some()
    {
        assert!(outcomes.len() < SHARE as usize, "too few transfers are forwarded");
        let (forwarded, had_sprung) = (client.counters().forwarded, trap.has_sprung());
        for _ in 0..ROUND {
            let number = orders.first + outcomes.len() as u64;
            let mut update = bank.update(number);
            update.add(number, runs, 1);
            client.submit_update(outcomes.len() as u64, update).unwrap();
            outcomes.push(None);
            submitted_before_stop += usize::from(!trap.has_sprung());
            // Until it is about to stop, its own batches compete too, so it needs no rival to be forwarded.
            if !trap.is_armed() {
                client.poll(Duration::from_micros(100));
            }
        }
        while client.in_flight() > 0 {
            client.poll(Duration::ZERO);
            trap.spring_if_due();
            while let Some(Completion::Update { tag, result }) = client.next_completion() {
                assert_eq!(
                    outcomes[tag as usize].replace(unless_paused(result)),
                    None,
                    "it was answered twice"
                );
            }
            thread::sleep(Duration::from_micros(200));
        }
        let all_forwarded = client.counters().forwarded - forwarded >= ROUND;
        stopped_while_forwarding |= all_forwarded && trap.has_sprung() && !had_sprung;
        trap.set_armed(all_forwarded && !trap.has_sprung());
    }
    let lapsed = outcomes.iter().filter(|&&outcome| outcome == Some(None)).count();
    let committed =
        outcomes.into_iter().map(|outcome| outcome.flatten() == Some(Outcome::Committed)).collect();
    Report {
        committed,
        submitted_before_stop,
        lapsed,
        stopped_while_forwarding,
        evictions: client.counters().evictions,
    }
}

struct Scene {
    cluster: LocalCluster,
    bank: Bank,
    runs: farline::Table,
}

impl Scene {
    fn new(writers: u64) -> Scene {
        writer::serve_if_ordered(serve);
        let cluster = cluster(Disorder::Harsh);
        let mut client = connect(&cluster);
        let bank = Bank::open(&mut client, "accounts", ACCOUNTS);
        let runs =
            client.create_table("runs", &Schema::new().counter("runs", Type::U8), writers * SHARE).unwrap();
        Scene { cluster, bank, runs }
    }

    fn orders(&self, writer: u64, stop_at: Option<(usize, Moment)>, forwarded_min: u64) -> Orders {
        Orders {
            cluster: self.cluster.name().into(),
            first: writer * SHARE,
            stop_at,
            forwarded_min,
            resends: false,
        }
    }

    /// Which of a writer's transfers have happened.
    fn happened(&self, client: &mut Client, writer: u64) -> Vec<bool> {
        let ids = (writer * SHARE..(writer + 1) * SHARE).map(|id| self.runs.record(id));
        let (records, field) = (client.read_set(ids).unwrap(), self.runs.field::<u8>("runs").unwrap());
        let runs = (0..records.len()).map(|index| records.get(index, field));
        runs.inspect(|&runs| assert!(runs <= 1, "a transfer happened {runs} times"))
            .map(|runs| runs == 1)
            .collect()
    }

    fn assert_told_the_truth(&self, writer: u64, report: &Report) {
        let mut told = report.committed.clone();
        told.resize(SHARE as usize, false);
        assert!(
            self.happened(&mut connect(&self.cluster), writer) == told,
            "a writer was told a wrong outcome"
        );
    }

    fn audit(&self) {
        let (mut client, mut expected) = (connect(&self.cluster), [Bank::OPENING_BALANCE; ACCOUNTS as usize]);
        let happened =
            (0..self.runs.record_count() / SHARE).flat_map(|writer| self.happened(&mut client, writer));
        for (number, _) in (0..).zip(happened).filter(|&(_, happened)| happened) {
            let Transfer { from, to, amount } = self.bank.transfer(number);
            expected[from as usize] -= amount;
            expected[to as usize] += amount;
        }
        assert_eq!(self.bank.balances(&mut client, None, 0..ACCOUNTS).unwrap(), expected);
        self.bank.assert_conserved(&expected);
    }

    fn run_case(&self, test: &str, fate: Fate, number: u64, stop_at: (usize, Moment)) -> Option<Report> {
        let resends = fate == Fate::WakesLateAndResends;
        // Connecting must not lengthen the pause.
        let mut client = connect(&self.cluster);
        let writer =
            Writer::start(test, &Orders { resends, ..self.orders(number, Some(stop_at), 10 * ROUND) });
        let stopped = Instant::now();
        wait_until_stopped(writer.pid());
        let sleep_until = |pause: Duration| thread::sleep(pause.saturating_sub(stopped.elapsed()));
        if fate == Fate::Killed {
            signal(writer.pid(), Signal::KILL);
        }
        let mut settled = Vec::new();
        if fate == Fate::WakesSoon {
            sleep_until(SHORT_PAUSE);
        } else {
            sleep_until(SETTLING_LIMIT);
            settled = self.happened(&mut client, number);
            sleep_until(LONG_PAUSE);
            assert!(self.happened(&mut client, number) == settled, "it changed after it was settled");
        }
        (fate != Fate::Killed).then(|| {
            signal(writer.pid(), Signal::CONT);
            let report: Report = writer.report();
            if fate == Fate::WakesLate {
                let before = ..report.submitted_before_stop;
                assert!(report.committed[before] == settled[before], "a transfer happened on waking");
            } else {
                assert_eq!(report.lapsed, 0);
            }
            self.assert_told_the_truth(number, &report);
            report
        })
    }
}

#[test]
fn many_processes_on_a_few_accounts_conserve_their_total() {
    const WRITERS: u64 = 12;
    let scene = Scene::new(WRITERS);
    let writers: Vec<_> =
        (0..WRITERS).map(|number| Writer::spawn(&this_test(), &scene.orders(number, None, 2000))).collect();
    let reports = thread::scope(|scope| {
        let waiting = scope.spawn(|| writers.into_iter().map(Writer::report).collect::<Vec<Report>>());
        let mut reader = connect(&scene.cluster);
        while !waiting.is_finished() {
            scene.bank.assert_conserved(&scene.bank.balances(&mut reader, None, 0..ACCOUNTS).unwrap());
        }
        waiting.join().unwrap()
    });
    for (number, report) in (0..).zip(&reports) {
        assert!(report.committed.contains(&true) && report.committed.contains(&false));
        assert_eq!(report.lapsed, 0);
        scene.assert_told_the_truth(number, report);
    }
    scene.audit();
}

fn run_every_step(fate: Fate) {
    let moments = |step| [(step, Moment::BeforeSending), (step, Moment::AfterSending)];
    let stops: Vec<_> = (0..CommitStep::ALL.len()).flat_map(moments).collect();
    let (test, scene) = (&this_test(), &Scene::new(stops.len() as u64));
    let reports: Vec<Report> = thread::scope(|scope| {
        let start = |(number, stop_at)| scope.spawn(move || scene.run_case(test, fate, number, stop_at));
        let cases: Vec<_> = (0..).zip(stops).map(start).collect();
        cases.into_iter().filter_map(|case| case.join().unwrap()).collect()
    });
    scene.audit();
    let is_hard = |report: &Report| {
        report.stopped_while_forwarding && (fate == Fate::WakesSoon || report.evictions > 0)
    };
    assert!(fate == Fate::Killed || reports.iter().any(is_hard), "no writer was stopped while forwarding");
}

#[test]
fn forwarded_updates_happen_once_if_their_writer_pauses() {
    run_every_step(Fate::WakesSoon);
}

#[test]
fn forwarded_updates_happen_within_2_s_or_never_if_their_writer_pauses_for_3_s() {
    run_every_step(Fate::WakesLate);
}

#[test]
fn forwarded_updates_happen_once_if_their_writer_is_evicted_and_sends_them_again() {
    run_every_step(Fate::WakesLateAndResends);
}

#[test]
fn forwarded_updates_happen_at_most_once_if_their_writer_is_killed() {
    run_every_step(Fate::Killed);
}
