//! Tables as files: a column for each field, and a row for each record.

mod csv;
mod csv_dialect;
mod npy;
mod parquet;
mod row_names;

use std::fs::File;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use clap::ValueEnum;
use farline::{FieldSpec, Schema, Type};
use farline_files::is_title_of_row_names;

use crate::value;

/// About how much a reader hands over at a time.
const PIECE_BYTES: usize = 8 << 20;
/// What stands for it in place of a file's name.
pub const STANDARD_OUTPUT: &str = "-";

#[derive(Clone, Copy, ValueEnum)]
pub enum Format {
    Npy,
    Csv,
    Parquet,
}

/// Takes whole records, laid out as the table has them.
pub type Sink<'a> = &'a mut dyn FnMut(&[u8]) -> Result<()>;

/// The places of what is harmless in a file that has as many rows as it should, and may have lost something otherwise.
#[derive(Default)]
pub struct Doubts {
    /// It was skipped.
    pub empty_line: Option<String>,
    pub unended_line: Option<String>,
}

impl Doubts {
    /// For a file whose rows fall short of the table.
    pub fn refuse(&self) -> Result<()> {
        if let Some(place) = &self.empty_line {
            bail!("{place} is empty, and may stand for a record or not; remove it, or give it values");
        }
        if let Some(place) = &self.unended_line {
            bail!(
                "{place} has no ending and not every record has a row, so the file may be truncated; if it is \
                 whole, end that line"
            );
        }
        Ok(())
    }
}

pub trait Writer {
    /// Takes the next whole records.
    fn write(&mut self, records: &[u8]) -> Result<()>;
    fn finish(self: Box<Self>) -> Result<()>;
}

impl Format {
    pub fn of(path: &Path) -> Result<Format> {
        let format = path.extension().and_then(|ending| Format::from_str(ending.to_str()?, true).ok());
        format.or((path == Path::new(STANDARD_OUTPUT)).then_some(Format::Csv)).with_context(|| {
            format!("{} does not end in .npy, .csv or .parquet; give --format", path.display())
        })
    }

    /// For a file or a folder of parts that is to be read. Text may be gzipped, and have any separator.
    pub fn of_input(path: &Path) -> Result<Format> {
        let first = farline_files::parts(path)?.swap_remove(0);
        let name = first.to_string_lossy().to_lowercase();
        match [".csv", ".tsv"].iter().any(|ending| name.trim_end_matches(".gz").ends_with(ending)) {
            true => Ok(Format::Csv),
            false => Format::of(&first).or_else(|_| Format::of(path)),
        }
    }

    /// Hands all the rows of a file, or of a folder of parts, to `sink`, in order.
    pub fn read(self, path: &Path, schema: &Schema, sink: Sink) -> Result<Doubts> {
        let mut doubts = Doubts::default();
        for part in farline_files::parts(path)? {
            let found = match self.read_part(&part, schema, sink) {
                Err(error) if part != path => return Err(error.context(part.display().to_string())),
                found => found?,
            };
            doubts.empty_line = doubts.empty_line.or(found.empty_line);
            doubts.unended_line = doubts.unended_line.or(found.unended_line);
        }
        Ok(doubts)
    }

    fn read_part(self, path: &Path, schema: &Schema, sink: Sink) -> Result<Doubts> {
        ensure!(path.metadata()?.is_file(), "it is not an ordinary file, so it cannot be read twice");
        let file = File::open(path)?;
        match self {
            Format::Npy => npy::read(file, schema, sink).map(|()| Doubts::default()),
            Format::Csv => csv::read(file, path, schema, sink),
            Format::Parquet => parquet::read(file, schema, sink).map(|()| Doubts::default()),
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

/// What a file's column is.
enum Role {
    Field(Column),
    RowNames,
}

impl Role {
    /// One for each title. Each field must have a column.
    fn all(schema: &Schema, titles: &[String]) -> Result<Vec<Role>> {
        let names_rows =
            |title: &String| is_title_of_row_names(title.as_bytes()) && Column::find(schema, title).is_none();
        let mut columns =
            Column::named(schema, titles.iter().filter(|title| !names_rows(title)).map(String::as_str))?
                .into_iter();
        let role =
            |title| if names_rows(title) { Some(Role::RowNames) } else { columns.next().map(Role::Field) };
        Ok(titles.iter().filter_map(role).collect())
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

    /// The field of that name, or else the only one that differs from it just in case, or in the blanks around it.
    fn find<'a>(schema: &'a Schema, title: &str) -> Option<&'a str> {
        let names = || schema.fields().map(|(field, _)| field.name.as_str());
        let title = value::field_name(schema, title);
        let mut alike = names().filter(|name| name.to_lowercase() == title.to_lowercase());
        names().find(|&name| name == title).or(alike.next().filter(|_| alike.next().is_none()))
    }

    /// The fields in the order of `names`, which must name each once.
    fn named<'a>(schema: &Schema, names: impl IntoIterator<Item = &'a str>) -> Result<Vec<Column>> {
        let (mut unused, mut columns) = (Column::all(schema), Vec::<Column>::new());
        for name in names.into_iter().map(|title| Self::find(schema, title).unwrap_or(title)) {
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
