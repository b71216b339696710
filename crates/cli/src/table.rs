//! `farline table`: creates, lists, describes, grows, renames and drops tables, and lists their lost records.

use std::io::{BufWriter, Write};

use anyhow::{Context, Result};
use bytesize::ByteSize;
use farline::{Client, Error, FieldSpec, Schema, Table, Type};
use farline_keyed::{KeyedTable, Makeup, Piece};
use farline_workers::println;
use serde::Serializer;
use serde_json::{Value, json};

use crate::cluster::ClusterArguments;
use crate::{keyed, value};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// Print JSON
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Create a table, all zeros
    Create {
        /// The new table's name
        name: String,
        /// How many records; their ids run from 0
        #[arg(long, value_name = "COUNT", required_unless_present = "key")]
        records: Option<u64>,
        /// Make it a keyed table, which starts empty and grows by itself: u8 to u64, i8 to i64, or bytesN for names
        #[arg(long, value_name = "TYPE", value_parser = value::parse_type, conflicts_with = "records")]
        key: Option<Type>,
        /// Such as label:u32 or total:f64:counter. The types are u8 to u64, i8 to i64, f32, f64 and bytesN. A
        /// counter is added to without a lock, but no condition can test it. Write size:u32:bounded for one that
        /// conditions may test and additions may fetch
        #[arg(required = true, value_name = "FIELD:TYPE[:counter|:bounded]", value_parser = parse_field)]
        fields: Vec<(FieldSpec, bool)>,
        // It lets a script that is run again keep its table, and has no gain to measure. It is off because a table
        // that another job has left would pass for a new one (journal/growth.md).
        /// If the table exists with these fields, keep it and its records, and grow it if it has fewer
        #[arg(long)]
        or_open: bool,
    },
    /// Give a table more records, all zeros, while it is in use
    Grow {
        /// The table's name
        name: String,
        /// How many records in all. A table that has as many stays as it is
        #[arg(long, value_name = "COUNT")]
        records: u64,
    },
    /// Give a table another name. Programs that have it open go on
    Rename {
        /// The table's name
        name: String,
        /// A name that no table has
        new_name: String,
    },
    /// List the tables
    List,
    /// Show a table's fields
    Describe {
        /// The table's name
        name: String,
    },
    /// Print the ids of the records that `farline salvage` has given up
    Lost {
        /// The table's name
        name: String,
    },
    /// Drop a table and free its memory
    Drop {
        /// The table's name
        name: String,
    },
}

impl Arguments {
    pub fn makes_a_change(&self) -> bool {
        !matches!(self.action, Action::List | Action::Describe { .. } | Action::Lost { .. })
    }
}

pub fn run(arguments: Arguments) -> Result<()> {
    let makes_a_change = arguments.makes_a_change();
    let Arguments { cluster, json, action } = arguments;
    let mut client = if makes_a_change { cluster.connect_for_change() } else { cluster.connect() }?;
    let (object, text) = match action {
        Action::Create { name, records, key, fields, or_open } => {
            let schema = fields
                .into_iter()
                .fold(Schema::new(), |schema, (field, is_bounded)| schema.with_any(field, is_bounded));
            let (object, text) = if let Some(key) = key {
                let make = if or_open { KeyedTable::open_or_create } else { KeyedTable::create };
                let table = make(&mut client, &name, key, &schema)?;
                // It may just have been created.
                let count = if or_open { table.count(&mut client).map_err(Error::into_partial)? } else { 0 };
                keyed_summary(&table, count)
            } else {
                keyed::refuse_part(&client, &name)?;
                let make = if or_open { Client::open_or_create } else { Client::create_table };
                let table = make(&mut client, &name, &schema, records.expect("it or a key is required"))?;
                (to_json(&table), summary(&table))
            };
            (object, if or_open { text } else { format!("created {text}") })
        }
        Action::Grow { name, records } => {
            let table = open_for_change(&mut client, &name)?;
            let table = client.grow_table(&table, records)?;
            (to_json(&table), summary(&table))
        }
        Action::Rename { name, new_name } => {
            let table = open_for_change(&mut client, &name)?;
            let table = client.rename_table(&table, &new_name)?;
            (to_json(&table), format!("renamed {name} to {new_name}\n"))
        }
        Action::List => {
            let mut tables = client.tables()?;
            if tables.is_empty() {
                tables = client.whole_tables()?;
            }
            let (objects, text): (Vec<_>, _) = tables.iter().map(|table| listed(&tables, table)).unzip();
            (objects.into(), text)
        }
        Action::Describe { name } => {
            let (table, keyed) = keyed::open_remains(&mut client, &name)?;
            let (object, text) = match keyed {
                Some(keyed) => keyed_summary(&keyed, count_of(&mut client, &keyed)?),
                None => (to_json(&table), summary(&table)),
            };
            (object, text + &field_lines(&table))
        }
        Action::Lost { name } => {
            return match keyed::open_remains(&mut client, &name)? {
                (_, Some(keyed)) => print_ids(keyed.lost_ids(&mut client)?, json),
                (table, None) => print_ids(client.lost_ids(&table)?, json),
            };
        }
        Action::Drop { name } => {
            let table = open_for_change(&mut client, &name)?;
            client.drop_table(&table)?;
            (to_json(&table), format!("dropped {name}\n"))
        }
    };
    let output = if json { object.to_string() } else { text };
    output.lines().for_each(|line| println!("{line}"));
    Ok(())
}

