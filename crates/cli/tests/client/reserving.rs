//! Locks that are reserved beside a read, and then left unused.

use farline::{Client, Error, Outcome, Schema, Table, Type, Update};
use farline_transport::Disorder;

use crate::common::{cluster, connect};

fn increment(client: &mut Client, table: &Table) {
    let outcome = client.update(Update::new().add(0, table.field::<u64>("x").unwrap(), 1).clone()).unwrap();
    assert_eq!(outcome, Outcome::Committed);
}

fn read_to_update(client: &mut Client, table: &Table) -> u64 {
    client.reserve([table.record(0)]).unwrap();
    client.read(table, &[0]).unwrap().get(0, table.field::<u64>("x").unwrap())
}

#[test]
fn no_update_is_lost_to_a_reservation_whose_program_goes_away_or_ends() {
    let cluster = cluster(Disorder::Mild);
    let (mut client, mut other) = (connect(&cluster), connect(&cluster));
    let table = client.create_table("t", &Schema::new().plain("x", Type::U64), 1).unwrap();
    assert!(matches!(client.reserve([table.record(1)]), Err(Error::Invalid(_))));
    for round in 0..20 {
        assert_eq!(read_to_update(&mut client, &table), 2 * round);
        increment(&mut other, &table);
        increment(&mut client, &table);
    }
    assert_eq!(read_to_update(&mut client, &table), 40);
    drop(client);
    increment(&mut other, &table);
    assert_eq!(read_to_update(&mut other, &table), 41);
}
