//! Measures the protocol on a simulated fleet of shared machines.

use clap::{Parser, Subcommand};
use farline_simulator::{
    CensusSetup, Detail, Figures, Findings, Moment, MovesSetup, TimelineSetup, Violation,
};
use std::process::ExitCode;

/// Measures farline's state machines on many simulated machines, and checks every answer.
#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    what: What,
    /// The first seed. It picks the machines, the moment of their recording, and the operations.
    #[arg(long, global = true, default_value_t = 0)]
    seed: u64,
    /// How much of a run to print as it happens.
    #[arg(long, global = true, value_enum, default_value_t)]
    show: Detail,
}

#[derive(Subcommand)]
enum What {
    /// The rate and the waits of `moves`, on machines that keep being late.
    Moves {
        #[command(flatten)]
        setup: MovesSetup,
        /// How many seeds to run, each on a thread of its own.
        #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u64).range(1..=16))]
        draws: u64,
    },
    /// The rate of `moves` moment by moment, through changes of map and the loss of machines.
    Timeline {
        #[command(flatten)]
        setup: TimelineSetup,
        // It shows where a slow step's time and messages went. It is off because it takes a page for each line, so turn
        // it on to trace a long wait (journal/long-waits.md).
        /// Give each step's stages and traffic too.
        #[arg(long)]
        explain: bool,
    },
    /// The busiest machine's messages and bytes in each phase of a cluster's life, and what grows faster than the cluster.
    Census {
        #[command(flatten)]
        setup: CensusSetup,
        /// The sizes to run, one after another.
        #[arg(long, value_delimiter = ',', default_value = "16,64", value_parser = clap::value_parser!(u16).range(5..=1024))]
        members: Vec<u16>,
    },
}

fn moves(setup: MovesSetup, seeds: impl Iterator<Item = u64>, show: Detail) -> Result<(), Violation> {
    let mut all = Figures::default();
    println!("seed{}", Figures::HEADING);
    std::thread::scope(|scope| {
        let draws: Vec<_> =
            seeds.map(|seed| (seed, scope.spawn(move || setup.measure(seed, show)))).collect();
        draws.into_iter().try_for_each(|(seed, draw)| {
            let figures =
                draw.join().unwrap_or(Err("a panic".into())).map_err(|it| format!("seed {seed}: {it}"))?;
            println!("{seed:4}{figures}");
            all.add(figures);
            Ok::<_, Violation>(())
        })
    })?;
    println!();
    all.counts.iter().for_each(|(what, times)| println!("{times:>14}  {what}"));
    println!("\n{}\n{:.0} cuts a second, of {:.1} ms", all.traffic, all.cuts_per_second(), all.cut_ms());
    println!("reads, {}\nmoves, {}", all.stages.read_means(), all.stages.update_means());
    println!("\n    {}\n all{all}", Figures::HEADING);
    Ok(())
}

fn census(setup: &CensusSetup, sizes: &[u16], seed: u64, show: Detail) -> Result<(), Violation> {
    let mut smaller: Vec<Findings> = Vec::new();
    for &members in sizes {
        let mut phases = Vec::new();
        setup.count(members.into(), seed, show, |findings| {
            println!("{findings}");
            phases.push(findings);
        })?;
        smaller
            .iter()
            .zip(&phases)
            .flat_map(|(from, to)| from.growth_to(to))
            .for_each(|growth| println!("{growth}"));
        smaller = phases;
    }
    Ok(())
}

fn main() -> ExitCode {
    let Arguments { what, seed, show } = Arguments::parse();
    let result = match what {
        What::Timeline { setup, explain } => {
            println!("{}", Moment::HEADING);
            setup.follow(seed, show, |moment| {
                println!("{moment}");
                if explain {
                    println!("moves, {}\n{}", moment.stages.update_means(), moment.traffic);
                }
            })
        }
        What::Census { setup, members } => census(&setup, &members, seed, show),
        What::Moves { setup, draws } => moves(setup, (0..draws).map(|index| seed.wrapping_add(index)), show),
    };
    result
        .inspect_err(|violation| println!("violation: {violation}"))
        .map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS)
}
