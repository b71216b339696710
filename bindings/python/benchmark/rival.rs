//! The Rust worker that `moves.py` is measured against. It makes the same moves in the same way.
//!
//! Arguments: the table, the seconds, the moves in a round, and the records read for each.

use farline::{Client, Comparison::Equal, Completion, Outcome, Update};
use rustix::time::{ClockId, clock_gettime};
use std::time::{Duration, Instant};

fn cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

fn main() -> anyhow::Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [table, seconds, round, reads] = &arguments[..] else { anyhow::bail!("moves.py runs this") };
    let (seconds, round, reads): (f64, usize, usize) = (seconds.parse()?, round.parse()?, reads.parse()?);
    let mut client = Client::from_environment()?;
    let graph = client.open_table(table)?;
    let (label, weight) = (graph.field::<u64>("label")?, graph.field::<i64>("weight")?);
    let (total, count) = (graph.field::<i64>("total")?, graph.field::<i64>("count")?);
    let (records, mut random) = (graph.record_count(), fastrand::Rng::new());

    let (mut moves, started, cpu_before) = (0, Instant::now(), cpu_seconds());
    while started.elapsed().as_secs_f64() < seconds {
        // The vertices, their targets, and other vertices.
        let limit = |index| if index / round == 1 { records / 100 } else { records };
        let ids: Vec<_> = (0..round * reads).map(|index| random.u64(..limit(index))).collect();
        let found = client.read(&graph, &ids)?;
        moves += drain(&mut client)?;
        for index in 0..round {
            let (vertex, new) = (ids[index], ids[round + index]);
            let (old, amount) = (found.get(index, label), found.get(index, weight));
            if old != new {
                let mut update = Update::new();
                update.require(vertex, label, Equal, old).set(vertex, label, new);
                update
                    .add(old, total, -amount)
                    .add(old, count, -1)
                    .add(new, total, amount)
                    .add(new, count, 1);
                client.submit_update(0, update)?;
            }
        }
    }
    moves += drain(&mut client)?;
    println!("{moves} {} {}", started.elapsed().as_secs_f64(), cpu_seconds() - cpu_before);
    Ok(())
}

/// Waits for the updates in flight, and counts those that were committed.
fn drain(client: &mut Client) -> farline::Result<u64> {
    let mut committed = 0;
    while client.in_flight() > 0 {
        client.poll(Duration::MAX);
        while let Some(Completion::Update { result, .. }) = client.next_completion() {
            committed += u64::from(result? == Outcome::Committed);
        }
    }
    Ok(committed)
}
