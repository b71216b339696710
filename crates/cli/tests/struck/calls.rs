//! The calls and commands of several steps, what they start from, and what can be seen of their work.

use std::collections::BTreeMap;
use std::fs;

use farline::{Client, Result, Schema, Type};
use farline_admin::Admin;
use farline_group::{Group, Plan};
use farline_keyed::{KeyedTable, Makeup};

use crate::common::{self, Sandbox};

/// Enough for a load or an insertion to take several batches.
const ROWS: u64 = 17_000;
/// So many of the keys are there at the start, but for a deletion, which has all.
const OLD_KEYS: u64 = 100;

/// What a worker can be asked to do, through the library.
pub const CALLS: [&str; 8] = [
    "load",
    "insert keys",
    "delete keys",
    "create a keyed table",
    "rename a keyed table",
    "drop a keyed table",
    "create a group",
    "remove a group",
];

pub const COMMANDS: [&str; 11] = [
    "load plain rows.csv",
    "load accounts keys.csv",
    "export accounts out.csv",
    "update plain 0.value=5 1.value=6",
    "table create fresh --key u64 value:u64",
    "table rename accounts renamed",
    "table drop accounts",
    "discard old",
    "restore --force --checkpoint LAST",
    "restore --force --checkpoint LAST --table plain",
    "louvain graph --workers 1 --seed 1 --run new --out out.csv --into accounts.value",
];

fn schema() -> Schema {
    Schema::new().plain("value", Type::U64)
}

fn values(count: u64) -> Vec<u8> {
    (1..=count).flat_map(u64::to_le_bytes).collect()
}

pub fn call(client: &mut Client, call: &str) -> Result<()> {
    let accounts = |client: &mut Client| KeyedTable::open(client, "accounts");
    match call {
        "load" => client.open_table("plain").and_then(|it| client.load(&it, 0, &values(ROWS))),
        "insert keys" => accounts(client)?.insert(client, &Vec::from_iter(0..ROWS), None).map(drop),
        "delete keys" => accounts(client)?.delete(client, &Vec::from_iter(0..ROWS)).map(drop),
        "create a keyed table" => KeyedTable::create(client, "fresh", Type::U64, &schema()).map(drop),
        "rename a keyed table" => accounts(client)?.rename(client, "renamed").map(drop),
        "drop a keyed table" => {
            accounts(client).and_then(|it| farline_keyed::drop_table(client, it.records()))
        }
        "create a group" => Group::create(client, "fresh", "", &Plan::new(4)),
        "remove a group" => Group::remove(client, "team"),
        other => panic!("there is no call {other:?}"),
    }
}

pub fn write_files(sandbox: &Sandbox) {
    let write = |name, heading: &str, count, line: fn(u64) -> String| {
        fs::write(sandbox.path(name), heading.to_owned() + &String::from_iter((0..count).map(line))).unwrap();
    };
    write("rows.csv", "value\n", ROWS, |row| format!("{}\n", row + 1));
    write("keys.csv", "key,value\n", ROWS, |row| format!("{row},7\n"));
    write("graph", "", 12, |edge| {
        format!("{} {}\n", OLD_KEYS - 6 + edge, OLD_KEYS - 6 + edge / 3 * 3 + (edge + 1) % 3)
    });
}

/// Leaves just what `deed` starts from, on the disks.
pub fn prepare(client: &mut Client, sandbox: &Sandbox, deed: &str) {
    while let Some(table) = client.tables().unwrap().first() {
        client.drop_table(table).unwrap();
    }
    fs::write(sandbox.path("out.csv"), "older\n").unwrap();
    let plain = client.create_table("plain", &schema(), ROWS).unwrap();
    let accounts = KeyedTable::create(client, "accounts", Type::U64, &schema()).unwrap();
    let keys = if deed == "delete keys" { ROWS } else { OLD_KEYS };
    accounts.insert(client, &Vec::from_iter(0..keys), Some(&values(keys))).unwrap();
    Group::create(client, "team", "", &Plan::new(4)).unwrap();
    if deed.starts_with("discard") {
        let run = Schema::new().plain("token", Type::U64).plain("text", Type::Bytes(4088));
        client.create_table_for(1, "job-old/run", &run, 3).unwrap();
        Group::create(client, "job-old-0123456789abcdef", "", &Plan::new(4)).unwrap();
    }
    if deed.starts_with("restore") {
        client.checkpoint(|_| ()).unwrap();
        client.load(&plain, 0, &values(9)).unwrap();
    }
    client.sync().unwrap();
}

/// A digest of each table and of the output. The tables that a run or a restore has for its own work are no result.
pub fn observe(client: &mut Client, sandbox: &Sandbox) -> BTreeMap<String, String> {
    let digest = |bytes: &[u8]| blake3::hash(bytes).to_hex()[..8].to_owned();
    let mut seen = BTreeMap::from([("the file".into(), digest(&fs::read(sandbox.path("out.csv")).unwrap()))]);
    let tables = client.tables().unwrap();
    for table in &tables {
        let contents = match table.name() {
            name if name.starts_with("job-new") || name.starts_with("unfinished-table-") => continue,
            name if KeyedTable::is_head(table) => {
                let (keyed, mut rows) = (KeyedTable::open(client, name).unwrap(), BTreeMap::new());
                let sink = |_: &[u64], keys: &[u8], values: &[u8]| {
                    rows.extend(
                        keys.chunks(8).zip(values.chunks(8)).map(|(key, it)| (key.to_vec(), it.to_vec())),
                    );
                    Ok(())
                };
                keyed.begin_export(client).unwrap().run(client, &keyed.records().all_fields(), sink).unwrap();
                Vec::from_iter(rows.into_iter().flat_map(|(key, value)| [key, value].concat()))
            }
            name if Makeup::of(&tables, name).is_some() => continue,
            "plain" | "job-old/run" => common::export(client, table),
            _ => Vec::new(),
        };
        seen.insert(table.name().to_owned(), digest(&contents));
    }
    seen
}
