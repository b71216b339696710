//! Workers, parts and nodes are lost at every stage, and the run finishes with the same modularity.

use std::process::Child;
use std::time::{Duration, Instant};

use farline::{Schema, Type};
use farline_graph::Report;
use rustix::process::Signal;
use serde_json::Value;

use super::stepping::{CONTRACTING, DEALING, Held, MOVING, READING, send};
use super::{Scene, assert_modularity, common, fail, succeed};

const GENERATED: &str = "--vertices 9000 --edges 60000 --seed 5";

/// The graph is in the file `graph`, and in two shares. Returns it, and the modularity of a run with no faults.
fn prepare(scene: &Scene) -> (String, f64) {
    common::succeed(&mut scene.sandbox.farline(&format!("louvain {GENERATED} --write-graph graph")));
    let graph = scene.read("graph");
    let lines = Vec::from_iter(graph.split_inclusive('\n'));
    scene.write("share0", &lines[..20_000].concat());
    scene.write("share1", &lines[20_000..].concat());
    (graph, modularity(scene.start("louvain graph --workers 2 --json")))
}

pub fn modularity(part: Child) -> f64 {
    serde_json::from_str::<Value>(&succeed(part)).unwrap()["modularity"].as_f64().unwrap()
}

fn assert_as_good((graph, calm): &(String, f64), found: f64, output: &str) {
    assert_modularity(graph, output, found);
    assert!(found > 0.99 * calm, "{found} against {calm} with no faults");
}

#[test]
fn a_worker_is_killed_in_every_stage() {
    let scene = Scene::new();
    let expected = prepare(&scene);
    for command in ["louvain graph".into(), format!("leiden {GENERATED}")] {
        let mut run = scene.start_stepped(&format!("{command} --workers 3 --json --out out"));
        let mut kills = 0;
        while let Some((held, stage)) = run.next_step() {
            let workers = common::children(&run.part);
            held.let_begin();
            assert!(stage <= kills, "stage {kills} was left out");
            if stage == kills {
                send(workers[kills as usize % workers.len()], Signal::KILL);
                kills += 1;
            }
        }
        assert_as_good(&expected, modularity(run.part), &scene.read("out"));
        assert!(kills >= 12, "there were only {kills} stages");
        assert_eq!((scene.tables(), scene.sandbox.files().len()), (vec![], 4));
    }
}

/// That sweep fills the level's table. A vertex that entered twice, or never, would fail the check of the totals.
#[test]
fn workers_are_killed_in_the_first_sweep_of_a_large_graph() {
    let scene = Scene::new();
    let mut run =
        scene.start_stepped("louvain --vertices 300000 --edges 8400000 --seed 5 --workers 3 --json");
    let client = &mut common::connect(&scene.cluster);
    for victim in 0..2 {
        let is_dealt = |held: &Held| matches!(&held.report, Report::Line(it) if it.ends_with("dealt out"));
        let held = std::iter::from_fn(|| run.next_report()).find(is_dealt).unwrap();
        assert!(matches!(&held.report, Report::Line(it) if it.contains("level 0")));
        // The first worker is held, so the sweep cannot end.
        let table = client.open_table(&format!("{}/own/level-0-300000", run.group_name())).unwrap();
        let label = table.field::<u32>("label").unwrap();
        common::wait_until("some vertices have entered", || {
            let records = client.read_range(&table, 0..table.record_count()).unwrap();
            records.values(label).any(|it| it != 0)
        });
        let workers = common::children(&run.part);
        let other = workers.into_iter().find(|&it| it != held.worker).unwrap();
        send(if victim == 0 { other } else { held.worker }, Signal::KILL);
    }
    let found = modularity(run.set_free());
    assert!(found > 0.68, "{found}, where the planted communities have 0.69");
}

