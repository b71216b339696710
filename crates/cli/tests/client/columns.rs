//! The calls that take many read sets or many updates.

use std::time::Duration;

use farline::Comparison::{Equal, Less};
use farline::{
    Bytes, Client, Column, Completion, Error, Field, Outcome, Schema, Table, Type, Update, Updates,
};
use farline_transport::Disorder;
use rustix::process::Signal;

use crate::common::{PATIENCE, cluster, complete, connect, signal, stop};

fn numbers(client: &mut Client, name: &str, count: u64) -> (Table, [Field<u64>; 2]) {
    let schema = Schema::new().plain("plain", Type::U64).counter("counter", Type::U64);
    let table = client.create_table(name, &schema, count).unwrap();
    let fields = ["plain", "counter"].map(|name| table.field(name).unwrap());
    (table, fields)
}

fn all(client: &mut Client, table: &Table, field: Field<u64>) -> Vec<u64> {
    let records = client.read_set((0..table.record_count()).map(|id| table.record(id))).unwrap();
    (0..records.len()).map(|index| records.get(index, field)).collect()
}

fn outcomes(client: &mut Client, updates: &Updates) -> Vec<Outcome> {
    client.update_each(updates).unwrap().into_iter().map(Result::unwrap).collect()
}

#[test]
fn rows_do_what_single_updates_do_with_every_type_and_length() {
    const ROWS: usize = 300;
    let cluster = cluster(Disorder::Mild);
    let mut client = connect(&cluster);
    let schema = Schema::new().plain("byte", Type::U8).plain("name", Type::Bytes(13));
    let schema = schema.plain("small", Type::I16).counter("float", Type::F32).counter("total", Type::I64);
    let mut random = fastrand::Rng::with_seed(1);
    let own = Vec::from_iter(0..ROWS as u64);
    // Some rows name one record twice.
    let other =
        Vec::from_iter(own.iter().map(|&id| if id % 3 == 0 { id } else { random.u64(..ROWS as u64) }));
    let smalls = Vec::from_iter((0..ROWS).map(|_| random.i16(-9..99)));
    let names = Vec::from_iter((0..13 * ROWS).map(|_| random.u8(..) * u8::from(random.u8(..) < 30)));
    let lengths = Vec::from_iter((0..ROWS).map(|_| random.usize(..5)));
    let many = Vec::from_iter((0..lengths.iter().sum()).map(|_| random.u64(..ROWS as u64)));

    for varies in [false, true] {
        let [by_rows, singly] = [true, false].map(|is_by_rows| {
            let table = client.create_table(&format!("{varies}-{is_by_rows}"), &schema, ROWS as u64).unwrap();
            let (name, small) = (table.field::<Bytes>("name").unwrap(), table.field::<i16>("small").unwrap());
            let (float, total) = (table.field::<f32>("float").unwrap(), table.field::<i64>("total").unwrap());
            let mut updates = Updates::new();
            updates.require(&own, small, Less, &smalls).require(&own, name, Less, Column::each(&names));
            updates.set(&own, name, Column::each(&names)).add(&own, small, &smalls);
            updates.add(&other, float, 0.5).add(7, total, -3);
            if varies {
                updates.add(&many, total, 5).with_lengths(&lengths);
            }
            let mut many = many.iter().filter(|_| varies);
            let mut single = |row: usize| {
                let (id, bytes, mut update) = (own[row], &names[13 * row..][..13], Update::new());
                update.require(id, small, Less, smalls[row]).require(id, name, Less, bytes);
                update.set(id, name, bytes).add(id, small, smalls[row]);
                update.add(other[row], float, 0.5).add(7, total, -3);
                many.by_ref().take(lengths[row]).for_each(|&id| _ = update.add(id, total, 5));
                update
            };
            let ended = match is_by_rows {
                true => outcomes(&mut client, &updates),
                false => (0..ROWS).map(|row| client.update(single(row)).unwrap()).collect(),
            };
            let records = client.read(&table, &own).unwrap();
            (ended, Vec::from_iter((0..ROWS).map(|index| records.bytes(index).to_vec())))
        });
        assert_eq!(by_rows, singly);
        let kinds =
            [Outcome::Committed, Outcome::Refused { condition: 0 }, Outcome::Refused { condition: 1 }];
        assert!(kinds.iter().all(|kind| by_rows.0.contains(kind)));
    }
}

#[test]
fn more_rows_than_fit_in_flight_each_get_their_own_result() {
    const ROWS: u64 = 50_000;
    let cluster = cluster(Disorder::Mild);
    let mut client = connect(&cluster);
    let (table, [plain, counter]) = numbers(&mut client, "numbers", ROWS);
    let ids = Vec::from_iter(0..ROWS);
    let mut updates = Updates::new();
    updates
        .require(&ids, plain, Equal, Column::from_iter(ids.iter().map(|id| id % 7)))
        .set(&ids, plain, &ids);
    let expected = |id| if id % 7 == 0 { Outcome::Committed } else { Outcome::Refused { condition: 0 } };

    // What is submitted meanwhile is neither taken by the blocking calls nor in their way.
    client.submit_update_each(ROWS.., Updates::new().add(&ids, counter, &ids)).unwrap();
    assert!(outcomes(&mut client, &updates).into_iter().eq((0..ROWS).map(expected)));
    let set = |row: u64| (row..ROWS).take(row as usize % 4);
    let named = |row| set(row).map(|id| table.record(id));
    let check = |row, records: &farline::Records| {
        let found = (0..records.len()).map(|index| records.get(index, plain));
        assert!(found.eq(set(row).map(|id| if id % 7 == 0 { id } else { 0 })));
    };
    client.submit_read_each((0..ROWS).map(|row| (row, named(row)))).unwrap();
    let sets = client.read_each((0..ROWS).map(named)).unwrap();
    assert_eq!((sets.len() as u64, client.in_flight() as u64), (ROWS, 2 * ROWS));
    (0..).zip(&sets).for_each(|(row, records)| check(row, records));

    let mut tags = Vec::new();
    for completion in complete(&mut client, 2 * ROWS as usize) {
        let (Completion::Read { tag, .. } | Completion::Update { tag, .. }) = completion;
        tags.push(tag);
        match completion {
            Completion::Read { result, .. } => check(tag, &result.unwrap()),
            Completion::Update { result, .. } => assert_eq!(result.unwrap(), Outcome::Committed),
        }
    }
    tags.sort_unstable();
    assert!(tags.into_iter().eq(0..2 * ROWS));
    assert_eq!((all(&mut client, &table, counter), client.in_flight()), (ids, 0));
}