fn open_for_change(client: &mut Client, name: &str) -> Result<Table> {
    let table = client.open_table(name)?;
    keyed::refuse_part(client, name).map(|()| table)
}

/// Of a damaged table, the keys that are left. Its fields must still be shown, since a new table needs them.
fn count_of(client: &mut Client, table: &KeyedTable) -> Result<u64> {
    let is_whole = table.lost_ids(client)?.next().is_none();
    match KeyedTable::open(client, table.name()).and_then(|table| table.count(client)) {
        Ok(count) if is_whole => Ok(count),
        Ok(_) | Err(Error::Invalid(_) | Error::Lost { .. }) => {
            Ok(table.begin_export_of_survivors(client)?.key_count())
        }
        Err(error) => Err(error.into()),
    }
}

/// There may be more than would fit in memory.
fn print_ids(mut ids: impl Iterator<Item = u64>, json: bool) -> Result<()> {
    let mut output = BufWriter::new(std::io::stdout().lock());
    if json {
        serde_json::Serializer::new(&mut output).collect_seq(ids).map_err(std::io::Error::from)?;
        writeln!(output)?;
    } else {
        ids.try_for_each(|id| writeln!(output, "{id}"))?;
    }
    Ok(output.flush()?)
}

/// With it comes whether it is bounded.
fn parse_field(text: &str) -> Result<(FieldSpec, bool)> {
    let bounded = text.strip_suffix(":bounded");
    let counter = bounded.or(text.strip_suffix(":counter"));
    let (name, kind) = counter.unwrap_or(text).rsplit_once(':').context("write a field like label:u32")?;
    Ok((
        FieldSpec { name: name.into(), kind: value::parse_type(kind)?, counter: counter.is_some() },
        bounded.is_some(),
    ))
}

fn summary(table: &Table) -> String {
    let (count, bytes) = (table.record_count(), table.record_bytes());
    let memory = ByteSize(count * table.slot_bytes());
    format!("{}: {count} records of {bytes} bytes, {memory} for each of three copies\n", table.name())
}

/// One of all the `tables`, with the keyed table that it belongs to.
fn listed(tables: &[Table], table: &Table) -> (Value, String) {
    let (mut object, text) = (to_json(table), summary(table));
    let Some((whole, piece)) = Makeup::of(tables, table.name()) else { return (object, text) };
    object["keyed_table"] = whole.name().into();
    let role = if piece == Piece::Head { "the head" } else { "a part" };
    (object, format!("{}, {role} of keyed table {:?}\n", text.trim_end(), whole.name()))
}

fn keyed_summary(table: &KeyedTable, count: u64) -> (Value, String) {
    let (name, key, bytes) = (table.name(), table.key_type(), table.records().record_bytes());
    let mut object = to_json(table.records());
    (object["name"], object["key"], object["keys"]) = (name.into(), key.to_string().into(), count.into());
    (object, format!("{name}: {count} keys of {key}, with records of {bytes} bytes\n"))
}

fn field_lines(table: &Table) -> String {
    let width = table.schema().fields().map(|(field, _)| field.name.chars().count()).max().unwrap_or(0);
    let line = |(FieldSpec { name, kind, counter }, offset): (&FieldSpec, usize)| {
        let role = if table.schema().is_bounded(name) {
            "bounded"
        } else if *counter {
            "counter"
        } else {
            "plain"
        };
        format!("  {name:width$}  {:9} {role:7}  at byte {offset}\n", kind.to_string())
    };
    table.schema().fields().map(line).collect()
}

fn to_json(table: &Table) -> Value {
    let fields = table.schema().fields().map(|(field, offset)| {
        json!({
            "name": field.name,
            "type": field.kind.to_string(),
            "counter": field.counter,
            "bounded": table.schema().is_bounded(&field.name),
            "offset": offset,
        })
    });
    json!({
        "name": table.name(),
        "records": table.record_count(),
        "record_bytes": table.record_bytes(),
        "fields": fields.collect::<Value>(),
    })
}