#[test]
fn the_same_command_resumes_a_run_that_is_ended_in_every_stage() {
    let scene = Scene::new();
    let expected = prepare(&scene);
    let mut last = 0;
    let found = loop {
        let mut run = scene.start_stepped("louvain graph --workers 2 --json --out out");
        let (_, first) = run.next_step().unwrap();
        assert!(first >= last, "it had reached stage {last}, and began again with {first}");
        last = first + 1;
        let Some(held) = run.lead_to_the_commit_of(last).filter(|_| !scene.sandbox.path("out").exists())
        else {
            break modularity(run.set_free());
        };
        held.let_begin();
        // After a kill, the next command takes some seconds to make sure that nobody is at work.
        send(run.part.id(), if last == 2 { Signal::KILL } else { Signal::TERM });
        run.part.wait().unwrap();
    };
    assert_as_good(&expected, found, &scene.read("out"));
    assert_eq!((scene.tables(), scene.sandbox.files().len()), (vec![], 4));
}

/// Each waits out a silence, so the runs go side by side, and so do those that they are compared with.
#[test]
fn a_part_is_killed_or_stopped_for_good_and_the_other_finishes_in_time() {
    const STAGES: [u64; 8] = [0, 1, 2, 3, 5, 6, 8, 10];
    let scene = &Scene::new();
    let expected = &prepare(scene);
    let side_by_side = |run: &(dyn Fn(usize) + Sync)| {
        let started = Instant::now();
        std::thread::scope(|scope| (0..STAGES.len()).for_each(|case| _ = scope.spawn(move || run(case))));
        started.elapsed()
    };
    let alone = side_by_side(&|case| {
        drop(succeed(scene.start(&format!("louvain graph --workers 2 --run alone{case}"))))
    });
    let with_a_loss = side_by_side(&|case| {
        let (victim, is_killed) = (case / 2 % 2, case % 2 == 0);
        let arguments = |part| {
            format!(
                "louvain share{part} --workers 2 --json --out out{case}-{part} --run r{case} --parts 2 --part {part}"
            )
        };
        let (mut lost, survivor) =
            (scene.start_stepped(&arguments(victim)), scene.start(&arguments(1 - victim)));
        lost.lead_to(STAGES[case]).let_begin();
        let processes = [vec![lost.part.id()], common::children(&lost.part)].concat();
        processes.into_iter().for_each(|pid| send(pid, if is_killed { Signal::KILL } else { Signal::STOP }));
        assert_as_good(
            expected,
            modularity(survivor),
            &scene.read_by_manifest(&format!("out{case}-{}", 1 - victim)),
        );
        lost.part.kill().and_then(|()| lost.part.wait()).unwrap();
    });
    assert!(with_a_loss < alone.mul_f64(1.5) + Duration::from_secs(15), "{with_a_loss:?} against {alone:?}");
    assert_eq!(scene.tables(), [""; 0]);
}

#[test]
fn a_part_that_never_comes_is_done_without_and_a_stopped_parent_holds_nobody_up() {
    let scene = Scene::new();
    let expected = prepare(&scene);
    let arguments = |part| {
        format!("louvain {GENERATED} --workers 2 --json --out out{part} --run test --parts 3 --part {part}")
    };
    let (mut still, other) = (scene.start_stepped(&arguments(1)), scene.start(&arguments(2)));
    let held = still.lead_to(READING);
    still.await_workers(&held, 4);
    let (group, still) = (still.group_name(), still.set_free());
    common::stop(still.id());
    drop(held);
    assert_as_good(&expected, modularity(other), &scene.read_by_manifest("out2"));
    // So does a worker that sees a change through while another part drops the tables, and is ended before it can look again.
    let schema = Schema::new().counter("count", Type::U64);
    common::connect(&scene.cluster).create_table_for(7, &format!("{group}/guard-9-0"), &schema, 1).unwrap();
    send(still.id(), Signal::CONT);
    assert_as_good(&expected, modularity(still), &scene.read_by_manifest("out1"));
    assert_eq!(scene.tables(), [""; 0]);
}

