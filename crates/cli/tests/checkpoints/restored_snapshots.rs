//! A table is no part of any state from before its restore ended, though it was being filled then.

use farline::{Client, Error, Schema, Snapshot, Type};
use farline_admin::{Progress, Restore, RestoreTable, restore, restore_table};

use crate::lab::Lab;

/// Each reader last hears of the tables as it takes its snapshot, just before the records are loaded.
fn read_at_snapshots_from_within(name: &str, run: impl FnOnce(&str, &mut dyn FnMut(Progress))) {
    let lab = Lab::new(3);
    let mut client = lab.client();
    let table = client.create_table("sevens", &Schema::new().plain("n", Type::U64), 1).unwrap();
    client.load(&table, 0, &[7; 8]).unwrap();
    lab.full_checkpoint();
    let mut readers = Vec::<(Client, Snapshot)>::new();
    run(&lab.name(), &mut |progress| {
        while progress.stage == "loading" && readers.len() < 3 {
            let mut reader = lab.client();
            let snapshot = reader.snapshot().unwrap();
            readers.push((reader, snapshot));
        }
    });
    let (table, later) = (readers[0].0.open_table(name).unwrap(), client.snapshot().unwrap());
    assert_eq!(readers[1].0.read_at(later, [table.record(0)]).unwrap().bytes(0), [7; 8]);
    for (number, (mut reader, snapshot)) in readers.into_iter().enumerate() {
        let found = reader.read_at(snapshot, [table.record(0)]).map(|records| records.bytes(0).to_vec());
        assert!(matches!(found, Err(Error::SnapshotTooOld)), "reader {number} has found {found:?}");
    }
}

#[test]
fn a_snapshot_from_within_a_restore_is_too_old_for_a_client_that_has_not_heard_of_its_end() {
    read_at_snapshots_from_within("sevens", |cluster, observe| {
        restore(
            cluster,
            &Restore {
                checkpoint: Some(crate::common::last_checkpoint(cluster.as_ref())),
                force: true,
                ..Restore::default()
            },
            observe,
        )
        .unwrap();
    });
}

#[test]
fn so_is_one_from_within_the_restore_of_one_table() {
    for name in ["sevens", "copy"] {
        read_at_snapshots_from_within(name, |cluster, observe| {
            let (table, new_name) = ("sevens".into(), Some(name.into()));
            let wanted = RestoreTable {
                checkpoint: Some(crate::common::last_checkpoint(cluster.as_ref())),
                table,
                new_name,
                force: true,
                ..RestoreTable::default()
            };
            restore_table(cluster, &wanted, observe).unwrap();
        });
    }
}
