//! Recomputes the modularity of a result that is too large for one machine. It shares no code with the job.
//!
//!     modularity PROCESSES COMMUNITIES < EDGES
//!
//! Start it PROCESSES times, on any machines of the cluster that `FARLINE_CLUSTER` names. Give each a share of the
//! "vertex community" lines, or /dev/null, and a share of the "vertex vertex" lines, as from
//! `farline louvain --write-graph /dev/stdout --parts PROCESSES --part N`. The vertices must be numbered from 0.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use farline::{Client, Schema, Table, Type, Updates};
use farline_group::{Group, Operation::Sum, Plan};

const NAME: &str = "modularity";
const CHUNK_LINES: usize = 250_000;
const CHUNK_RECORDS: usize = 16_384;
/// A record for each vertex would take minutes to write. So each of these fields has the labels of two, and zero stands for none.
const FIELDS: [&str; 4] = ["a", "b", "c", "d"];
const RECORD_LABELS: u32 = 2 * FIELDS.len() as u32;

/// A vertex's record, its field there, and its lowest bit in that.
fn place(vertex: u32) -> (u64, usize, u32) {
    ((vertex / RECORD_LABELS).into(), (vertex % RECORD_LABELS / 2) as usize, vertex % 2 * u32::BITS)
}

fn read_pairs(input: &mut impl BufRead, most: usize) -> Result<Vec<[u32; 2]>> {
    let (mut pairs, mut line) = (Vec::new(), String::new());
    while pairs.len() < most && input.read_line(&mut line)? > 0 {
        let (first, second) = line.trim_ascii_end().split_once(' ').context("a line needs two numbers")?;
        pairs.push([first.parse()?, second.parse()?]);
        line.clear();
    }
    Ok(pairs)
}

/// They are added, since other processes may have the rest of a record.
fn store_labels(client: &mut Client, table: &Table, mut lines: Vec<[u32; 2]>) -> Result<()> {
    lines.sort_unstable();
    let records = Vec::from_iter(lines.chunk_by(|one, next| place(one[0]).0 == place(next[0]).0));
    for chunk in records.chunks(CHUNK_RECORDS) {
        let ids = Vec::from_iter(chunk.iter().map(|lines| place(lines[0][0]).0));
        let mut columns = FIELDS.map(|_| vec![0; chunk.len()]);
        for (row, lines) in chunk.iter().enumerate() {
            for &[vertex, community] in *lines {
                let (_, field, bit) = place(vertex);
                columns[field][row] |=
                    u64::from(community.checked_add(1).context("a community is too high")?) << bit;
            }
        }
        let mut updates = Updates::new();
        for (name, column) in FIELDS.iter().zip(&columns) {
            updates.add(&ids, table.field::<u64>(name)?, column);
        }
        for result in client.update_each(&updates)? {
            let _unconditional = result?;
        }
    }
    Ok(())
}

/// Replaces each vertex by its label. Returns the label of each distinct one, with how often that vertex came.
fn look_up(client: &mut Client, table: &Table, ends: &mut [u32]) -> Result<Vec<(u32, u64)>> {
    let (mut by_field, mut counts) = (FIELDS.map(|_| Vec::new()), Vec::new());
    ends.iter().zip(0u32..).for_each(|(&vertex, at)| by_field[place(vertex).1].push((vertex, at)));
    for (name, mut wanted) in FIELDS.into_iter().zip(by_field).filter(|(_, wanted)| !wanted.is_empty()) {
        wanted.sort_unstable_by_key(|&(vertex, _)| vertex);
        let (runs, field) = (wanted.chunk_by(|one, next| one.0 == next.0), table.field::<u64>(name)?);
        let records =
            client.read_fields(&table.select([name])?, None, runs.clone().map(|run| place(run[0].0).0))?;
        for (index, run) in runs.enumerate() {
            let label = (records.get(index, field) >> place(run[0].0).2) as u32;
            ensure!(label > 0, "vertex {} has no community", run[0].0);
            run.iter().for_each(|&(_, at)| ends[at as usize] = label);
            counts.push((label, run.len() as u64));
        }
    }
    Ok(counts)
}

