//! Creating, opening, renaming and dropping keyed tables.
//!
//! Each is one order to the sequencer, which knows the [four tables](Makeup) for one. So a worker that fails or wakes late
//! leaves nothing half done, and has nothing to clear up. Format 1 also has `ready` set in the head before any key goes in,
//! which its creator does, or else whoever opens it first.

use crate::KeyedTable;
use crate::ids::Hints;
use crate::layout::{self, FIRST_DEPTH, KEY_BYTES_MAX, Parts};
use farline::{Client, Comparison, Error, Result, Schema, Table, Type, Update};
use farline_protocol::model::keyed::{self, Makeup, Piece};
use farline_protocol::model::schema::check_name;
use farline_protocol::model::table::TableSpec;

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
        let tables = client.whole_tables()?;
        unless_unfinished(client, &named(&tables, name)?)?.ok_or_else(|| Error::NoSuchTable(name.into()))
    }

    /// The same, even if a salvage has damaged it. Such a handle is good only for
    /// [`begin_export_of_survivors`](Self::begin_export_of_survivors) and [`lost_ids`](Self::lost_ids).
    #[doc(hidden)]
    pub fn open_remains(client: &mut Client, name: &str) -> Result<KeyedTable> {
        assemble(&named(&client.whole_tables()?, name)?)
    }

    /// Whether `table` is the one that bears the name of a keyed table.
    pub fn is_head(table: &Table) -> bool {
        keyed::format_of(table.schema()).is_some()
    }

    /// Gives it a `name` that no other table has, and returns it as it is then. Every handle on it keeps working.
    pub fn rename(&self, client: &mut Client, name: &str) -> Result<KeyedTable> {
        let mut renamed = self.clone();
        renamed.parts.head = client.rename_table(&self.parts.head, name)?;
        Ok(renamed)
    }
}

/// Drops a table of any kind, as [`Client::drop_table`] does. If it is the head or the [records](KeyedTable::records) of a
/// keyed table, all of that goes.
pub fn drop_table(client: &mut Client, table: &Table) -> Result<()> {
    client.drop_table(table)
}

fn make(client: &mut Client, name: &str, key: Type, schema: &Schema, may_open: bool) -> Result<KeyedTable> {
    schema.check().and(check_name("table", name)).map_err(Error::Invalid)?;
    if matches!(key, Type::F32 | Type::F64) || !(1..=KEY_BYTES_MAX).contains(&key.bytes()) {
        let rule = format!("a key is an integer, or a name of 1 to {KEY_BYTES_MAX} bytes");
        return Err(Error::Invalid(format!("{rule}, and not {key}")));
    }
    let table = loop {
        let tables = client.whole_tables()?;
        let whole = match named(&tables, name) {
            Err(Error::NoSuchTable(_)) => match create(client, name, key, schema) {
                Err(Error::TableExists(_)) => continue,
                created => return created,
            },
            Err(_) if !may_open => return Err(Error::TableExists(name.into())),
            found => found?,
        };
        match unless_unfinished(client, &whole)? {
            Some(table) if may_open => break table,
            Some(_) => return Err(Error::TableExists(name.into())),
            // Nobody can finish it, and it counts as no table, so its drop is no change that a caller can see.
            None => client.drop_table(whole.head).map_err(Error::harmless)?,
        }
    };
    if table.key_type() != key {
        return Err(Error::Invalid(format!("keyed table {name:?} exists with keys of {}", table.key_type())));
    }
    if table.records().schema() != schema {
        return Err(Error::Invalid(format!("keyed table {name:?} exists with other fields")));
    }
    Ok(table)
}

