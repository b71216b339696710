//! Times one feature through Rust, for `table.py`. `worker.c` and `worker.py` do the same work.
//!
//! Arguments: the feature, the size of a call, and the seconds. It prints the items done, the seconds, and the CPU's seconds.

use farline::{
    Client, Column, Comparison::Equal, Completion, Field, Outcome, Result, Table, Update, Updates,
};
use rustix::time::{ClockId, clock_gettime};
use std::hint::black_box;
use std::time::{Duration, Instant};

const SET: usize = 7;
const LENGTH_MAX: usize = 15;

struct Worker {
    client: Client,
    graph: Table,
    label: Field<u64>,
    weight: Field<i64>,
    total: Field<i64>,
    size: usize,
    /// What a load writes.
    records: Vec<u8>,
}

fn draw(count: usize, limit: u64) -> Vec<u64> {
    let mut random = fastrand::Rng::new();
    (0..count).map(|_| random.u64(..limit)).collect()
}

impl Worker {
    /// Makes one call, or one round of them, and returns how many items that was.
    fn call(&mut self, feature: &str) -> Result<usize> {
        let Worker { ref mut client, ref graph, weight, total, size, .. } = *self;
        let ids = |count| draw(count, graph.record_count());
        let record = |&id: &u64| graph.record(id);
        match feature {
            "read" => drop(client.read(graph, &ids(size))?),
            "read_each" => {
                drop(client.read_each(ids(SET * size).chunks(SET).map(|set| set.iter().map(record)))?)
            }
            "snapshot" => {
                let snapshot = client.snapshot_of(graph)?;
                client.read_at(snapshot, ids(size).iter().map(record))?;
            }
            "update" => {
                let mut update = Update::new();
                ids(size).into_iter().for_each(|id| _ = update.add(id, total, 1));
                assert_eq!(client.update(update)?, Outcome::Committed);
            }
            "update_each" => {
                let mut updates = Updates::new();
                updates.add(ids(size), weight, 1).add(ids(size), total, -1);
                client.update_each(&updates)?.into_iter().try_for_each(|row| row.map(drop))?;
            }
            "varying" => {
                let lengths = Vec::from_iter((0..size).map(|_| fastrand::usize(1..=LENGTH_MAX)));
                let mut updates = Updates::new();
                updates
                    .add(ids(size), weight, 1)
                    .add(ids(lengths.iter().sum()), total, 1)
                    .with_lengths(&lengths);
                client.update_each(&updates)?.into_iter().try_for_each(|row| row.map(drop))?;
            }
            "transact" => {
                let ids = ids(size);
                client.transact(|transaction| {
                    transaction.fetch(ids.iter().map(record))?;
                    ids.iter().try_for_each(|&id| {
                        transaction.get(id, weight).map(|it| transaction.set(id, weight, it + 1))
                    })
                })?;
            }
            "moves" => return self.moves(),
            "load" => {
                self.records.resize(size * graph.record_bytes(), 1);
                client.load(graph, 0, &self.records)?;
            }
            "export" => client.export(graph, |_, records| Ok(_ = black_box(records)))?,
            other => panic!("there is no feature {other}"),
        }
        Ok(size)
    }

    /// Reads the vertices, their targets and other vertices. The moves commit during the next round's read.
    fn moves(&mut self) -> Result<usize> {
        let Worker { ref mut client, ref graph, label, weight, total, size, .. } = *self;
        let count = graph.record_count();
        let (vertices, new) = (draw(size, count), draw(size, count / 100));
        let found = client.read(graph, &[&vertices[..], &new, &draw((SET - 2) * size, count)].concat())?;
        let mut committed = 0;
        while client.in_flight() > 0 {
            client.poll(Duration::MAX);
            while let Some(Completion::Update { result, .. }) = client.next_completion() {
                committed += usize::from(result? == Outcome::Committed);
            }
        }
        let (old, amounts): (Vec<_>, Vec<_>) =
            (0..size).map(|it| (found.get(it, label), found.get(it, weight))).unzip();
        let mut moves = Updates::new();
        moves.require(&vertices, label, Equal, &old).set(&vertices, label, &new);
        moves.add(&old, total, Column::from_iter(amounts.iter().map(|it| -it))).add(&new, total, &amounts);
        client.submit_update_each(0.., &moves).map(|()| committed)
    }
}

fn cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

fn main() -> anyhow::Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [feature, size, seconds] = &arguments[..] else { anyhow::bail!("table.py runs this") };
    let (size, seconds, mut client) = (size.parse()?, seconds.parse()?, Client::from_environment()?);
    let graph = client.open_table("graph")?;
    let (label, weight, total) = (graph.field("label")?, graph.field("weight")?, graph.field("total")?);
    let mut worker = Worker { client, graph, label, weight, total, size, records: Vec::new() };
    worker.call(feature)?;
    let (mut items, started, cpu_before) = (0, Instant::now(), cpu_seconds());
    while started.elapsed().as_secs_f64() < seconds {
        items += worker.call(feature)?;
    }
    println!("{items} {} {}", started.elapsed().as_secs_f64(), cpu_seconds() - cpu_before);
    Ok(())
}
