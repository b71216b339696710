//! Recomputes the modularity of a result that is too large for one machine. It shares no code with the job.
//!
//!     modularity PROCESSES COMMUNITIES < EDGES
//!
//! Start it PROCESSES times, on any machines of the cluster that `FARLINE_CLUSTER` names. Give each a share of the
//! "vertex community" lines, or /dev/null, and a share of the "vertex vertex" lines, as from
//! `farline louvain --write-graph /dev/stdout --parts PROCESSES --part N`. The vertices must be numbered from 0.

use std::collections::HashMap;
use std::fs::File;
use std::io::{BufRead, BufReader};

use anyhow::{Context, Result, bail, ensure};
use farline::{Client, Schema, Type};
use farline_group::{Group, Operation::Sum, Plan};

const NAME: &str = "modularity";
const CHUNK_LINES: usize = 30_000;

fn pair(line: std::io::Result<String>) -> Result<[u64; 2]> {
    let line = line?;
    let (first, second) = line.split_once(' ').context("a line needs two numbers")?;
    Ok([first.parse()?, second.parse()?])
}

fn main() -> Result<()> {
    let [_, processes, path] = &Vec::from_iter(std::env::args())[..] else {
        bail!("usage: modularity PROCESSES COMMUNITIES < EDGES")
    };
    let processes: u32 = processes.parse()?;
    // Zero stands for no community.
    let record = |line| pair(line).map(|[vertex, community]| (vertex, (community + 1).to_le_bytes()));
    let own = BufReader::new(File::open(path)?).lines().map(record).collect::<Result<Vec<_>>>()?;

    let client = &mut farline_workers::connect(&Client::from_environment()?.cluster())?;
    let mut group = Group::new(client, NAME, &Plan { min_members: processes, ..Plan::new(processes) })?;
    let view = group.join(client)?.context("drop the tables modularity/* of the last check first")?;
    let vertices = group.all_reduce(client, &[own.len() as u64], Sum)?[0];
    let schema = Schema::new().plain("label", Type::U64);
    if view.rank == 0 {
        group.table(client, "labels", &schema, vertices)?;
    }
    group.barrier(client)?;
    let table = group.table(client, "labels", &schema, vertices)?;
    client.load_scattered(&table, own.iter().map(|(vertex, label)| (*vertex, &label[..])))?;
    group.barrier(client)?;

    let (mut lines, mut totals) = (std::io::stdin().lines().peekable(), HashMap::<u64, u64>::new());
    let (mut edges, mut inside) = (0u64, 0);
    while lines.peek().is_some() {
        let chunk = lines.by_ref().take(CHUNK_LINES).map(pair).collect::<Result<Vec<_>>>()?;
        let mut ids = chunk.concat();
        ids.sort_unstable();
        ids.dedup();
        let records = client.read(&table, &ids)?;
        for ends in chunk {
            let labels = ends.map(|end| records.words(ids.partition_point(|&id| id < end))[0]);
            ensure!(!labels.contains(&0), "an end of {ends:?} has no community");
            labels.into_iter().for_each(|label| *totals.entry(label).or_default() += 1);
            edges += 1;
            inside += u64::from(labels[0] == labels[1]);
        }
    }

    let parcels = totals.into_iter().map(|(label, total)| {
        ((label % u64::from(processes)) as u32, [label, total].map(u64::to_le_bytes).concat())
    });
    let mut totals = HashMap::<[u8; 8], u64>::new();
    group.exchange(client, parcels, None, |_, parcel| {
        let (words, _) = parcel.bytes.as_chunks();
        *totals.entry(words[0]).or_default() += u64::from_le_bytes(words[1]);
        Ok(())
    })?;
    let squares = totals.values().map(|&total| (total as f64).powi(2)).sum();
    let sums = group.all_reduce(client, &[edges as f64, inside as f64, squares], Sum)?;
    if view.rank == 0 {
        let modularity = sums[1] / sums[0] - sums[2] / (2.0 * sums[0]).powi(2);
        println!("{vertices} vertices and {} edges have modularity {modularity}", sums[0]);
    }
    Ok(group.close(client)?)
}
