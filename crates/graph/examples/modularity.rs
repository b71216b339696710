//! Recomputes the modularity of a result that is too large for one machine. It shares no code with the job.
//!
//!     modularity PROCESSES COMMUNITIES < EDGES
//!
//! Start it PROCESSES times, on any machines of the cluster that `FARLINE_CLUSTER` names. Give each a share of the
//! "vertex community" lines, or /dev/null, and a share of the "vertex vertex" lines, as from
//! `farline louvain --write-graph /dev/stdout --parts PROCESSES --part N`. The vertices must be numbered from 0,
//! and each community must have the number of some vertex.

use std::collections::HashMap;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use farline::{Client, Schema, Type, Updates};
use farline_group::{Group, Operation::Sum, Plan};

const NAME: &str = "modularity";
const CHUNK_LINES: usize = 60_000;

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
    let record =
        |line| pair(line).map(|[vertex, community]| (vertex, u128::from(community + 1).to_le_bytes()));
    let own = BufReader::new(File::open(path)?).lines().map(record).collect::<Result<Vec<_>>>()?;

    let client = &mut farline_workers::connect(&Client::from_environment()?.cluster())?;
    let plan = Plan { min_members: processes, silence: Duration::from_secs(120), ..Plan::new(processes) };
    let mut group = Group::new(client, NAME, &plan)?;
    let view = group.join(client)?.context("drop the tables modularity/* of the last check first")?;
    let vertices = group.all_reduce(client, &[own.len() as u64], Sum)?[0];
    let schema = Schema::new().counter("label", Type::U64).counter("total", Type::U64);
    if view.rank == 0 {
        group.table(client, "labels", &schema, vertices)?;
    }
    group.barrier(client)?;
    let table = group.table(client, "labels", &schema, vertices)?;
    client.load_scattered(&table, own.iter().map(|(vertex, label)| (*vertex, &label[..])))?;
    group.barrier(client)?;

    let (label, total) = (table.field::<u64>("label")?, table.field::<u64>("total")?);
    let (only_labels, only_totals) = (table.select(["label"])?, table.select(["total"])?);
    let (mut lines, mut totals) = (std::io::stdin().lines().peekable(), HashMap::<u64, u64>::new());
    let (mut edges, mut inside) = (0u64, 0);
    while lines.peek().is_some() {
        let chunk = lines.by_ref().take(CHUNK_LINES).map(pair).collect::<Result<Vec<_>>>()?;
        let mut ids = chunk.concat();
        ids.sort_unstable();
        ids.dedup();
        let records = client.read_fields(&only_labels, None, ids.iter().copied())?;
        for ends in chunk {
            let labels = ends.map(|end| records.get(ids.partition_point(|&id| id < end), label));
            ensure!(!labels.contains(&0), "an end of {ends:?} has no community");
            labels.into_iter().for_each(|label| *totals.entry(label - 1).or_default() += 1);
            edges += 1;
            inside += u64::from(labels[0] == labels[1]);
        }
    }

    let (communities, amounts): (Vec<u64>, Vec<u64>) = totals.into_iter().unzip();
    for result in client.update_each(Updates::new().add(&communities, total, &amounts))? {
        let _unconditional = result?;
    }
    group.barrier(client)?;
    let mut squares = 0.0;
    for first in (0..vertices).step_by(CHUNK_LINES).skip(view.rank).step_by(view.members.len()) {
        let records =
            client.read_fields(&only_totals, None, first..vertices.min(first + CHUNK_LINES as u64))?;
        squares += (0..records.len()).map(|at| (records.get(at, total) as f64).powi(2)).sum::<f64>();
    }
    let sums = group.all_reduce(client, &[edges as f64, inside as f64, squares], Sum)?;
    if view.rank == 0 {
        let modularity = sums[1] / sums[0] - sums[2] / (2.0 * sums[0]).powi(2);
        println!("{vertices} vertices and {} edges have modularity {modularity}", sums[0]);
    }
    Ok(group.close(client)?)
}
