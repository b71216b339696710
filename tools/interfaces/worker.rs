//! Times one feature through Rust, for `table.py`. `worker.c` and `worker.py` do the same work.
//!
//! Arguments: the folder with the inputs, the feature, the size of a call, the least seconds and calls, and the manner. It prints the
//! items done, the seconds, the CPU's seconds, and how many ids it has drawn. `features.py` says what each feature does.

use farline::Comparison::{Equal, Less};
use farline::{Client, Column, Completion, Field, Outcome, Records, Result, Table, Updates};
use farline_admin::{Admin, Restore};
use farline_group::{Applied, Group, Operation, Plan};
use rustix::time::{ClockId, clock_gettime};
use std::cell::Cell;
use std::time::{Duration, Instant};
use zerocopy::IntoBytes;

const SET: usize = 7;
const LENGTH_MAX: usize = 15;
const LIMIT: u64 = 40;
const MEMBERS: u32 = 4;
const TASKS: u64 = 10_000;

struct Worker {
    client: Client,
    graph: Table,
    fields: [Field<u64>; 7],
    size: usize,
    /// The ids to draw, twice over.
    pool: Vec<u64>,
    drawn: Cell<usize>,
    /// What a load writes.
    records: Vec<u8>,
    group: Option<Group>,
}

fn committed(client: &mut Client, updates: &Updates) -> Result<usize> {
    client.update_each(updates)?.into_iter().map(|row| Ok(usize::from(row? == Outcome::Committed))).sum()
}

impl Worker {
    /// Makes one call, or one round of them, and returns how many items that was.
    fn call(&mut self, feature: &str) -> Result<usize> {
        let Worker { ref mut client, ref graph, size, ref pool, ref drawn, .. } = *self;
        let ([id, label, weight, total, count, low, high], before) = (self.fields, drawn.get());
        let draw = |count| &pool[drawn.replace(drawn.get() + count) % (pool.len() / 2)..][..count];
        let record = |&id: &u64| graph.record(id);
        let check = |found: &Records, ids: &[u64]| {
            assert!((0..found.len()).map(|it| found.get(it, id)).eq(ids.iter().copied()))
        };
        let (ids, mut updates) = (draw(size), Updates::new());
        let additions = || Updates::new().add(ids, total, 1).as_one();
        match (feature, &mut self.group) {
            ("read", _) => check(&client.read(graph, ids)?, ids),
            ("fields", _) => {
                check(&client.read_fields(&graph.select(["id"])?, None, ids.iter().copied())?, ids)
            }
            ("range", _) => {
                let range = ids[0] / 2..ids[0] / 2 + size as u64;
                check(&client.read_range(graph, range.clone())?, &Vec::from_iter(range));
            }
            ("read_each", _) => {
                let sets = draw(SET * size).chunks(SET);
                let found = client.read_each(sets.clone().map(|set| set.iter().map(record)))?;
                sets.enumerate().for_each(|(row, ids)| check(&found[row], ids));
            }
            ("snapshot", _) => {
                let snapshot = client.snapshot_of(graph)?;
                check(&client.read_at(snapshot, ids.iter().map(record))?, ids);
            }
            ("update", _) => assert_eq!(client.update(additions())?, Outcome::Committed),
            ("update_each", _) => {
                assert_eq!(committed(client, updates.add(ids, weight, 1).add(draw(size), total, 1))?, size)
            }
            ("varying", _) => {
                let lengths = Vec::from_iter(ids.iter().map(|&id| 1 + id as usize % LENGTH_MAX));
                updates.add(ids, weight, 1).add(draw(lengths.iter().sum()), total, 1).with_lengths(&lengths);
                assert_eq!(committed(client, &updates)?, size);
            }
            ("bounded", _) => {
                _ = committed(client, updates.require(ids, count, Less, LIMIT).add(ids, count, 1))?
            }
            ("min_max", _) => {
                let values = draw(size);
                assert_eq!(committed(client, updates.min(ids, low, values).max(ids, high, values))?, size);
            }
            ("fetch_add", _) => {
                let (receipts, mut seen) = (updates.fetch_add(vec![0; size], count, 1), vec![false; size]);
                committed(client, &updates)?;
                (0..size).flat_map(|row| receipts.get(row)).for_each(|it| seen[it as usize - before] = true);
                assert!(!seen.contains(&false));
            }
            ("transact", _) => client.transact(|transaction| {
                transaction.fetch(ids.iter().map(record))?;
                for &it in ids {
                    assert_eq!(transaction.get(it, id)?, it);
                    transaction.add(it, weight, 1);
                }
                Ok(())
            })?,
            ("moves", _) => {
                let (read, new) = (draw(SET * size), ids);
                let found = client.read(graph, read)?;
                check(&found, read);
                let (earlier, vertices) = (await_moves(client)?, &read[..size]);
                let [old, amounts] =
                    [label, weight].map(|field| Vec::from_iter((0..size).map(|it| found.get(it, field))));
                updates
                    .require(vertices, label, Equal, &old)
                    .set(vertices, label, new)
                    .add(new, total, &amounts);
                updates.add(&old, total, Column::from_iter(amounts.iter().map(|it| it.wrapping_neg())));
                return client.submit_update_each(0.., &updates).map(|()| earlier);
            }
            ("load", _) => client.load(graph, 0, &self.records[..size * graph.record_bytes()])?,
            ("export", _) => {
                let mut expected = 0..size as u64;
                client.export(graph, |_, records| {
                    for record in records.chunks(graph.record_bytes()) {
                        assert_eq!(record.first_chunk().copied(), expected.next().map(u64::to_le_bytes));
                    }
                    Ok(())
                })?;
                assert!(expected.is_empty());
            }
            ("grow", _) => _ = client.grow_table(graph, graph.record_count() + drawn.get() as u64)?,
            ("checkpoint", _) => _ = client.checkpoint(|_| {})?,
            ("restore", _) => {
                farline_admin::restore(
                    &client.cluster(),
                    &Restore {
                        checkpoint: std::env::var("CHECKPOINT").ok(),
                        force: true,
                        ..Restore::default()
                    },
                    |_| {},
                )?;
            }
            ("barrier", Some(group)) => group.barrier(client)?,
            ("all_reduce", Some(group)) => {
                let sums = group.all_reduce(client, ids, Operation::Sum)?;
                assert!(ids.iter().map(|id| id * u64::from(MEMBERS)).eq(sums));
            }
            ("exchange", Some(group)) => {
                let mut whole = 0;
                group.exchange(client, (0..MEMBERS).map(|to| (to, ids.as_bytes())), None, |_, parcel| {
                    whole += u32::from(parcel.bytes == ids.as_bytes());
                    Ok(())
                })?;
                assert_eq!(whole, MEMBERS);
            }
            ("tasks", Some(group)) => {
                let task = group.claim(client, "tasks", "", TASKS)?.expect("there are plenty");
                assert_eq!(group.finish(client, "tasks", task, &additions())?, Applied::Now);
            }
            ("apply", Some(group)) => {
                let key = format!("{} {before}", std::process::id());
                assert_eq!(group.apply(client, key, &additions())?, Applied::Now);
            }
            _ => panic!("there is no feature {feature}"),
        }
        Ok(size)
    }
}

