//! What each call does for one worker, and what it refuses.

use farline::Comparison::Equal;
use farline::{Client, Error, Outcome, Result, Schema, Type, Update};
use farline_admin::local::Plan;
use farline_keyed::{Inserted, KeyedTable, KeysOfIds, Packed};
use farline_transport::Disorder;

use super::{bytes, common, contents, numbers, part};

#[track_caller]
pub fn assert_invalid<T: std::fmt::Debug>(result: Result<T>, reason: &str) {
    assert!(matches!(&result, Err(Error::Invalid(said)) if said.contains(reason)), "{result:?}");
}

#[test]
fn a_kept_id_never_reaches_another_keys_record() {
    let cluster = common::cluster(Disorder::Mild);
    let client = &mut common::connect(&cluster);
    let table = numbers(client, "accounts");
    let inserted = table.insert(client, &[u64::MAX, 0, u64::MAX], Some(&bytes(&[7, 8, 7]))).unwrap();
    assert_eq!(inserted, Inserted { ids: vec![0, 1, 0], is_new: vec![true, true, false] });
    let inserted = table.insert(client, &[5, 0], Some(&bytes(&[9, 10]))).unwrap();
    assert_eq!(inserted, Inserted { ids: vec![2, 1], is_new: vec![true, false] });
    assert_eq!(table.delete(client, &[0, 6, 0]).unwrap(), [Some(1), None, None]);
    assert_eq!(table.find(client, &[0, 5]).unwrap(), [None, Some(2)]);
    let keys = KeysOfIds { keys: bytes(&[0, 5]), is_present: vec![false, true] };
    assert_eq!(table.keys(client, &[1, 2]).unwrap(), keys);
    assert_eq!(table.insert(client, &[6, 0], None).unwrap().ids, [3, 4]);

    let (value, mut late) = (table.records().field::<u64>("value").unwrap(), Update::new());
    assert_eq!(client.update(late.add(1, value, 100).clone()).unwrap(), Outcome::Committed);
    late.require(1, table.present(), Equal, 1);
    assert_eq!(client.update(late).unwrap(), Outcome::Refused { condition: 0 });
    assert_eq!(contents(client, &table), [(u64::MAX, 0, 7), (5, 2, 9), (6, 3, 0), (0, 4, 0)]);
    assert_eq!(table.count(client).unwrap(), 4);
}

#[test]
fn bad_input_is_refused_and_changes_nothing() {
    let cluster = common::cluster(Disorder::Mild);
    let client = &mut common::connect(&cluster);
    let padded = Schema::new().plain("small", Type::U8).bounded("large", Type::U16);
    let names = KeyedTable::create(client, "names", Type::Bytes(3), &padded).unwrap();
    assert_invalid(names.insert(client, &["ann", "bert"], None), "\"bert\" has 4 bytes");
    assert_invalid(names.insert(client, &["ann", "a\0"], None), "ends with a zero byte");
    assert_invalid(names.find(client, &[1]), "is a number");
    assert_invalid(names.delete(client, &Packed(b"anna")), "not whole keys");
    assert_invalid(names.insert(client, &["ann"], Some(&[0; 3])), "records of 4 bytes");
    assert_invalid(
        names.insert(client, &["al", "al"], Some(&[1, 0, 2, 0, 1, 0, 3, 0])),
        "\"al\" is given twice",
    );
    assert_invalid(names.keys(client, &[0]), "has never had a key");
    assert_invalid(names.keys(client, &[u64::MAX]), "out of range");
    assert_eq!(names.count(client).unwrap(), 0);
    // These differ only in their padding.
    let records = [1, 8, 2, 0, 1, 9, 2, 0, 0, 0, 0, 0];
    assert_eq!(names.insert(client, &["al", "al", ""], Some(&records)).unwrap().ids, [0, 0, 1]);
    assert_eq!(client.fetch_add(0, names.records().field::<u16>("large").unwrap(), 1).unwrap(), 2);

    let small = KeyedTable::create(client, "small", Type::I8, &padded).unwrap();
    assert_invalid(small.insert(client, &[-128, 128], None), "key 128 is out of range");
    assert_invalid(small.find(client, &["ann"]), "is a name");
    for key in [Type::F64, Type::Bytes(0), Type::Bytes(1025)] {
        assert_invalid(KeyedTable::create(client, "other", key, &padded), "a key is an integer");
    }
    assert_invalid(KeyedTable::create(client, "other", Type::U8, &Schema::new()), "a record of 0 bytes");
    assert_invalid(KeyedTable::open_or_create(client, "small", Type::U8, &padded), "with keys of i8");
    assert_eq!(client.tables().unwrap().len(), 8);
}

