//! What a transaction may read, and what it sees. Those that race are in `concurrency`.

use farline::{Error, Field, Outcome, Schema, Table, Type, Update};
use farline_admin::local::LocalCluster;
use farline_transport::Disorder;

use crate::common::{cluster, connect};
use crate::own_process::{has_run_alone, stop_for};

fn open(cluster: &LocalCluster) -> (Table, [Field<i64>; 2]) {
    let schema = Schema::new().plain("limit", Type::I64).counter("total", Type::I64);
    let table = connect(cluster).create_table("communities", &schema, 2).unwrap();
    let fields = ["limit", "total"].map(|name| table.field(name).unwrap());
    (table, fields)
}

#[test]
fn a_counter_can_only_be_read_unchecked() {
    let cluster = cluster(Disorder::Harsh);
    let (mut client, mut other) = (connect(&cluster), connect(&cluster));
    let (table, [limit, total]) = open(&cluster);
    let checked = client.transact(|transaction| {
        transaction.set(1, limit, 5);
        transaction.get(0, total)
    });
    let says_why = |text: &String| ["total", "counter", "unchecked"].iter().all(|word| text.contains(word));
    assert!(matches!(&checked, Err(Error::Invalid(text)) if says_why(text)), "{checked:?}");
    assert_eq!(client.read(&table, &[1]).unwrap().get(0, limit), 0);

    // A change behind its back goes unnoticed in the counter, and not in the plain field.
    for (changed, runs_expected) in [(total, 1), (limit, 2)] {
        let mut runs = 0;
        let unchecked = client.transact(|transaction| {
            let room = transaction.get(0, limit)? - transaction.get_unchecked(0, total)?;
            runs += 1;
            if runs == 1 {
                let mut update = Update::new();
                update.add(0, changed, 3);
                assert_eq!(other.update(update)?, Outcome::Committed);
            }
            transaction.set(1, limit, room);
            Ok(())
        });
        unchecked.unwrap();
        assert_eq!(runs, runs_expected);
    }
}

#[test]
fn a_transaction_sees_its_own_changes_and_nobody_else_does_before_it_commits() {
    let cluster = cluster(Disorder::Harsh);
    let (mut client, mut other) = (connect(&cluster), connect(&cluster));
    let (table, fields @ [limit, total]) = open(&cluster);
    let mut visible = || {
        let records = other.read(&table, &[0, 1]).unwrap();
        [0, 1].map(|index| fields.map(|field| records.get(index, field)))
    };
    let changes = client.transact(|transaction| {
        transaction.set(0, limit, 40);
        transaction.add(0, limit, 2);
        assert_eq!((transaction.get(0, limit)?, transaction.get(1, limit)?), (42, 0));
        transaction.add(1, limit, 7);
        transaction.add(1, total, -5);
        assert_eq!((transaction.get(1, limit)?, transaction.get_unchecked(1, total)?), (7, -5));
        assert_eq!(visible(), [[0; 2]; 2]);
        Ok(())
    });
    changes.unwrap();
    assert_eq!(visible(), [[42, 0], [7, -5]]);
}

#[test]
fn a_pause_in_a_transactions_closure_counts() {
    if has_run_alone() {
        return;
    }
    let cluster = cluster(Disorder::Mild);
    let mut client = connect(&cluster);
    let table = client.create_table("values", &Schema::new().plain("value", Type::U64), 8).unwrap();
    let value = table.field::<u64>("value").unwrap();
    // One long pause at its end, or short ones between its reads.
    for (pauses, milliseconds) in [(1, 1200), (3, 400), (8, 150)] {
        let result = client.transact(|transaction| {
            for id in 0..pauses {
                transaction.get(id, value)?;
                transaction.set(0, value, 1);
                stop_for(std::time::Duration::from_millis(milliseconds));
            }
            Ok(())
        });
        assert!(matches!(result, Err(Error::Paused)), "{result:?}");
        assert_eq!(client.read(&table, &[0]).unwrap().get(0, value), 0);
    }
}

/// Neither the stops in its reads nor those in its commit would end it by themselves.
#[test]
fn short_stops_in_a_transactions_reads_and_in_its_commit_add_up() {
    if has_run_alone() {
        return;
    }
    let cluster = cluster(Disorder::Mild);
    let stop = || stop_for(std::time::Duration::from_millis(220));
    let options = farline::Options { on_commit_step: Some(Box::new(move |_| stop())), ..Default::default() };
    let mut client = farline::Client::connect_with(cluster.name(), options).unwrap();
    let table = client.create_table("values", &Schema::new().plain("value", Type::U64), 8).unwrap();
    let value = table.field::<u64>("value").unwrap();
    let result = client.transact(|transaction| {
        for id in 0..4 {
            transaction.get(id, value)?;
            transaction.set(0, value, 1);
            stop();
        }
        Ok(())
    });
    assert!(matches!(result, Err(Error::Paused)), "{result:?}");
    assert_eq!(client.read(&table, &[0]).unwrap().get(0, value), 0);
}

#[test]
fn a_transaction_neither_reads_nor_commits_once_its_deadline_has_passed() {
    let cluster = cluster(Disorder::Mild);
    let (mut client, timeout) = (connect(&cluster), std::time::Duration::from_millis(100));
    let (table, [limit, _]) = open(&cluster);
    client.read(&table, &[0]).unwrap();
    client.set_timeout(timeout);
    for reads in [true, false] {
        let ended = client.transact(|transaction| {
            std::thread::sleep(timeout);
            if reads {
                transaction.get(0, limit)?;
            } else {
                transaction.set(0, limit, 5);
            }
            Ok(())
        });
        assert!(matches!(ended, Err(Error::TimedOut(_))), "{ended:?}");
    }
    assert_eq!(connect(&cluster).read(&table, &[0]).unwrap().get(0, limit), 0);
}

#[test]
fn a_field_that_is_read_many_times_is_one_condition() {
    let cluster = cluster(Disorder::Mild);
    let (mut client, mut other, mut tries) = (connect(&cluster), connect(&cluster), 0);
    let (table, [limit, _]) = open(&cluster);
    let done = client.transact(|transaction| {
        let sum = (0..140_000).map(|_| transaction.get(0, limit)).sum::<farline::Result<i64>>()?;
        assert_eq!(other.update(Update::new().set(0, limit, 1).clone())?, Outcome::Committed);
        tries += 1;
        transaction.set(1, limit, sum);
        Ok(())
    });
    done.unwrap();
    assert_eq!((tries, client.read(&table, &[1]).unwrap().get(0, limit)), (2, 140_000));
}