fn sum_by_label(mut counts: Vec<(u32, u64)>) -> Vec<(u32, u64)> {
    counts.sort_unstable_by_key(|&(label, _)| label);
    counts
        .chunk_by(|one, next| one.0 == next.0)
        .map(|run| (run[0].0, run.iter().map(|it| it.1).sum()))
        .collect()
}

/// The sum of the squares of the totals of this process's share of the communities.
fn sum_squares(client: &mut Client, group: &mut Group, counts: Vec<(u32, u64)>) -> Result<f64> {
    let shares = group.plan().partitions;
    // Within a share a label travels as its step from the last, which is short.
    let mut parcels = vec![(0, Vec::new()); shares as usize];
    for (label, count) in sum_by_label(counts) {
        let (last, steps) = &mut parcels[(label % shares) as usize];
        steps.push((label / shares - std::mem::replace(last, label / shares), count));
    }
    let parcels = parcels.iter().map(|(_, steps)| postcard::to_stdvec(steps).expect("it is plain data"));
    let mut received = Vec::new();
    group.exchange(client, (0..).zip(parcels), None, |_, parcel| {
        let mut label = parcel.partition;
        for (step, count) in
            postcard::from_bytes::<Vec<(u32, u64)>>(parcel.bytes).expect("it was encoded above")
        {
            label += step * shares;
            received.push((label, count));
        }
        Ok(())
    })?;
    Ok(sum_by_label(received).into_iter().map(|(_, total)| (total as f64).powi(2)).sum())
}

fn main() -> Result<()> {
    let [_, processes, path] = &Vec::from_iter(std::env::args())[..] else {
        bail!("usage: modularity PROCESSES COMMUNITIES < EDGES")
    };
    let processes: u32 = processes.parse()?;
    let own = read_pairs(&mut BufReader::new(File::open(path)?), usize::MAX)?;

    let client = &mut farline_workers::connect(&Client::from_environment()?.cluster())?;
    let (silence, window_bytes) = (Duration::from_secs(120), 4 << 20);
    let plan = Plan { min_members: processes, silence, window_bytes, ..Plan::new(processes) };
    let mut group = Group::new(client, NAME, "", &plan)?;
    let view = group.join(client)?.context("drop the tables modularity/* of the last check first")?;
    let client = &mut *view.enter(client);
    let vertices = group.all_reduce(client, &[own.len() as u64], Sum)?[0];
    let schema = FIELDS.into_iter().fold(Schema::new(), |schema, name| schema.counter(name, Type::U64));
    let record_count = vertices.div_ceil(RECORD_LABELS.into());
    if view.rank == 0 {
        group.table(client, "labels", &schema, record_count)?;
    }
    group.barrier(client)?;
    let table = group.table(client, "labels", &schema, record_count)?;
    store_labels(client, &table, own)?;
    group.barrier(client)?;

    let (mut edges, mut inside, mut counts) = (0, 0, Vec::new());
    loop {
        let mut chunk = read_pairs(&mut std::io::stdin().lock(), CHUNK_LINES)?;
        if chunk.is_empty() {
            break;
        }
        counts.extend(sum_by_label(look_up(client, &table, chunk.as_flattened_mut())?));
        edges += chunk.len();
        inside += chunk.iter().filter(|[one, other]| one == other).count();
    }
    let squares = sum_squares(client, &mut group, counts)?;
    let sums = group.all_reduce(client, &[edges as f64, inside as f64, squares], Sum)?;
    if view.rank == 0 {
        let modularity = sums[1] / sums[0] - sums[2] / (2.0 * sums[0]).powi(2);
        println!("{vertices} vertices and {} edges have modularity {modularity}", sums[0]);
    }
    Ok(group.close(client)?)
}
