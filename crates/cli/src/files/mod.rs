//! Tables as files: a column for each field, and a row for each record.

mod csv;
mod npy;
mod parquet;

use std::fs::File;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use clap::ValueEnum;
use farline::{FieldSpec, Schema, Type};

/// About how much a reader hands over at a time.
const PIECE_BYTES: usize = 8 << 20;

#[derive(Clone, Copy, ValueEnum)]
pub enum Format {
    Npy,
    Csv,
    Parquet,
}

/// Takes whole records, laid out as the table has them.
pub type Sink<'a> = &'a mut dyn FnMut(&[u8]) -> Result<()>;

pub trait Writer {
    /// Takes the next whole records.
    fn write(&mut self, records: &[u8]) -> Result<()>;
    fn finish(self: Box<Self>) -> Result<()>;
}

impl Format {
    pub fn of(path: &Path) -> Result<Format> {
        let format = path.extension().and_then(|ending| Format::from_str(ending.to_str()?, true).ok());
        format.with_context(|| {
            format!("{} does not end in .npy, .csv or .parquet; give --format", path.display())
        })
    }

    /// Hands all the rows to `sink`, in order.
    pub fn read(self, path: &Path, schema: &Schema, sink: Sink) -> Result<()> {
        ensure!(path.metadata()?.is_file(), "it is not an ordinary file, so it cannot be read twice");
        let file = File::open(path)?;
        match self {
            Format::Npy => npy::read(file, schema, sink),
            Format::Csv => csv::read(file, schema, sink),
            Format::Parquet => parquet::read(file, schema, sink),
        }
    }

    pub fn writer(self, file: File, schema: &Schema, rows: u64) -> Result<Box<dyn Writer>> {
        Ok(match self {
            Format::Npy => Box::new(npy::Writer::new(file, schema, rows)?),
            Format::Csv => Box::new(csv::Writer::new(file, schema)?),
            Format::Parquet => Box::new(parquet::Writer::new(file, schema)?),
        })
    }
}

/// The field that a column stands for.
struct Column {
    name: String,
    kind: Type,
    /// Where it lies in a record.
    range: Range<usize>,
}

impl Column {
    fn all(schema: &Schema) -> Vec<Column> {
        let column = |(FieldSpec { name, kind, .. }, offset): (&FieldSpec, usize)| Column {
            name: name.clone(),
            kind: *kind,
            range: offset..offset + kind.bytes(),
        };
        schema.fields().map(column).collect()
    }

    /// The fields in the order of `names`, which must name each once.
    fn named<'a>(schema: &Schema, names: impl IntoIterator<Item = &'a str>) -> Result<Vec<Column>> {
        let (mut unused, mut columns) = (Column::all(schema), Vec::<Column>::new());
        for name in names {
            ensure!(columns.iter().all(|column| column.name != name), "it has two columns {name:?}");
            let Some(index) = unused.iter().position(|column| column.name == name) else {
                let fields: Vec<_> = schema.fields().map(|(field, _)| field.name.as_str()).collect();
                bail!("it has a column {name:?}, and the table has only {}", fields.join(", "));
            };
            columns.push(unused.remove(index));
        }
        ensure!(unused.is_empty(), "it has no column {:?}", unused[0].name);
        Ok(columns)
    }

    /// `found` is the file's type if a field can have it, and `spelt` is what the file calls it.
    fn expect(&self, found: Option<Type>, spelt: &str) -> Result<()> {
        let Column { name, kind, .. } = self;
        let spelt = found.map_or(spelt.into(), |found| found.to_string());
        ensure!(found == Some(*kind), "column {name:?} is {spelt}, and the table's field is {kind}");
        Ok(())
    }
}
