//! Creating, opening, renaming and dropping keyed tables.
//!
//! The head comes first and goes first. So a part without a head is always litter, and whoever finds a head that is not
//! ready may finish it. Parts are named by the head's seed, so a worker that wakes late cannot touch a successor's.

use crate::KeyedTable;
use crate::ids::Hints;
use crate::layout::{self, FIRST_DEPTH, KEY_BYTES_MAX, Part, Parts};
use farline::Comparison::Equal;
use farline::{Client, Error, Outcome, Result, Schema, Table, Type, Update};

const FIRST_IDS: u64 = 1024;

impl KeyedTable {
    /// Creates an empty keyed table. `key` is an integer type, or [`Type::Bytes`] for names of up to so many bytes.
    pub fn create(client: &mut Client, name: &str, key: Type, schema: &Schema) -> Result<KeyedTable> {
        make(client, name, key, schema, false)
    }

    /// Opens the keyed table called `name`, which must have this `key` and `schema`, or else creates it. Many clients may
    /// do so at once.
    pub fn open_or_create(client: &mut Client, name: &str, key: Type, schema: &Schema) -> Result<KeyedTable> {
        make(client, name, key, schema, true)
    }

    /// Opens the keyed table called `name`.
    pub fn open(client: &mut Client, name: &str) -> Result<KeyedTable> {
        let head = client.open_table(name)?;
        layout::seed_of(&head)?;
        if is_ready(client, &head)? { assemble(client, head) } else { Err(Error::NoSuchTable(name.into())) }
    }

    /// Whether `table` is the one that bears the name of a keyed table.
    pub fn is_head(table: &Table) -> bool {
        layout::marking(table.schema()).is_some()
    }

    /// Gives it a `name` that no other table has, and returns it as it is then. Every handle on it keeps working.
    pub fn rename(&self, client: &mut Client, name: &str) -> Result<KeyedTable> {
        let mut renamed = self.clone();
        renamed.parts.head = client.rename_table(&self.parts.head, name)?;
        Ok(renamed)
    }
}

/// Drops a table of any kind. If it is the head or the [records](KeyedTable::records) of a keyed table, all of that goes,
/// even if it was never finished or has lost a part. One that is gone already is no error.
pub fn drop_table(client: &mut Client, table: &Table) -> Result<()> {
    let head_seed = KeyedTable::is_head(table).then(|| layout::seed_of(table)).transpose()?;
    let Some(seed) = head_seed.or(Part::Records.of(table.name()).map(|(_, seed)| seed)) else {
        return client.drop_table(table);
    };
    let tables = client.tables()?;
    // A handle from before a restore has the same seed, but is not of the tables that are there now.
    let is_there = tables.iter().any(|it| it.record(0) == table.record(0));
    if let Some(head) = head_of(&tables, seed).filter(|_| is_there) {
        client.drop_table(head)?;
    }
    drop_litter(client, table.name(), Some(seed)).map_err(Error::into_partial)
}

/// Whether a table of this `name` and `schema` is one of the four that make up a keyed table.
pub fn is_piece(name: &str, schema: &Schema) -> bool {
    layout::marking(schema).is_some() || Part::ALL.into_iter().any(|part| part.of(name).is_some())
}

fn make(client: &mut Client, name: &str, key: Type, schema: &Schema, may_open: bool) -> Result<KeyedTable> {
    schema.check().map_err(Error::Invalid)?;
    if matches!(key, Type::F32 | Type::F64) || !(1..=KEY_BYTES_MAX).contains(&key.bytes()) {
        let rule = format!("a key is an integer, or a name of 1 to {KEY_BYTES_MAX} bytes");
        return Err(Error::Invalid(format!("{rule}, and not {key}")));
    }
    let (head, is_ours) = loop {
        match client.open_table(name) {
            Err(Error::NoSuchTable(_)) => drop_litter(client, name, None)?,
            opened => break (opened?, false),
        }
        let seed = getrandom::u64().map_err(|error| Error::Failed(format!("no random seed: {error}")))?;
        match client.create_table(name, &layout::head_schema(seed), 1) {
            Err(Error::TableExists(_)) => {}
            created => break (created?, true),
        }
    };
    if !may_open && !KeyedTable::is_head(&head) {
        return Err(Error::TableExists(name.into()));
    }
    let seed = layout::seed_of(&head)?;
    let has_finished_it = !is_ready(client, &head)?
        && match finish(client, &head, seed, key, schema) {
            // Others who meet the same refusal have nothing to lose either.
            Err(error @ Error::TooLarge(_)) if is_ours && !is_ready(client, &head)? => {
                return drop_table(client, &head).and(Err(error));
            }
            finished => finished?,
        };
    if !may_open && !has_finished_it {
        return Err(Error::TableExists(name.into()));
    }
    let table = assemble(client, head)?;
    if table.key_type() != key {
        return Err(Error::Invalid(format!("keyed table {name:?} exists with keys of {}", table.key_type())));
    }
    if table.records().schema() != schema {
        return Err(Error::Invalid(format!("keyed table {name:?} exists with other fields")));
    }
    Ok(table)
}

fn is_ready(client: &mut Client, head: &Table) -> Result<bool> {
    Ok(client.read(head, &[0])?.get(0, head.field::<u8>("ready")?) == 1)
}

/// Makes the parts that are lacking, and says whether it was this call that made the head ready.
fn finish(client: &mut Client, head: &Table, seed: u64, key: Type, schema: &Schema) -> Result<bool> {
    let schemas = [schema, &layout::keys_schema(key), &layout::index_schema()];
    for ((part, schema), count) in
        Part::ALL.into_iter().zip(schemas).zip([FIRST_IDS, FIRST_IDS, 1 << FIRST_DEPTH])
    {
        client.open_or_create(&part.name(head.name(), seed), schema, count)?;
    }
    let (ready, mut update) = (head.field::<u8>("ready")?, Update::new());
    update.require(0, ready, Equal, 0).set(0, ready, 1);
    Ok(client.update(update)? == Outcome::Committed)
}

fn assemble(client: &mut Client, head: Table) -> Result<KeyedTable> {
    let (seed, tables, name) = (layout::seed_of(&head)?, client.tables()?, head.name());
    let [records, keys, index] = Part::ALL.map(|part| {
        tables
            .iter()
            .find(|table| part.of(table.name()).is_some_and(|(_, own)| own == seed))
            .cloned()
            .ok_or_else(|| {
                if head_of(&tables, seed).is_none() {
                    return Error::NoSuchTable(name.into());
                }
                Error::Invalid(format!("keyed table {name:?} has lost its part {:?}", part.name(name, seed)))
            })
    });
    let parts = Parts::new(head.clone(), [records?, keys?, index?])?;
    Ok(KeyedTable { hints: Hints::of(&parts).into(), parts })
}

fn head_of(tables: &[Table], seed: u64) -> Option<&Table> {
    tables
        .iter()
        .find(|table| KeyedTable::is_head(table) && layout::seed_of(table).is_ok_and(|own| own == seed))
}

/// Drops the parts that have this `seed` or were created under this `name`, unless they have a head.
fn drop_litter(client: &mut Client, name: &str, seed: Option<u64>) -> Result<()> {
    let tables = client.tables()?;
    let is_litter = |table: &&Table| {
        let mut parts = Part::ALL.into_iter().filter_map(|part| part.of(table.name()));
        parts.any(|(stem, own)| {
            (stem == layout::stem(name) || Some(own) == seed) && head_of(&tables, own).is_none()
        })
    };
    tables.iter().filter(is_litter).try_for_each(|table| client.drop_table(table))
}