#[test]
fn a_mistake_in_any_row_stops_them_all() {
    let cluster = cluster(Disorder::Mild);
    let mut client = connect(&cluster);
    let (table, [plain, counter]) = numbers(&mut client, "numbers", 3);
    let untyped = table.field("plain").unwrap();
    for (updates, complaint) in [
        (Updates::new().set(&[0, 1, 3], plain, 1), "id 3 is out of range"),
        (Updates::new().set(&[0, 1], plain, &[1, 2, 3]), "2 ids but 3 values"),
        (Updates::new().set(&[0, 1], plain, 1).add(&[0], counter, 1), "1 rows, but an earlier field 2"),
        (Updates::new().set(&[0, 1], plain, 1).require(0, counter, Equal, 0), "is a counter"),
        (Updates::new().add_untyped(0, untyped, Column::each(&[1; 9])), "the 9 given"),
        (Updates::new().add_untyped(0, untyped, Column::all(&[1; 16])), "the 16 given"),
        (Updates::new().set(&[0, 1], plain, 1).with_lengths(&[1, 2]), "add up to 3"),
        (Updates::new().add(0, plain, 1).with_lengths(&[2, usize::MAX]), "add up to"),
        (Updates::new().add(vec![0; 140_000], plain, 1).with_lengths(&[1, 139_999]), "at most 131072"),
    ] {
        for error in
            [client.update_each(updates).unwrap_err(), client.submit_update_each(0.., updates).unwrap_err()]
        {
            assert!(matches!(&error, Error::Invalid(message) if message.contains(complaint)), "{error}");
        }
    }
    assert!(client.submit_update_each([5], Updates::new().set(&[0, 1], plain, 1)).is_err());
    assert!(client.submit_read_each([0, 3].map(|id| (id, [table.record(id)]))).is_err());
    assert!(client.read_each([0, 3].map(|id| [table.record(id)])).is_err());
    assert_eq!(outcomes(&mut client, Updates::new().set(&[], plain, 1).add(0, counter, 1)), []);
    assert_eq!(client.in_flight(), 0);
    assert_eq!([plain, counter].map(|field| all(&mut client, &table, field)), [[0; 3]; 2]);
}

#[test]
fn rows_sign_the_guard_and_are_fenced_by_it() {
    let cluster = cluster(Disorder::Mild);
    let mut client = connect(&cluster);
    let (table, [plain, _]) = numbers(&mut client, "numbers", 3);
    let (guard, [_, signs]) = numbers(&mut client, "guard", 1);
    client.set_guard(signs, 0).unwrap();
    let mut updates = Updates::new();
    assert_eq!(outcomes(&mut client, updates.add(&[0, 1, 2], plain, 1)), [Outcome::Committed; 3]);
    assert_eq!(all(&mut client, &guard, signs), [1]);
    connect(&cluster).drop_table(&guard).unwrap();
    let results = client.update_each(&updates).unwrap();
    assert!(results.iter().all(|result| matches!(result, Err(Error::GroupChanged { .. }))), "{results:?}");
    assert_eq!(all(&mut client, &table, plain), [1; 3]);
}

#[test]
fn after_a_deadline_each_row_says_whether_it_happened() {
    const ROWS: u64 = 20_000;
    let cluster = cluster(Disorder::Mild);
    let mut client = connect(&cluster);
    let (table, [plain, counter]) = numbers(&mut client, "numbers", ROWS);
    assert_eq!(outcomes(&mut client, Updates::new().set(0, plain, 1)), [Outcome::Committed]);
    client.set_timeout(Duration::from_millis(200));
    cluster.pids().into_iter().for_each(stop);
    let results = client.update_each(Updates::new().add(Column::from_iter(0..ROWS), counter, 1)).unwrap();
    assert!(matches!(client.read_each((0..ROWS).map(|id| [table.record(id)])), Err(Error::TimedOut(_))));
    cluster.pids().into_iter().for_each(|pid| signal(pid, Signal::CONT));

    assert!(matches!(results.last(), Some(Err(Error::Failed(_)))));
    client.set_timeout(PATIENCE);
    let happened = Vec::from_iter(results.into_iter().map(|result| match result.unwrap_err() {
        Error::Unknown { update, .. } => u64::from(client.outcome(update.unwrap()).unwrap().is_some()),
        _ => 0,
    }));
    assert_eq!(all(&mut client, &table, counter), happened);
}
