//! Runs a range of simulator seeds, or replays one seed or a saved script.

use clap::Parser;
use farline_simulator::{self as simulator, Detail, Script};
use std::num::NonZeroUsize;
use std::process::ExitCode;

/// Runs farline's state machines through simulated faults, and checks every promise.
#[derive(Parser)]
struct Arguments {
    /// The first seed. From 1000000000 the clusters are large, from 2000000000 their nodes are sluggish,
    /// from 2100000000 several at once, from 3000000000 the faults aim at rare races, from 4000000000
    /// links stall, from 5000000000 crashes follow a node's stepping aside, from 6000000000 the machines are
    /// overloaded, from 7000000000 crashes meet its return, from 8000000000 they go on until a salvage is needed,
    /// and from 9000000000 the configuration store goes back.
    /// From 10000000000 the nodes keep stalling, and others crash meanwhile.
    /// From 20000000000 there are 8 to 16 machines, whose posts are spoilt, and which crash as the map changes.
    /// From 22000000000 some of so many lag, and others crash meanwhile. Only these two ranges go round slow machines.
    /// From 22500000000 most of those crashes come while an epoch's tail is being applied and copied.
    /// From 30000000000 the nodes keep a redo log, on disks that hang, fill, fail, rot and come back old.
    /// From 31000000000 their power is cut too, and they must come back.
    #[arg(required_unless_present = "script")]
    seed: Option<u64>,
    // This, `--print` and `--show` are for studying one run that has failed, and are off because a sweep needs only
    // verdicts. They have no gain to measure (journal/simulator.md).
    /// Replay the script in this file. With a seed, its faults strike under the traffic of that seed.
    #[arg(long, value_parser = read_script)]
    script: Option<Script>,
    /// Print the script, and run nothing.
    #[arg(long, conflicts_with = "count")]
    print: bool,
    /// How many seeds to run.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// How many to run at a time. The default is the number of cores, and the most is 16.
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Stop after this many seeds have failed.
    #[arg(long, default_value = "10")]
    violations_max: NonZeroUsize,
    /// Require the 5 s also while more than two machines are faulty, or fewer than three are well.
    #[arg(long)]
    strict: bool,
    // It is off so that a seed keeps its run. Turn it on after any change to commits (journal/bounded.md).
    /// Make most counters bounded, and have a few small communities trade members.
    #[arg(long)]
    bounded: bool,
    // It is off because an arbiter that keeps forgetting tries more rules. Turn it on after any change to the arbiter (journal/stocktaking.md).
    /// As --bounded, and the arbiter has room for every value, so that it takes stock of them.
    #[arg(long)]
    keep_values: bool,
    // It is off so that a seed keeps its run. Turn it on after any change to the relay (journal/steady-traffic.md).
    /// Put each worker beside a node, and have the relays form a grid as those of a very large cluster do.
    #[arg(long)]
    grid: bool,
    // It is off so that a seed keeps its run. Turn it on after any change to the client (journal/stewards.md).
    /// Put the workers beside two nodes, and have them entrust their operations to the stewards there.
    #[arg(long)]
    stewards: bool,
    // It is off so that these ranges test the default. Turn it on to see whether a failure needs that (journal/audit-under-e.md).
    /// Found the cluster to wait for all, as those of the other ranges are.
    #[arg(long)]
    wait_for_all: bool,
    // It is off so that a seed keeps its run. Turn it on after any change to the rules for going round (journal/audit-under-e.md).
    /// Draw the faults of the seed's range for a cluster of eight machines or more, which goes round its slow ones.
    #[arg(long, conflicts_with_all = ["script", "wait_for_all"])]
    go_round: bool,
    /// How much of the run to print, when replaying one seed.
    #[arg(long, value_enum, default_value_t, conflicts_with = "count")]
    show: Detail,
}

fn read_script(path: &str) -> Result<Script, Box<dyn std::error::Error + Send + Sync>> {
    Ok(std::fs::read_to_string(path)?.parse()?)
}

fn main() -> ExitCode {
    let Arguments {
        seed,
        script,
        print,
        count,
        threads,
        violations_max,
        strict,
        bounded,
        keep_values,
        grid,
        stewards,
        wait_for_all,
        go_round,
        show,
    } = Arguments::parse();
    let first = seed.or(script.as_ref().map(|script| script.seed)).expect("one of the two is required");
    let script_of = |seed| {
        let draw = if go_round { Script::draw_going_round } else { Script::draw };
        let mut script = script.clone().unwrap_or_else(|| draw(seed));
        script.seed = seed;
        let script = if grid { script.in_a_grid() } else { script };
        let script = if stewards { script.with_stewards() } else { script };
        let script = if wait_for_all { script.waiting_for_all() } else { script };
        let script = if keep_values { script.keeping_values() } else { script };
        if bounded { script.bounded() } else { script }
    };
    if print {
        println!("{}", script_of(first));
        return ExitCode::SUCCESS;
    }
    let threads = threads.or(std::thread::available_parallelism().ok()).map_or(1, NonZeroUsize::get);
    let seeds = (0..count).map(|index| first.wrapping_add(index));
    let summary = simulator::sweep(seeds, threads, violations_max.get(), |seed| {
        let report = simulator::run(&script_of(seed), show);
        if count == 1 {
            report.missed.iter().for_each(|step| println!("missed {step}"));
        }
        let report = if strict { report.held_to_the_limit_everywhere() } else { report };
        // A long sweep may be ended before its summary.
        if count > 1 && report.violation.is_some() {
            eprintln!("{seed} has failed");
        }
        report
    });
    println!("{summary}");
    if summary.violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
