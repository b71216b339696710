//! The Rust examples of `docs/guide.md`. One test runs them, and another holds the guide to this text.

use std::time::Duration;

use farline::Comparison::{Equal, GreaterOrEqual, Less};
use farline::{Client, Completion, Error, Outcome, Schema, Type, Update, Updates};

use crate::documents::{GUIDE, assert_rust_is_in};
use crate::lab::Lab;

#[test]
fn the_examples_of_the_guide_are_those_below() {
    assert_rust_is_in(GUIDE, concat!(include_str!("first_program.rs"), include_str!("guide.rs")));
}

#[test]
fn the_examples_of_the_guide_run() -> farline::Result<()> {
    let lab = Lab::new();
    let cluster = lab.cluster.name();

    let mut client = Client::connect(cluster)?;
    let schema = Schema::new().plain("label", Type::U64).plain("weight", Type::I64);
    let graph = client.create_table("graph", &schema.counter("total", Type::I64), 100_000)?;
    let label = graph.field::<u64>("label")?;
    let weight = graph.field::<i64>("weight")?;
    let total = graph.field::<i64>("total")?;

    // Every vertex weighs 5, and starts in a community of its own.
    let bytes: Vec<u8> = (0..100_000).flat_map(|id| [id, 5, 5]).flat_map(u64::to_le_bytes).collect();
    client.load(&graph, 0, &bytes)?;

    let records = client.read(&graph, &[7, 42])?;
    let (old, amount) = (records.get(0, label), records.get(0, weight));
    assert_eq!((old, amount, records.get(1, total)), (7, 5, 5));

    let labels = graph.select(["label"])?;
    let records = client.read_fields(&labels, None, 100..200)?;
    assert_eq!(records.get(3, label), 103);
    assert!(records.values(label).eq(100..200));

    let mut update = Update::new();
    update.require(7, label, Equal, old).require(7, weight, Equal, amount);
    update.set(7, label, 42).add(old, total, -amount).add(42, total, amount);
    assert_eq!(client.update(update.clone())?, Outcome::Committed);
    // The label is no longer what was read, so the same move cannot happen twice.
    assert_eq!(client.update(update)?, Outcome::Refused { condition: 0 });

    let mut update = Update::new();
    update.require(6, weight, GreaterOrEqual, 1).add(6, weight, -1).add(6, total, -1);
    let outcome = match client.update(update) {
        Ok(outcome) => Some(outcome),
        Err(Error::TimedOut(_) | Error::Paused) => None, // it did not happen, and never will
        Err(Error::Unknown { update: Some(id), .. }) => client.outcome(id)?,
        Err(other) => return Err(other),
    };
    assert_eq!(outcome, Some(Outcome::Committed));

    let vertex = client.read(&graph, &[7])?;
    let community = client.read_at(vertex.snapshot(), [graph.record(vertex.get(0, label))])?;
    assert_eq!(community.get(0, total), 10);

    let snapshot = client.snapshot_of(&graph)?;
    let mut update = Update::new();
    update.set(9, weight, 6).add(9, total, 1);
    assert_eq!(client.update(update)?, Outcome::Committed);
    assert_eq!(client.read_at(snapshot, [graph.record(9)])?.get(0, weight), 5);

    let left = client.transact(|transaction| {
        let (old, amount) = (transaction.get(8, label)?, transaction.get(8, weight)?);
        let new = transaction.get(7, label)?; // vertex 8 follows vertex 7
        transaction.set(8, label, new);
        transaction.add(old, total, -amount);
        transaction.add(new, total, amount);
        Ok(old)
    })?;
    assert_eq!(left, 8);

    let rooms = client.create_table("rooms", &Schema::new().bounded("size", Type::U32), 10)?;
    let size = rooms.field::<u32>("size")?;
    assert_eq!(client.fetch_add(3, size, 39)?, 0);

    let mut join = Update::new();
    let place = join.require(3, size, Less, 40).fetch_add(3, size, 1);
    assert_eq!((client.update(join.clone())?, place.get()), (Outcome::Committed, Some(39)));
    assert_eq!((client.update(join)?, place.get()), (Outcome::Refused { condition: 0 }, None));

    let (mut ids, mut committed) = (1000..21_000, 0);
    while !ids.is_empty() || client.in_flight() > 0 {
        for id in ids.by_ref().take(4096 - client.in_flight()) {
            let mut update = Update::new();
            update.require(id, label, Equal, id).set(id, label, 42);
            update.add(id, total, -5).add(42, total, 5);
            client.submit_update(id, update)?;
        }
        client.poll(Duration::from_millis(10));
        while let Some(completion) = client.next_completion() {
            if let Completion::Update { result, .. } = completion {
                committed += i64::from(result? == Outcome::Committed);
            }
        }
    }
    assert_eq!(client.read(&graph, &[42])?.get(0, total), 15 + 5 * committed);
    assert_eq!(committed, 20_000);

    let vertices = [30_000, 30_001, 30_002];
    let sets = client.read_each(vertices.map(|vertex| [graph.record(vertex), graph.record(43)]))?;
    let old: Vec<u64> = sets.iter().map(|set| set.get(0, label)).collect();

    let mut moves = Updates::new();
    moves.require(&vertices, label, Equal, &old).set(&vertices, label, 43);
    moves.add(&old, total, -5).add(43, total, 5);
    // The first row also adds to two more records, the second to none, and the third to one.
    moves.add(&[50, 51, 52], weight, 1).with_lengths(&[2, 0, 1]);
    for result in client.update_each(&moves)? {
        assert_eq!(result?, Outcome::Committed);
    }
    let after = client.read(&graph, &[43, 52])?;
    assert_eq!((after.get(0, total), after.get(1, weight)), (20, 6));

    let grown = client.grow_table(&graph, 200_000)?;
    assert_eq!((grown.record_count(), graph.record_count()), (200_000, 100_000));
    assert_eq!(client.read(&graph, &[199_999])?.get(0, label), 0);
    Ok(())
}
