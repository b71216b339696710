//! Keyed tables on real clusters.

mod calls;
mod command;
#[path = "../common/mod.rs"]
mod common;
mod damage;
mod faults;
mod history;
mod lifetimes;
mod loading;
mod pauses;
mod released;
mod wholeness;

use std::process::Command;

use common::Sandbox;
use farline::{Client, Schema, Type};
use farline_admin::local::LocalCluster;
use farline_keyed::KeyedTable;

/// A keyed table whose records are one number.
fn numbers(client: &mut Client, name: &str) -> KeyedTable {
    KeyedTable::open_or_create(client, name, Type::U64, &Schema::new().plain("value", Type::U64)).unwrap()
}

fn bytes(values: &[u64]) -> Vec<u8> {
    values.iter().flat_map(|value| value.to_le_bytes()).collect()
}

/// Each key of such a table with its id and its value, in the order of the ids.
fn contents(client: &mut Client, table: &KeyedTable) -> Vec<(u64, u64, u64)> {
    let (mut all, fields) = (Vec::new(), table.records().select(["value"]).unwrap());
    let words = |bytes: &[u8]| Vec::from_iter(bytes.as_chunks().0.iter().map(|&it| u64::from_le_bytes(it)));
    let sink = |ids: &[u64], keys: &[u8], rows: &[u8]| {
        all.extend(
            words(keys).into_iter().zip(ids).zip(words(rows)).map(|((key, &id), value)| (key, id, value)),
        );
        Ok(())
    };
    table.begin_export(client).unwrap().run(client, &fields, sink).unwrap();
    all
}

/// The table of which a name begins so.
fn part(client: &mut Client, start: &str) -> farline::Table {
    client.tables().unwrap().into_iter().find(|table| table.name().starts_with(start)).unwrap()
}

/// The name and the number of records of every table.
fn listing(client: &mut Client) -> Vec<(String, u64)> {
    client.tables().unwrap().iter().map(|table| (table.name().into(), table.record_count())).collect()
}

/// Makes commands for a cluster.
fn commands<'a>(sandbox: &'a Sandbox, cluster: &LocalCluster) -> impl Fn(&str) -> Command + use<'a> {
    let name = cluster.name().to_owned();
    move |arguments| {
        let mut command = sandbox.farline(arguments);
        command.env("FARLINE_CLUSTER", &name);
        command
    }
}
