//! Bounded counters, fetch-and-add, min and max.

use farline::Comparison::{Equal, Greater, Less};
use farline::{Client, Error, Outcome, Schema, Table, Type, Update, Updates};
use farline_transport::Disorder;

use crate::common::{cluster, connect};

fn commit(client: &mut Client, update: &mut Update) {
    assert_eq!(client.update(update.clone()).unwrap(), Outcome::Committed);
}

fn communities(client: &mut Client, count: u64) -> Table {
    let schema = Schema::new().plain("label", Type::U32).bounded("size", Type::U8).bounded("mass", Type::F32);
    client
        .create_table("communities", &schema.counter("level", Type::I32).bounded("next", Type::U64), count)
        .unwrap()
}

/// Half of the rows also change one plain field, so that many go to the combiner.
#[test]
fn rivals_fill_a_community_exactly_and_each_gets_a_value_of_its_own() {
    let cluster = cluster(Disorder::Harsh);
    let table = communities(&mut connect(&cluster), 1000);
    let (label, size) = (table.field::<u32>("label").unwrap(), table.field::<u8>("size").unwrap());
    let next = table.field::<u64>("next").unwrap();
    let join = |first: u64| {
        let ids = Vec::from_iter((first..first + 200).map(|id| id % 2 * id));
        let mut joins = Updates::new();
        let receipts = joins.fetch_add(0, next, 1 << 55 | 1);
        let outcomes = connect(&cluster)
            .update_each(joins.require(7, size, Less, 250).add(7, size, 1).add(ids, label, 1));
        let are_committed =
            outcomes.unwrap().into_iter().map(|outcome| outcome.unwrap() == Outcome::Committed);
        assert!(are_committed.eq((0..200).map(|row| receipts.get(row).is_some())));
        Vec::from_iter((0..200).filter_map(|row| receipts.get(row)))
    };
    let mut values = std::thread::scope(|scope| {
        [0, 200, 400].map(|first| scope.spawn(move || join(first))).map(|it| it.join().unwrap())
    })
    .concat();
    values.sort_unstable();
    assert_eq!(values, Vec::from_iter((0..250).map(|index| index << 55 | index)));
    let records = connect(&cluster).read(&table, &Vec::from_iter(0..1000)).unwrap();
    assert_eq!(((0..1000).map(|id| records.get(id, label)).sum::<u32>(), records.get(7, size)), (250, 250));
}

#[test]
fn the_sequencer_hears_of_every_kind_of_change() {
    let cluster = cluster(Disorder::Mild);
    let client = &mut connect(&cluster);
    for _ in 0..2 {
        let table = communities(client, 5000);
        let (size, mass) = (table.field::<u8>("size").unwrap(), table.field::<f32>("mass").unwrap());
        let take = |client: &mut Client| client.fetch_add(4999, size, 1).unwrap();
        assert_eq!(take(client), 0);
        client.load(&table, 0, &vec![9; 5000 * table.record_bytes()]).unwrap();
        assert_eq!(take(client), 9);
        commit(client, Update::new().set_record(&table, 4999, &[0; 24]).set(4999, mass, 1.5));
        assert_eq!(take(client), 0);
        commit(client, Update::new().max(4999, size, 255));
        assert_eq!([take(client), take(client)], [255, 0]);
        let receipt =
            client.transact(|it| it.get(4999, size).map(|size| it.fetch_add(4999, mass, size.into())));
        assert_eq!((receipt.unwrap().get(), client.fetch_add(4999, mass, 0.0).unwrap()), (Some(1.5), 2.5));
        // They are more than the rulings on all of a writer's batches have room for.
        let mut each = Updates::new();
        let receipts = each.fetch_add(Vec::from_iter(0..4999), size, 1);
        client.update_each(&each).unwrap();
        assert!((0..4999).all(|row| receipts.get(row) == Some(9)));
        client.drop_table(&table).unwrap();
    }
}

#[test]
fn a_refusal_names_its_condition_among_those_of_both_kinds() {
    let cluster = cluster(Disorder::Mild);
    let client = &mut connect(&cluster);
    let table = communities(client, 10);
    let (label, mass) = (table.field::<u32>("label").unwrap(), table.field::<f32>("mass").unwrap());
    for condition in 0..7 {
        let mut update = Update::new();
        for id in 0..7 {
            let is_false = id == condition as u64;
            if id % 3 == 1 {
                update.require(id, label, Equal, is_false.into()).set(id, label, 5);
            } else {
                update.require(id, mass, Greater, if is_false { 0.0 } else { -0.5 }).add(id, mass, 1.0);
            }
        }
        assert_eq!(client.update(update).unwrap(), Outcome::Refused { condition });
    }
    let mut longest = Update::new();
    (0..1 << 16).for_each(|_| _ = longest.require(0, mass, Less, 1.0));
    commit(client, &mut longest);
    let too_long = client.update(longest.add(0, mass, 1.0).clone());
    assert!(matches!(&too_long, Err(Error::Invalid(why)) if why.contains("65536")), "{too_long:?}");
}

#[test]
fn min_and_max_go_by_the_type_of_their_field_and_take_effect_in_order() {
    let cluster = cluster(Disorder::Mild);
    let client = &mut connect(&cluster);
    let schema =
        Schema::new().counter("signed", Type::I16).counter("unsigned", Type::U16).counter("float", Type::F32);
    let table = client.create_table("extremes", &schema.plain("plain", Type::I64), 2).unwrap();
    let (signed, unsigned) = (table.field::<i16>("signed").unwrap(), table.field::<u16>("unsigned").unwrap());
    let (float, plain) = (table.field::<f32>("float").unwrap(), table.field::<i64>("plain").unwrap());
    commit(
        client,
        Update::new().min(0, signed, -3).max(0, unsigned, 65_000).set(0, float, f32::NAN).min(0, plain, -1),
    );
    commit(client, Update::new().min(0, signed, 2).max(0, unsigned, 7).max(0, float, -2.5).min(0, plain, 4));
    commit(
        client,
        Update::new().min(0, float, f32::NAN).add(1, signed, 9).min(1, signed, 4).add(1, signed, 1),
    );
    let found = client.read(&table, &[0, 1]).unwrap();
    assert_eq!((found.get(0, signed), found.get(0, unsigned), found.get(0, float)), (-3, 65_000, -2.5));
    assert_eq!((found.get(0, plain), found.get(1, signed)), (-1, 5));
}
