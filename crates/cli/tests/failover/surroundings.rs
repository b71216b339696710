//! Things go wrong around a healthy cluster, and it takes no node for dead.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use farline_admin::Admin;
use farline_admin::local::{LocalCluster, Plan};
use farline_protocol::map::Map;
use farline_transport::Disorder;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::common::bench::{Run, number};
use crate::common::{
    FARLINE, Sandbox, SetOnDrop, calm_map, cluster, connect, has_stepped_aside_since, libfaketime, map,
    succeed, wait_until,
};
use crate::rig::{
    active_pids, assert_replicas_agree, farline, finish_load, kill, pids, restart, share_processors,
    start_load, take_processors, wait_until_trails, wait_until_whole,
};
use crate::throttle::Throttle;

#[test]
fn jumps_of_the_wall_clock_change_nothing_even_during_a_failover() {
    let (_turn, sandbox) = (share_processors(), Sandbox::new());
    let (directory, clock) = (sandbox.path("cluster"), sandbox.path("clock"));
    let set_year = |year: u32| {
        fs::write(sandbox.path("draft"), format!("@{year}-06-01 12:00:00")).unwrap();
        fs::rename(sandbox.path("draft"), &clock).unwrap();
        // Processes look at the file once a second.
        thread::sleep(Duration::from_millis(1300));
    };
    let farline = || {
        let mut command = sandbox.command();
        command.env("FARLINE_CLUSTER", &directory).env("LD_PRELOAD", libfaketime());
        command.env("FAKETIME_TIMESTAMP_FILE", &clock).env("FAKETIME_CACHE_DURATION", "0");
        command.env("FAKETIME_DONT_FAKE_MONOTONIC", "1");
        command
    };
    set_year(2030);
    succeed(farline().arg("up"));
    let name = directory.to_str().unwrap();
    // A jump that upset the nodes would do so every time, whereas a busy machine makes a member late only now and then.
    let undisturbed = (0..3).find_map(|_| {
        let (before, load) = (calm_map(name), start_load(farline(), 6));
        set_year(2090);
        set_year(2010);
        if has_stepped_aside_since(name, &before) {
            finish_load(load);
            return None;
        }
        Some((before, load))
    });
    let (before, load) = undisturbed.expect("the map changes whenever the clock jumps");
    kill(&pids(&before)[..1]);
    set_year(1990);
    finish_load(load);
    wait_until_whole(name, 4);

    let read = |log: fs::DirEntry| fs::read_to_string(log.path()).unwrap();
    let logs: String = fs::read_dir(directory.join("logs")).unwrap().flatten().map(read).collect();
    assert!(
        logs.contains("2030-06-01") && logs.contains("1990-06-01"),
        "the nodes' clocks did not jump:\n{logs}"
    );
}

/// Threads and processes inherit this.
fn keep_to_cores(count: usize) {
    let (allowed, mut some) = (sched_getaffinity(None).unwrap(), CpuSet::new());
    (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).take(count).for_each(|core| some.set(core));
    sched_setaffinity(None, &some).unwrap();
}

/// Keeps the cores busy with so many threads, for as long as `work` takes.
fn beside_spinners(count: usize, work: impl FnOnce()) {
    let is_over = AtomicBool::new(false);
    thread::scope(|scope| {
        let _end = SetOnDrop(&is_over);
        for _ in 0..count {
            scope.spawn(|| {
                while !is_over.load(Ordering::Relaxed) {
                    std::hint::spin_loop()
                }
            });
        }
        work();
    });
}

#[test]
fn saturated_cores_are_no_excuse_for_a_node_behind_a_slow_network() {
    let _turn = take_processors();
    keep_to_cores(2);
    let (mut cluster, throttle) =
        (LocalCluster::without_nodes(Path::new(FARLINE), Plan::default()).unwrap(), Throttle::default());
    let late = cluster.add_node_at(throttle.site()).unwrap();
    (1..Plan::default().nodes).for_each(|_| _ = cluster.add_node().unwrap());
    cluster.wait_until_serving().unwrap();
    beside_spinners(2, || {
        let load = start_load(farline(&cluster), 7);
        throttle.set_delay_ms(160);
        let began = Instant::now();
        wait_until_trails(cluster.name(), late);
        assert!(began.elapsed() < Duration::from_secs(5), "it stayed active for {:?}", began.elapsed());
        throttle.set_delay_ms(0);
        finish_load(load);
    });
}

#[test]
fn full_load_on_two_crowded_cores_gets_no_node_dropped() {
    let _turn = take_processors();
    keep_to_cores(2);

    let cluster = cluster(Disorder::Mild);
    let before = map(cluster.name());
    beside_spinners(8, || {
        let run = Run::start(farline(&cluster), "moves --records 300000 --workers 16 --seconds 6");
        assert!(number(&run.finish_clean(), "moves_per_s") > 0.0);
    });
    // A host that takes the cores away can make a member late. But each must come back, with the shards that it had.
    let after = calm_map(cluster.name());
    assert_eq!(after.members, before.members);
    for shard in before.shard_ids() {
        let replicas = |map: &Map| BTreeSet::from_iter(map.placement(shard).replicas());
        assert_eq!(replicas(&after), replicas(&before));
    }
    let nodes = connect(&cluster).status().unwrap().nodes;
    assert!(
        nodes.iter().all(|node| node.activity.totals.bytes_copied == 0),
        "a replica was copied: {nodes:?}"
    );
}

#[test]
fn a_restarted_node_is_let_in_while_two_crowded_cores_are_under_full_load() {
    const SECONDS: u64 = 20;
    let _turn = take_processors();
    keep_to_cores(2);

    let mut cluster = cluster(Disorder::Mild);
    beside_spinners(8, || {
        let arguments = format!("moves --records 300000 --workers 16 --seconds {SECONDS}");
        let mut run = Run::start(farline(&cluster), &arguments);
        run.await_measuring();
        let (began, victim) = (Instant::now(), map(cluster.name()).members.remove(4));
        kill(&[victim.pid]);
        let successor = restart(&mut cluster, &victim);
        wait_until("it is let in", || active_pids(&map(cluster.name())).contains(&successor));
        println!("it was let in after {:?}", began.elapsed());
        assert!(began.elapsed().as_secs() < SECONDS, "it was kept out for as long as the load lasted");
        assert!(number(&run.finish_clean(), "moves_per_s") > 0.0);
    });
    wait_until_whole(cluster.name(), 5);
    assert_replicas_agree(&mut connect(&cluster));
}
