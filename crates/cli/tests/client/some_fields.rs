//! Reads and exports of some fields, and of ranges of ids.

use std::ops::Range;
use std::time::Duration;

use farline::{Bytes, Client, Completion, Schema, Table, Type, Update};
use farline_transport::Disorder;

use crate::common::{cluster, connect};

/// `wide` reaches over two lines, and `last` is in the third. Each byte of a record is its id plus its offset.
fn loaded(client: &mut Client) -> Table {
    let schema =
        Schema::new().plain("small", Type::U8).plain("wide", Type::Bytes(100)).plain("last", Type::U32);
    let table = client.create_table("t", &schema, 1000).unwrap();
    client.load(&table, 0, &Vec::from_iter((0..1000).flat_map(|id| bytes(id, 0..108)))).unwrap();
    table
}

fn bytes(id: u64, offsets: Range<u64>) -> Vec<u8> {
    offsets.map(|offset| (id + offset) as u8).collect()
}

#[test]
fn they_are_read_submitted_and_exported() {
    let cluster = cluster(Disorder::Mild);
    let mut client = connect(&cluster);
    let table = loaded(&mut client);
    let (wide, last) = (table.field::<Bytes>("wide").unwrap(), table.field::<u32>("last").unwrap());
    let whole = client.read_range(&table, 998..1000).unwrap();
    assert_eq!((whole.len(), whole.bytes(1)), (2, &bytes(999, 0..108)[..]));

    let records = client.read_fields(&table.select(["wide"]).unwrap(), None, [7, 3, 7]).unwrap();
    assert_eq!(
        [0, 1, 2].map(|index| records.get(index, wide).to_vec()),
        [7, 3, 7].map(|id| bytes(id, 1..101))
    );
    assert!(!records.has_field(0, last) && !records.is_whole(0));
    assert!(std::panic::catch_unwind(|| records.get(0, last)).is_err());

    let (ends, mut rows) = (table.select(["last", "small"]).unwrap(), Vec::new());
    assert!(ends.append_rows(&records, 0..1, &mut Vec::new()).is_err());
    assert!(table.all_fields().append_rows(&records, 0..1, &mut Vec::new()).is_err());
    let keep = |_, piece: &[u8]| std::io::Write::write_all(&mut rows, piece);
    client.export_fields(&ends, 10..900, keep).unwrap();
    let row = |id| [bytes(id, 104..108), bytes(id, 0..1), vec![0; 3]].concat();
    assert_eq!(rows, Vec::from_iter((10..900).flat_map(row)));

    let (before, mut update) = (client.snapshot().unwrap(), Update::new());
    update.set(999, last, 5);
    client.update(update).map(drop).unwrap();
    for (at, expected) in [(Some(before), whole.get(1, last)), (None, 5)] {
        client.submit_read_fields(1, &ends, at, 990..1000).unwrap();
        client.poll(Duration::MAX);
        let Some(Completion::Read { result, .. }) = client.next_completion() else {
            panic!("it is not over")
        };
        assert_eq!(result.unwrap().get(9, last), expected);
    }
}

#[test]
fn a_field_of_all_the_records_comes_at_once_and_only_from_its_own_table() {
    let cluster = cluster(Disorder::Mild);
    let mut client = connect(&cluster);
    let table = loaded(&mut client);
    let (small, last) = (table.field::<u8>("small").unwrap(), table.field::<u32>("last").unwrap());
    let ids = [7, 3, 7, 200];
    let some = client.read_fields(&table.select(["small"]).unwrap(), None, ids).unwrap();
    let whole = client.read(&table, &ids).unwrap();
    assert!(some.values(small).map(u64::from).eq(ids) && whole.values(small).map(u64::from).eq(ids));
    assert!(whole.values(last).eq((0..4).map(|index| whole.get(index, last))));
    assert_eq!(client.read(&table, &[]).unwrap().values(last).len(), 0);
    assert!(std::panic::catch_unwind(|| some.values(last).len()).is_err());

    let other = client.create_table("other", &Schema::new().plain("word", Type::U64), 2).unwrap();
    client.load(&other, 0, &bytes(50, 0..16)).unwrap();
    let mixed =
        client.read_set([table.record(1), table.record(2), other.record(1), other.record(0)]).unwrap();
    assert!(std::panic::catch_unwind(|| mixed.values(small).len()).is_err());
    let expected = [bytes(2, 0..108), bytes(50, 8..16), bytes(50, 0..8)].concat();
    assert_eq!(Vec::from_iter(mixed.pieces(1..4)).concat(), expected);
    assert!(table.all_fields().append_rows(&mixed, 1..3, &mut Vec::new()).is_err());
}

#[test]
fn a_mistake_is_named() {
    let cluster = cluster(Disorder::Mild);
    let mut client = connect(&cluster);
    let table = loaded(&mut client);
    let last = table.select(["last"]).unwrap();
    for (result, complaint) in [
        (table.select(["lost"]).map(drop), "no field \"lost\""),
        (table.select(["last", "last"]).map(drop), "selected twice"),
        (table.select([""; 0]).map(drop), "is selected"),
        (client.read_fields(&last, None, 999..1001).map(drop), "id 1000 is out of range"),
        (client.read_fields(&last, None, 0..u64::MAX).map(drop), "at most 8 GiB"),
        (client.read_range(&table, 0..u64::MAX).map(drop), "out of range"),
        (client.export_fields(&last, Range { start: 5, end: 4 }, |_, _| Ok(())), "ends before it starts"),
    ] {
        let error = result.unwrap_err().to_string();
        assert!(error.contains(complaint), "{error}");
    }
}

#[test]
fn fields_in_different_lines_and_records_are_of_one_state_under_harsh_disorder() {
    const RECORDS: u64 = 64;
    let cluster = cluster(Disorder::Harsh);
    let mut client = connect(&cluster);
    let schema = Schema::new()
        .counter("first", Type::U64)
        .plain("between", Type::Bytes(200))
        .counter("last", Type::U64);
    let table = client.create_table("t", &schema, RECORDS).unwrap();
    let counters = ["first", "last"].map(|name| table.field::<u64>(name).unwrap());
    let (both, mut update) = (table.select(["first", "last"]).unwrap(), Update::new());
    (0..RECORDS).for_each(|id| _ = update.add(id, counters[0], 1).add(id, counters[1], 1));
    let mut writer = connect(&cluster);
    let writer =
        std::thread::spawn(move || (0..200).for_each(|_| _ = writer.update(update.clone()).unwrap()));
    let mut count = 0;
    while count < 200 {
        let had_ended = writer.is_finished();
        let records = client.read_fields(&both, None, 0..RECORDS).unwrap();
        let least = std::mem::replace(&mut count, records.get(0, counters[0]));
        assert!(count >= if had_ended { 200 } else { least });
        assert!((0..records.len()).all(|index| counters.map(|it| records.get(index, it)) == [count; 2]));
    }
}