/// Returns how many have committed.
fn await_moves(client: &mut Client) -> Result<usize> {
    let mut committed = 0;
    while client.in_flight() > 0 {
        client.poll(Duration::MAX);
        while let Some(Completion::Update { result, .. }) = client.next_completion() {
            committed += usize::from(result? == Outcome::Committed);
        }
    }
    Ok(committed)
}

fn cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

fn main() -> anyhow::Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [folder, feature, size, seconds, calls, manner] = &arguments[..] else {
        anyhow::bail!("table.py runs this")
    };
    let (size, seconds, calls, mut client) =
        (size.parse()?, seconds.parse()?, calls.parse::<u64>()?, Client::from_environment()?);
    let graph = client.open_table("graph")?;
    let fields = ["id", "label", "weight", "total", "count", "low", "high"];
    let fields = fields.map(|name| graph.field(name).expect("table.py has made it"));
    let pool = Vec::from_iter(
        std::fs::read(format!("{folder}/ids"))?.as_chunks().0.iter().map(|&it| u64::from_le_bytes(it)),
    );
    let records = if feature == "load" { std::fs::read(format!("{folder}/records"))? } else { Vec::new() };
    let plan = Plan { min_members: MEMBERS, ..Plan::new(MEMBERS) };
    let mut group = (manner == "group").then(|| Group::new(&mut client, "timed", "", &plan)).transpose()?;
    let view = group.as_mut().map(|group| group.join(&mut client)).transpose()?.flatten();
    client.call_as(view.map(|view| view.caller));
    let mut worker = Worker { client, graph, fields, size, pool, drawn: Cell::new(0), records, group };
    worker.call(feature)?;
    let (started, cpu_before) = (Instant::now(), cpu_seconds());
    let turns = (0..).take_while(|&done| done < calls || started.elapsed().as_secs_f64() < seconds);
    let items: usize = turns.map(|_| worker.call(feature)).sum::<Result<_>>()?;
    println!(
        "{items} {} {} {}",
        started.elapsed().as_secs_f64(),
        cpu_seconds() - cpu_before,
        worker.drawn.get()
    );
    await_moves(&mut worker.client)?;
    Ok(worker.group.iter_mut().try_for_each(|group| group.close(&mut worker.client))?)
}