#[test]
fn the_largest_keys_and_records_fit_in_an_update() {
    let cluster = common::cluster(Disorder::Mild);
    let client = &mut common::connect(&cluster);
    let schema = (0..4096).fold(Schema::new(), |schema, field| schema.plain(format!("f{field}"), Type::U8));
    let table = KeyedTable::create(client, &"é".repeat(127), Type::Bytes(1024), &schema).unwrap();
    let keys = Vec::from_iter((0..100).map(|key| format!("{key:>1024}")));
    let records = Vec::from_iter((0..100 * 4096).map(|byte| (byte % 251) as u8));
    let ids = table.insert(client, &keys, Some(&records)).unwrap().ids;
    let read = client.read(table.records(), &ids).unwrap();
    assert_eq!(Vec::from_iter((0..100).map(|index| read.bytes(index))).concat(), records);
    assert_eq!(table.keys(client, &ids).unwrap().keys, keys.concat().as_bytes());
}

#[test]
fn a_table_grows_under_a_handle_that_knows_nothing_of_it() {
    let cluster = common::cluster(Disorder::Mild);
    let [first, second] = &mut [(); 2].map(|()| common::connect(&cluster));
    let (table, stale) = (numbers(first, "table"), numbers(second, "table"));
    let keys = Vec::from_iter((0..150_000_u64).map(|key| key << 32));
    let inserted = table.insert(first, &keys, Some(&bytes(&keys))).unwrap();
    assert!(inserted.is_new.iter().all(|&is_new| is_new));
    assert_eq!(inserted.ids.iter().max(), Some(&149_999), "a lone worker leaves no gap");
    assert_eq!(stale.find(second, &keys).unwrap(), Vec::from_iter(inserted.ids.iter().copied().map(Some)));
    assert_eq!(stale.insert(second, &[1], Some(&bytes(&[1]))).unwrap().ids, [150_000]);
    let all = contents(second, &stale);
    assert!(all.len() == 150_001 && all.iter().all(|(key, _, value)| key == value));
}

#[test]
fn after_ten_turnovers_a_miss_costs_what_it_did_at_first() {
    let cluster = common::cluster(Disorder::Mild);
    let client = &mut common::connect(&cluster);
    let table = numbers(client, "table");
    let keys = |turn: u64| Vec::from_iter((0..20_000).map(|key| turn << 32 | key));
    let cost_of_misses = |client: &mut Client| {
        // The least, since a read may be sent again, and a first one guesses at the depth.
        let costs = (0..3).map(|_| {
            let before = client.counters().wire_bytes;
            assert!(table.find(client, &keys(99)).unwrap().iter().all(Option::is_none));
            client.counters().wire_bytes - before
        });
        costs.min().unwrap()
    };
    table.insert(client, &keys(0), None).unwrap();
    let at_first = cost_of_misses(client);
    for turn in 0..10 {
        assert!(table.delete(client, &keys(turn)).unwrap().iter().all(Option::is_some));
        table.insert(client, &keys(turn + 1), None).unwrap();
    }
    // A miss reads one bucket, or a second if its own has another depth than most. That is never more than half of them.
    let at_last = cost_of_misses(client);
    assert!(at_last < at_first * 3 / 2, "{at_first} bytes at first, and now {at_last}");
    assert!(part(client, "table/index").record_count() <= 8192);
}

#[test]
fn a_call_for_which_there_is_no_room_changes_nothing() {
    let cluster = common::cluster_with(Plan { nodes: 3, memory_bytes: Some(64 << 20), ..Plan::default() });
    let client = &mut common::connect(&cluster);
    let schema = Schema::new().plain("value", Type::U64).plain("rest", Type::Bytes(4000));
    let table = KeyedTable::create(client, "table", Type::U64, &schema).unwrap();
    table.insert(client, &[u64::MAX], None).unwrap();
    for count in [16_000_u64, 100_000] {
        let refusal = table.insert(client, &Vec::from_iter(0..count), None).unwrap_err();
        assert!(matches!(&refusal, Error::TooLarge(said) if said.contains("no room to grow")), "{refusal}");
        assert_eq!(contents(client, &table), [(u64::MAX, 0, 0)]);
    }
    assert_eq!(table.insert(client, &[1], None).unwrap().ids, [1]);
}

#[test]
fn the_fence_of_a_group_covers_insertions_and_deletions() {
    let cluster = common::cluster(Disorder::Mild);
    let [client, other] = &mut [(); 2].map(|()| common::connect(&cluster));
    let table = numbers(client, "table");
    let guard = client.create_table("guard", &Schema::new().counter("signs", Type::U64), 1).unwrap();
    client.set_guard(guard.field("signs").unwrap(), 0).unwrap();
    table.insert(client, &[1], None).unwrap();
    other.drop_table(&guard).unwrap();
    for error in [table.insert(client, &[2], None).unwrap_err(), table.delete(client, &[1]).unwrap_err()] {
        assert!(matches!(error, Error::GroupChanged { is_partial: false }), "{error}");
    }
    assert_eq!(contents(other, &table), [(1, 0, 0)]);
}
