//! Things go wrong around a healthy cluster, and it takes no node for dead.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use farline_admin::Admin;
use farline_admin::local::{LocalCluster, Plan};
use farline_protocol::map::Map;
use farline_protocol::timing::DELAY_LIMIT;
use farline_transport::Disorder;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::common::bench::{Run, number};
use crate::common::{
    FARLINE, Sandbox, SetOnDrop, calm_map, cluster, connect, has_stepped_aside_since, libfaketime, map,
    succeed, wait_until,
};
use crate::rig::{
    active_pids, assert_replicas_agree, farline, finish_load, kill, pids, restart, start_load,
    wait_until_trails, wait_until_whole,
};
use crate::throttle::Throttle;

#[test]
fn jumps_of_the_wall_clock_change_nothing_even_during_a_failover() {
    let sandbox = Sandbox::new();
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
    let (before, load) = (map(name), start_load(farline(), 6));

    let stolen = time_stolen_during(|| {
        set_year(2090);
        set_year(2010);
    });
    assert_map_stands(name, &before, stolen);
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

/// The longest that any of this thread's cores was taken away during `work`, as a busy host does. A thread on each
/// core adds up its longer oversleeps. It is a real-time thread, so that no load of the test's own delays it. Where that
/// is refused, its waits for the core are left out, or that load would excuse everything.
fn time_stolen_during(work: impl FnOnce()) -> Duration {
    let (allowed, is_over) = (sched_getaffinity(None).unwrap(), &AtomicBool::new(false));
    let watch = move |core| {
        let mut only = CpuSet::new();
        only.set(core);
        sched_setaffinity(None, &only).unwrap();
        let thread = rustix::thread::gettid().as_raw_nonzero().to_string();
        let promotion = Command::new("chrt").args(["--fifo", "--pid", "1", &thread]).output();
        let is_real_time = promotion.is_ok_and(|output| output.status.success());
        let waited = || if is_real_time { Duration::ZERO } else { time_waited_for_a_core() };
        let mut stolen = Duration::ZERO;
        while !is_over.load(Ordering::Relaxed) {
            let (before, began) = (waited(), Instant::now());
            thread::sleep(Duration::from_millis(2));
            let slept = began.elapsed().saturating_sub(waited() - before);
            stolen += Some(slept).filter(|slept| slept.as_millis() >= 10).unwrap_or_default();
        }
        stolen
    };
    thread::scope(|scope| {
        let cores = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core));
        let watchers = Vec::from_iter(cores.map(|core| scope.spawn(move || watch(core))));
        let end = SetOnDrop(is_over);
        work();
        drop(end);
        watchers.into_iter().map(|watcher| watcher.join().unwrap()).max().unwrap()
    })
}

fn time_waited_for_a_core() -> Duration {
    let statistics = fs::read_to_string("/proc/thread-self/schedstat").unwrap();
    Duration::from_nanos(statistics.split(' ').nth(1).unwrap().parse().unwrap())
}

/// The map must be unchanged, unless a core was away for so long that a member really was late. It may then have
/// stepped aside, but no more.
#[track_caller]
fn assert_map_stands(cluster: &str, before: &Map, stolen: Duration) {
    println!("a core was away for {stolen:?}");
    if stolen < DELAY_LIMIT / 4 {
        assert_eq!(map(cluster), *before);
    } else {
        has_stepped_aside_since(cluster, before);
    }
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
    keep_to_cores(2);

    let cluster = cluster(Disorder::Mild);
    let before = map(cluster.name());
    let stolen = time_stolen_during(|| {
        beside_spinners(8, || {
            let run = Run::start(farline(&cluster), "moves --records 300000 --workers 16 --seconds 6");
            assert!(number(&run.finish_clean(), "moves_per_s") > 0.0);
        })
    });
    assert_map_stands(cluster.name(), &before, stolen);
    // One that has stepped aside must come back, with the shards that it had.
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

#[test]
fn status_waits_for_a_member_that_trails_but_still_responds() {
    let (mut cluster, throttle) =
        (LocalCluster::without_nodes(Path::new(FARLINE), Plan::default()).unwrap(), Throttle::default());
    let late = cluster.add_node_at(throttle.site()).unwrap();
    (1..Plan::default().nodes).for_each(|_| _ = cluster.add_node().unwrap());
    cluster.wait_until_serving().unwrap();
    throttle.set_delay_ms(160);
    wait_until_trails(cluster.name(), late);
    // Each command has to open a link, which takes several round trips.
    wait_until("it counts as a copy", || {
        let status = farline_admin::status(cluster.name(), Default::default()).unwrap();
        status.nodes.iter().all(|node| node.answering) && status.short_shards == 0
    });
}

/// Preloaded, this makes the usual steady clock gain a twelfth, as chrony may. The kernel leaves its raw one alone.
const SLEWING: &str = r#"
#define _GNU_SOURCE
#include <dlfcn.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <sys/syscall.h>
#include <time.h>
static const long G = 1000000000;
static int (*real_clock)(clockid_t, struct timespec *);
static long (*real_call)(long, ...);
static struct timespec began;
__attribute__((constructor)) static void find(void) {
    real_clock = dlsym(RTLD_NEXT, "clock_gettime"), real_call = dlsym(RTLD_NEXT, "syscall");
    real_clock(CLOCK_MONOTONIC, &began);
}
static void shift(struct timespec *time, int sign) {
    struct timespec now;
    real_clock(CLOCK_MONOTONIC, &now);
    long gain = ((now.tv_sec - began.tv_sec) * G + now.tv_nsec - began.tv_nsec) / 12;
    long total = time->tv_sec * G + time->tv_nsec + sign * gain;
    time->tv_sec = total / G, time->tv_nsec = total % G;
}
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = real_clock(clock, time);
    if (clock == CLOCK_MONOTONIC) shift(time, 1);
    return result;
}
/* A futex's deadline is by the kernel's clock. */
long syscall(long number, ...) {
    long a[6];
    va_list list;
    va_start(list, number);
    for (int i = 0; i < 6; i++) a[i] = va_arg(list, long);
    struct timespec deadline;
    if (number == SYS_futex && (a[1] & FUTEX_CMD_MASK) == FUTEX_WAIT_BITSET && a[3])
        deadline = *(struct timespec *)a[3], shift(&deadline, -1), a[3] = (long)&deadline;
    return real_call(number, a[0], a[1], a[2], a[3], a[4], a[5]);
}
"#;

#[test]
fn a_correction_of_the_nodes_clocks_is_no_pause_of_a_worker() {
    let sandbox = Sandbox::new();
    fs::write(sandbox.path("shim.c"), SLEWING).unwrap();
    let compile = ["-shared", "-fPIC", "-o", "shim.so", "shim.c", "-ldl"];
    succeed(Command::new("cc").args(compile).current_dir(sandbox.path("")));
    succeed(sandbox.farline("up --nodes 3 --cluster lab").env("LD_PRELOAD", sandbox.path("shim.so")));
    succeed(&mut sandbox.farline("table create counts --records 1 count:u64:counter --cluster lab"));
    let mut client = farline::Client::connect(sandbox.path("lab").to_str().unwrap()).unwrap();
    let count = client.open_table("counts").unwrap().field::<u64>("count").unwrap();
    for _ in 0..3 {
        let mut update = farline::Update::new();
        update.add(0, count, 1);
        assert_eq!(client.update(update).unwrap(), farline::Outcome::Committed);
        thread::sleep(Duration::from_secs(4));
    }
}
