//! The library's own work on millions of records is no pause, and a stop in the middle of that work still is.

use std::time::{Duration, Instant};

use farline::{Client, Completion, Error, Options, Outcome, Result, Schema, Table, Type, Update};
use farline_transport::Disorder;

use crate::common::{cluster, complete, connect};
use crate::own_process::{has_run_alone, stop_for};

/// More than the pauses of an update may add up to.
const TOO_LONG: Duration = Duration::from_millis(1600);

fn create(client: &mut Client, records: u64) -> Table {
    client.create_table("values", &Schema::new().plain("value", Type::U64), records).unwrap()
}

#[test]
fn a_transaction_that_reads_millions_of_records_commits() {
    let cluster = cluster(Disorder::Mild);
    let mut client = connect(&cluster);
    client.set_timeout(Duration::from_secs(120));
    let table = create(&mut client, 4_000_000);
    let value = table.field::<u64>("value").unwrap();
    let result = client.transact(|transaction| {
        transaction.fetch((0..table.record_count()).map(|id| table.record(id)))?;
        let began = Instant::now();
        for id in (0..table.record_count()).cycle().take_while(|_| began.elapsed() < TOO_LONG) {
            transaction.get_unchecked(id, value)?;
        }
        transaction.set(0, value, 1);
        Ok(())
    });
    result.unwrap();
    assert_eq!(client.read(&table, &[0]).unwrap().get(0, value), 1);
}

/// How an update ends that is in hand while a long read is taken. The last id takes as long as `delay`, which stands
/// for tens of millions more.
fn ending_beside_a_long_read(delay: fn()) -> Result<Outcome> {
    let cluster = cluster(Disorder::Mild);
    // The hook keeps the update in hand, since it then moves only in calls.
    let options = Options { on_commit_step: Some(Box::new(drop)), ..Options::default() };
    let mut client = Client::connect_with(cluster.name(), options).unwrap();
    let (table, mut update) = (create(&mut client, 100_000), Update::new());
    update.set(0, table.field::<u64>("value").unwrap(), 1);
    client.submit_update(0, update).unwrap();
    let ids =
        (0..table.record_count()).inspect(|&id| (id + 1 == table.record_count()).then(delay).unwrap_or(()));
    client.read_set(ids.map(|id| table.record(id))).unwrap();
    let Some(Completion::Update { result, .. }) = complete(&mut client, 1).pop() else {
        panic!("it is an update")
    };
    result
}

#[test]
fn an_update_outlasts_the_work_on_a_long_read_but_not_a_stop_in_that_work() {
    if has_run_alone() {
        return;
    }
    let work = || {
        let began = Instant::now();
        while began.elapsed() < TOO_LONG {}
    };
    assert_eq!(ending_beside_a_long_read(work).unwrap(), Outcome::Committed);
    assert!(matches!(ending_beside_a_long_read(|| stop_for(TOO_LONG)), Err(Error::Paused)));
}