#[test]
fn a_part_that_was_taken_for_lost_or_is_started_again_rejoins() {
    let scene = Scene::new();
    let expected = prepare(&scene);
    let arguments = |part| {
        format!("louvain share{part} --workers 1 --json --out out{part} --run test --parts 2 --part {part}")
    };
    let (mut first, mut second) = (scene.start(&arguments(0)), scene.start_stepped(&arguments(1)));
    let held = second.lead_to(MOVING);
    first.kill().and_then(|()| first.wait()).unwrap();
    let first = scene.start(&arguments(0));
    common::wait_until("it has a worker", || !common::children(&first).is_empty());
    second.await_workers(&held, 2);
    drop(held);
    let (held, sleeper) = (second.lead_to(CONTRACTING), common::children(&first)[0]);
    common::stop(sleeper);
    drop(held);
    let held = second.lead_to(6);
    send(sleeper, Signal::CONT);
    second.await_workers(&held, 2);
    drop(held);
    let found = modularity(second.set_free());
    assert_eq!(modularity(first), found);
    assert_as_good(&expected, found, &scene.read_by_manifest("out1"));
}

#[test]
fn a_slow_part_lends_partitions_and_then_each_part_loses_a_worker() {
    let scene = Scene::new();
    let expected = prepare(&scene);
    let arguments = |part| {
        format!("louvain share{part} --workers 2 --json --out out{part} --run test --parts 2 --part {part}")
    };
    let (quick, mut slow) = (scene.start(&arguments(0)), scene.start_stepped(&arguments(1)));
    let mut held = slow.lead_to(READING);
    slow.await_workers(&held, 4);
    // Once is enough, unless the other part happens to be as slow.
    while !matches!(&held.report, Report::Line(line) if line.contains("go to quicker parts")) {
        if let Report::Progress(DEALING.., _) = held.report {
            std::thread::sleep(Duration::from_secs(2));
        }
        drop(held);
        held = slow.next_report().expect("it has lent nothing");
    }
    [&quick, &slow.part].into_iter().for_each(|part| send(common::children(part)[0], Signal::KILL));
    drop(held);
    let found = modularity(slow.set_free());
    assert_eq!(modularity(quick), found);
    assert_as_good(&expected, found, &scene.read_by_manifest("out1"));
}

#[test]
fn one_node_is_killed_in_a_sweep_and_another_is_stopped_in_a_contraction() {
    let scene = Scene::new();
    let expected = prepare(&scene);
    let mut run = scene.start_stepped("louvain graph --workers 2 --json --out out");
    for (node, stage, signal) in [(0, MOVING, Signal::KILL), (1, CONTRACTING, Signal::STOP)] {
        run.lead_to(stage).let_begin();
        send(scene.cluster.pids()[node], signal);
    }
    assert_as_good(&expected, modularity(run.set_free()), &scene.read("out"));
    send(scene.cluster.pids()[1], Signal::CONT);
}

#[test]
fn a_cluster_that_stands_still_until_calls_time_out_does_not_end_the_run() {
    let scene = Scene::new();
    let expected = prepare(&scene);
    let mut run = scene.start_stepped("louvain graph --workers 2 --json --out out");
    let first = run.lead_to(MOVING);
    scene.cluster.pids().into_iter().for_each(common::stop);
    // The other worker has nothing to report but a timeout.
    let other = run.next_report().unwrap();
    assert!(matches!(&other.report, Report::Line(line) if line.starts_with("trying again")));
    scene.cluster.pids().into_iter().for_each(|node| send(node, Signal::CONT));
    drop([first, other]);
    assert_as_good(&expected, modularity(run.set_free()), &scene.read("out"));
}

#[test]
fn a_run_goes_on_from_a_checkpoint_that_was_taken_while_it_worked() {
    const COMMAND: &str = "louvain graph --workers 2 --json --out out";
    let scene = Scene::new();
    let expected = prepare(&scene);
    let mut run = scene.start_stepped(COMMAND);
    run.lead_to_the_commit_of(5).unwrap().let_begin();
    let name = common::json(&mut scene.command("checkpoint"))["name"].take();
    succeed(run.set_free());
    succeed(scene.start(&format!("restore --force --checkpoint {}", name.as_str().unwrap())));
    let mut again = scene.start_stepped(COMMAND);
    assert!(again.next_step().unwrap().1 >= 5);
    assert_as_good(&expected, modularity(again.set_free()), &scene.read("out"));
}