fn create(client: &mut Client, name: &str, key: Type, schema: &Schema) -> Result<KeyedTable> {
    keyed::check_name(name).map_err(Error::Invalid)?;
    let seed = getrandom::u64().map_err(|error| Error::Failed(format!("no random seed: {error}")))?;
    let specs = Piece::ALL.map(|piece| {
        let (schema, record_count) = match piece {
            Piece::Head => (layout::head_schema(seed), 1),
            Piece::Records => (schema.clone(), FIRST_IDS),
            Piece::Keys => (layout::keys_schema(key), FIRST_IDS),
            Piece::Index => (layout::index_schema(), 1 << FIRST_DEPTH),
        };
        TableSpec { name: piece.name(name, seed), schema, record_count, nonce: piece.mark(seed) }
    });
    let tables = client.create_together(specs.into())?;
    // If the first answer was lost, another client may have renamed or dropped it since.
    let head = tables.iter().find(|table| table.as_ref().nonce == Piece::Head.mark(seed));
    let dropped = || Error::Partial(format!("table {name:?} was created, and has been dropped since"));
    let whole = named(&tables, head.ok_or_else(dropped)?.name())?;
    make_ready(client, whole.head).map_err(|error| match error {
        Error::NoSuchTable(_) => dropped(),
        Error::GroupChanged { .. } => error.into_partial(),
        _ => Error::Partial(format!("table {name:?} was created, but could not be opened yet")),
    })?;
    assemble(&whole)
}

fn is_ready(client: &mut Client, head: &Table) -> Result<bool> {
    Ok(client.read(head, &[0])?.get(0, head.field::<u8>("ready")?) == 1)
}

/// No call of this release shows whether that has happened.
fn make_ready(client: &mut Client, head: &Table) -> Result<()> {
    let (ready, mut update) = (head.field::<u8>("ready")?, Update::new());
    update.require(0, ready, Comparison::Equal, 0).set(0, ready, 1);
    client.update(update).map(drop).map_err(Error::harmless)
}

fn named<'a>(tables: &'a [Table], name: &str) -> Result<Makeup<'a, Table>> {
    let table = tables.iter().find(|it| it.name() == name).ok_or_else(|| Error::NoSuchTable(name.into()))?;
    match (Makeup::of(tables, name), keyed::format_of(table.schema())) {
        (Some((whole, Piece::Head)), _) => Ok(whole),
        (_, Some(format)) if !format.starts_with("1 ") => Err(Error::Invalid(format!(
            "keyed table {name:?} is of format {format}, and this release reads 1"
        ))),
        _ => Err(Error::Invalid(format!("table {name:?} is not a keyed table"))),
    }
}

/// A table without marks was made in steps, the last of which set `ready`. If that is 0, either its creation was cut short,
/// or a salvage has lost the head's record. Only then can it have keys.
fn unless_unfinished(client: &mut Client, whole: &Makeup<Table>) -> Result<Option<KeyedTable>> {
    if whole.is_damaged_copy() {
        return Err(Error::Invalid(whole.damage()));
    }
    if whole.is_marked() {
        match is_ready(client, whole.head) {
            Ok(false) => make_ready(client, whole.head)?,
            Ok(true) | Err(Error::Lost { .. }) => {}
            Err(error) => return Err(error),
        }
        return assemble(whole).map(Some);
    }
    if is_ready(client, whole.head)? {
        return assemble(whole).map(Some);
    }
    let Some(keys) = whole.get(Piece::Keys) else { return Ok(None) };
    let first = client.read(keys, &Vec::from_iter(0..FIRST_IDS))?;
    let is_unused = (0..first.len()).all(|id| first.words(id).iter().all(|&word| word == 0));
    if is_unused && keys.record_count() == FIRST_IDS { Ok(None) } else { Err(Error::Invalid(whole.damage())) }
}

fn assemble(whole: &Makeup<Table>) -> Result<KeyedTable> {
    let [head, records, keys, index] = Piece::ALL.map(|piece| {
        let name = whole.name();
        let lost = || format!("keyed table {name:?} has lost its part {:?}", piece.name(name, whole.seed));
        whole.get(piece).cloned().ok_or_else(|| Error::Invalid(lost()))
    });
    let parts = Parts::new(whole.seed, [head?, records?, keys?, index?])?;
    Ok(KeyedTable { hints: Hints::of(&parts).into(), parts })
}
