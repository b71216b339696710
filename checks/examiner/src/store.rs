//! The tables. Pages come into use one after another, by the clock, so the workers meet on them with no word between them.

use crate::model::{FIELDS, Kind, Number, RECORDS, Sight};
use crate::record::{SECOND, Time, now};
use farline::{Client, Error, Field, RecordId, Records, Result, Schema, Table, Type, Untyped};

/// The names of the two tables begin so. The rest changes, since they are renamed.
pub const NAMES: [&str; 2] = ["examined-left", "examined-right"];
const HOT: &str = "examined-hot";
/// How many of a page's records each table has.
pub const SHARE: u64 = (RECORDS / NAMES.len()) as u64;
/// The tables are kept so far ahead of the clock.
pub const AHEAD: Time = 4 * SECOND;

pub struct Store {
    pub tables: Vec<Table>,
    fields: Vec<Vec<Field<Untyped>>>,
    pub hot: RecordId,
    pub tickets: Field<Untyped>,
    pub locked: Field<Untyped>,
    began: Time,
    spacing: Time,
}

pub fn field_name(field: u8) -> String {
    format!("field{field}")
}

pub fn word(bytes: impl IntoIterator<Item = u8>) -> u64 {
    bytes.into_iter().zip((0..).step_by(8)).map(|(byte, shift)| u64::from(byte) << shift).sum()
}

/// Whether a fault, or a stop of the cluster, explains the error.
pub fn is_passing(error: &Error) -> bool {
    matches!(error, Error::TimedOut(_) | Error::Unknown { .. } | Error::Paused | Error::Stopping)
}

impl Store {
    pub fn create(client: &mut Client, pages_per_s: u64) -> Result<()> {
        let schema = FIELDS.iter().zip(0..).fold(Schema::new(), |schema, (&(kind, number), field)| {
            let declare = match kind {
                Kind::Plain => Schema::plain,
                Kind::Counter => Schema::counter,
                Kind::Bounded => Schema::bounded,
            };
            let number = match number {
                Number::Wide => Type::I64,
                Number::Narrow => Type::U8,
                Number::Float => Type::F64,
            };
            declare(schema, field_name(field), number)
        });
        let spacing = SECOND / pages_per_s;
        for name in NAMES {
            client.create_table(name, &schema, AHEAD / spacing * SHARE)?;
        }
        let schema = Schema::new().plain("began", Type::U64).plain("spacing", Type::U64);
        let schema = schema.bounded("tickets", Type::U64).plain("locked", Type::U64);
        let hot = client.create_table(HOT, &schema, 1)?;
        client.load(&hot, 0, [now(), spacing, 0, 0].map(u64::to_le_bytes).as_flattened())
    }

    pub fn open(client: &mut Client) -> Result<Store> {
        let (all, hot) = (client.tables()?, client.open_table(HOT)?);
        let (mut tables, mut fields) = (Vec::new(), Vec::new());
        for name in NAMES {
            let table = all.iter().find(|table| table.name().starts_with(name));
            let table = table.ok_or_else(|| Error::NoSuchTable(name.into()))?;
            let handles = (0..FIELDS.len() as u8).map(|field| table.field(&field_name(field)));
            fields.push(handles.collect::<Result<_>>()?);
            tables.push(table.clone());
        }
        let found = client.read(&hot, &[0])?;
        let (began, spacing) = (found.words(0)[0], found.words(0)[1]);
        let (tickets, locked) = (hot.field("tickets")?, hot.field("locked")?);
        Ok(Store { tables, fields, hot: hot.record(0), tickets, locked, began, spacing })
    }

    /// The first page that was not yet in use then.
    pub fn page_at(&self, time: Time) -> u64 {
        time.saturating_sub(self.began).div_ceil(self.spacing)
    }

    pub fn id(page: u64, record: u8) -> u64 {
        page * SHARE + u64::from(record) % SHARE
    }

    pub fn table_of(record: u8) -> usize {
        usize::from(record) / SHARE as usize
    }

    pub fn record(&self, page: u64, record: u8) -> RecordId {
        self.tables[Store::table_of(record)].record(Store::id(page, record))
    }

    pub fn field(&self, record: u8, field: u8) -> Field<Untyped> {
        self.fields[Store::table_of(record)][usize::from(field)]
    }

    /// What was `found` of these records, which lie there from `first` on.
    pub fn sight(&self, found: &Records, first: usize, records: Vec<u8>, fields: Vec<u8>) -> Sight {
        let mut values = Vec::new();
        for (&record, index) in records.iter().zip(first..) {
            let value = |&field| word(found.get(index, self.field(record, field)).iter().copied());
            values.extend(fields.iter().map(value));
        }
        Sight { records, fields, values }
    }
}