#[test]
fn an_unfinished_run_is_listed_and_is_resumed_by_no_other_command_until_it_is_discarded() {
    let scene = Scene::new();
    let (graph, _) = prepare(&scene);
    let mut run = scene.start_stepped("louvain graph --workers 1 --run kept");
    let _held = run.lead_to(CONTRACTING);
    send(run.part.id(), Signal::INT);
    fail(run.part, "`farline discard kept` drops it\nfarline: interrupted");
    for command in ["status", "top --interval 0.1"] {
        let runs = &common::json(&mut scene.command(command))["runs"];
        assert!(runs[0]["run"] == "kept" && runs[0]["level"] == 0, "{runs}");
        assert!(succeed(scene.start(command)).contains("level 0, "));
    }

    // The same length and the same vertices.
    scene.write("other", &graph.replacen('1', "2", 1));
    fail(scene.start("louvain other --workers 1 --run kept"), "another graph");
    fail(scene.start("louvain graph --workers 1 --run kept --header"), "another layout");
    for other in ["leiden graph", "louvain graph --resolution 2", "louvain graph --seed 1", "louvain"] {
        fail(scene.start(&format!("{other} --workers 1 --run kept")), "was begun as `louvain GRAPH");
    }
    succeed(scene.start("discard kept"));
    assert_eq!(scene.tables(), [""; 0]);
    fail(scene.start("discard kept"), "there is no run kept");
}

#[test]
fn a_second_copy_of_a_living_part_is_refused_and_one_with_no_name_is_a_run_of_its_own() {
    let scene = Scene::new();
    scene.make_shim(include_str!("waits_at_a_gate.c"));
    for name in [" --run test --parts 2 --part 0", ""] {
        let command = format!("louvain {GENERATED} --workers 1 --out out{name}");
        let sibling = command.replace("part 0", "part 1").replace("--out out", "--out other");
        let (first, second) =
            (scene.start_with_shim(&command), (!name.is_empty()).then(|| scene.start(&sibling)));
        common::wait_until("it is at the gate", || scene.sandbox.path("gate").exists());
        match name {
            "" => drop(succeed(scene.start(&command))),
            _ => [&command, &sibling].into_iter().for_each(|it| fail(scene.start(it), "is running already")),
        }
        std::fs::remove_dir(scene.sandbox.path("gate")).unwrap();
        second.into_iter().chain([first]).for_each(|part| drop(succeed(part)));
    }
}

#[test]
fn a_part_of_a_discarded_run_that_wakes_late_leaves_a_new_run_of_that_name_alone() {
    let scene = Scene::new();
    let command = format!("louvain {GENERATED} --workers 1 --run test");
    let mut stale = scene.start_stepped(&command);
    let sleeper = stale.lead_to(DEALING);
    common::stop(sleeper.worker);
    succeed(scene.start("discard test"));
    let mut fresh = scene.start_stepped(&command);
    let held = fresh.lead_to(MOVING);
    send(sleeper.worker, Signal::CONT);
    drop(sleeper);
    fail(stale.set_free(), "has ended without this part");
    drop(held);
    succeed(fresh.set_free());
    assert_eq!(scene.tables(), [""; 0]);
}

#[test]
fn a_worker_that_dies_while_the_cluster_cannot_be_reached_is_replaced_by_one_that_waits() {
    let scene = Scene::new();
    let expected = prepare(&scene);
    let mut run = scene.start_stepped("louvain graph --workers 1 --json --out out");
    let held = run.lead_to(MOVING);
    // Connecting then fails at once, where nodes that stand still would make it take a minute.
    let secret = std::path::Path::new(scene.cluster.name()).join("secret");
    std::fs::rename(&secret, secret.with_extension("away")).unwrap();
    send(held.worker, Signal::KILL);
    let next = run.next_report().expect("the part has given up");
    std::fs::rename(secret.with_extension("away"), &secret).unwrap();
    assert!(matches!(&next.report, Report::Line(line) if line.starts_with("trying again: cannot connect")));
    drop(next);
    assert_as_good(&expected, modularity(run.set_free()), &scene.read("out"));
}
