//! Writers entrust their updates to the stewards in a node. Then that node, or a writer, is stopped or killed.

use std::path::Path;
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use farline::{
    Client, Comparison, Completion, Outcome, ROUTE_VARIABLE, STEWARD_VARIABLE, Schema, Table, Type, Update,
};
use farline_admin::local::{LocalCluster, Plan, Site};
use farline_config::host_name;
use farline_transport::Disorder;
use farline_verbs::sizes::STEWARDS_MIN;
use rustix::process::Signal;

use crate::common::{
    FARLINE, cluster, complete, connect, run_again, signal, this_test, wait_until, wait_until_stopped,
};
use crate::writer::{self, Writer};
use crate::{LONG_PAUSE, SETTLING_LIMIT};

const WINDOW: u64 = 500;
const FAILOVER_LIMIT: Duration = Duration::from_secs(5);

/// Runs the test again in a process whose clients use the stewards, unless this is such a one.
fn has_run_with_stewards() -> bool {
    if env::var_os(STEWARD_VARIABLE).is_some_and(|value| value == "always") {
        return false;
    }
    let ended = run_again(&this_test())
        .env(STEWARD_VARIABLE, "always")
        .env(ROUTE_VARIABLE, "shared")
        .output()
        .unwrap();
    let [output, errors] = [&ended.stdout, &ended.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(ended.status.success() && output.contains(" 1 passed"), "{output}{errors}");
    true
}

/// How often each node's steward of updates has woken.
fn wakings(cluster: &LocalCluster) -> Vec<u64> {
    let of_node = |pid| {
        let tasks = fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
        let mut statuses = tasks.filter_map(|task| fs::read_to_string(task.path().join("status")).ok());
        let status = statuses.find(|status| status.contains("steward-updates")).unwrap();
        let count = status.lines().find_map(|line| line.strip_prefix("voluntary_ctxt_switches:"));
        count.unwrap().trim().parse().unwrap()
    };
    cluster.pids().into_iter().map(of_node).collect()
}

/// Each record counts the updates that have been made of it, in a plain field and in a counter.
fn create(client: &mut Client, name: &str) -> Table {
    client
        .create_table(name, &Schema::new().plain("count", Type::U64).counter("total", Type::U64), WINDOW)
        .unwrap()
}

/// It has no condition that would keep it from happening twice, or late.
fn submit(client: &mut Client, table: &Table, id: u64) {
    let (count, total) = (table.field::<u64>("count").unwrap(), table.field::<u64>("total").unwrap());
    let mut update = Update::new();
    update.require(id, count, Comparison::Less, u64::MAX).add(id, count, 1).add(WINDOW - 1 - id, total, 1);
    client.submit_update(id, update).unwrap();
}

fn counts(client: &mut Client, table: &Table) -> Vec<u64> {
    let (count, total) = (table.field::<u64>("count").unwrap(), table.field::<u64>("total").unwrap());
    let records = client.read(table, &Vec::from_iter(0..WINDOW)).unwrap();
    let checked = |index| {
        assert_eq!(
            records.get(index, count),
            records.get(WINDOW as usize - 1 - index, total),
            "half an update shows"
        );
        records.get(index, count)
    };
    (0..WINDOW as usize).map(checked).collect()
}

/// Updates every record once, and calls `meanwhile` when those updates have left. Each must commit.
fn round(client: &mut Client, table: &Table, meanwhile: impl FnOnce(&mut Client)) {
    (0..WINDOW).for_each(|id| submit(client, table, id));
    client.poll(Duration::ZERO);
    meanwhile(client);
    for completion in complete(client, WINDOW as usize) {
        assert!(
            matches!(completion, Completion::Update { result: Ok(Outcome::Committed), .. }),
            "{completion:?}"
        );
    }
}

#[test]
fn a_writer_learns_every_outcome_when_its_stewards_node_is_killed_or_frozen() {
    if has_run_with_stewards() {
        return;
    }
    // The steward has yet to read them, is at their locks or posts, or waits for their cut.
    for (fault, delay_ms) in [(Signal::KILL, 0), (Signal::KILL, 3), (Signal::STOP, 1), (Signal::STOP, 6)] {
        let cluster = cluster(Disorder::Mild);
        let mut client = connect(&cluster);
        let (table, mut rounds, mut busiest) = (create(&mut client, "counts"), 0, None);
        wait_until("a steward makes the updates", || {
            let before = wakings(&cluster);
            (0..10).for_each(|_| round(&mut client, &table, |_| {}));
            rounds += 10;
            busiest = wakings(&cluster).iter().zip(before).position(|(after, before)| after - before >= 20);
            busiest.is_some()
        });
        let (pid, began) = (cluster.pids()[busiest.unwrap()], Instant::now());
        round(&mut client, &table, |_| {
            thread::sleep(Duration::from_millis(delay_ms));
            signal(pid, fault);
        });
        round(&mut client, &table, |_| {});
        assert!(began.elapsed() < FAILOVER_LIMIT, "{fault:?} took {:?}", began.elapsed());
        // A steward that wakes must not go on with what has been taken from it.
        signal(pid, Signal::CONT);
        thread::sleep(Duration::from_millis(300));
        round(&mut client, &table, |_| {});
        assert_eq!(counts(&mut client, &table), [rounds + 3; WINDOW as usize], "{fault:?}");
    }
}

#[test]
fn a_writer_beside_a_node_of_a_large_enough_cluster_uses_its_steward_unasked() {
    let (folder, plan) = (tempfile::tempdir().unwrap(), Plan { nodes: STEWARDS_MIN, ..Plan::default() });
    let site = |number| Site { machine: (number == 0).then(host_name), ..Site::default() };
    let cluster =
        LocalCluster::start_at(Path::new(FARLINE), &folder.path().join("cluster"), plan, site).unwrap();
    let mut client = connect(&cluster);
    let (table, mut rounds) = (create(&mut client, "counts"), 0);
    wait_until("the steward makes the updates", || {
        round(&mut client, &table, |_| {});
        rounds += 1;
        wakings(&cluster)[0] >= 200
    });
    round(&mut client, &table, |_| signal(cluster.pids()[0], Signal::KILL));
    assert_eq!(counts(&mut client, &table), [rounds + 1; WINDOW as usize]);
}

/// So many rounds are enough for a steward to have joined.
const EARLIER_ROUNDS: u64 = 20;

/// What a writer's process does: it stops so many microseconds after a round has left, or else before. It reports which updates committed.
fn serve((cluster, table, delay_us): &(String, String, Option<u64>)) -> Vec<u64> {
    let mut client = Client::connect(cluster).unwrap();
    let table = client.open_table(table).unwrap();
    (0..EARLIER_ROUNDS).for_each(|_| round(&mut client, &table, |_| {}));
    (0..WINDOW).for_each(|id| submit(&mut client, &table, id));
    if let Some(delay_us) = delay_us {
        client.poll(Duration::ZERO);
        thread::sleep(Duration::from_micros(*delay_us));
    }
    writer::stop();
    let mut committed = vec![0; WINDOW as usize];
    for completion in complete(&mut client, WINDOW as usize) {
        let Completion::Update { tag, result } = completion else { panic!("{completion:?}") };
        committed[tag as usize] = u64::from(writer::unless_paused(result) == Some(Outcome::Committed));
    }
    committed
}

#[test]
fn what_a_stopped_writer_has_entrusted_happens_within_2_s_or_never() {
    writer::serve_if_ordered(serve);
    if has_run_with_stewards() {
        return;
    }
    let (test, cluster) = (&this_test(), &cluster(Disorder::Mild));
    let case = |delay_us: Option<u64>| {
        let mut client = connect(cluster);
        let table = create(&mut client, &format!("case-{}", delay_us.map_or(0, |it| it + 1)));
        let writer = Writer::start(test, &(cluster.name(), table.name(), delay_us));
        wait_until_stopped(writer.pid());
        let stopped = Instant::now();
        // Another writer of the same records is not held up.
        round(&mut client, &table, |_| {});
        assert!(stopped.elapsed() < SETTLING_LIMIT, "{:?}", stopped.elapsed());
        thread::sleep(SETTLING_LIMIT.saturating_sub(stopped.elapsed()));
        let settled = counts(&mut client, &table);
        thread::sleep(LONG_PAUSE.saturating_sub(stopped.elapsed()));
        signal(writer.pid(), Signal::CONT);
        let committed: Vec<u64> = writer.report();
        assert_eq!(counts(&mut client, &table), settled, "some took effect on waking");
        assert_eq!(
            Vec::from_iter(committed.iter().map(|it| it + EARLIER_ROUNDS + 1)),
            settled,
            "it was told otherwise"
        );
        committed.iter().sum::<u64>()
    };
    let committed = thread::scope(|scope| {
        [None, Some(0), Some(300), Some(2000)]
            .map(|delay_us| scope.spawn(move || case(delay_us)))
            .map(|it| it.join().unwrap())
    });
    // Only a steward can have finished what had just left a writer that then stopped.
    assert!(committed[0] == 0 && committed[1..].iter().any(|&count| count > 0), "{committed:?}");
}
