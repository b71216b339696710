//! Tables as files: a column for each field, and a row for each record.

mod columns;
mod csv;
mod csv_dialect;
mod npy;
mod parquet;
mod row_names;

use std::fs::File;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use clap::ValueEnum;
use farline::Schema;

pub use columns::{Column, Wanted, is_signed, widen};
use columns::{Role, narrow};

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

    /// For a file or a folder of parts that is to be read. It may be gzipped, and text may have any separator.
    pub fn of_input(path: &Path) -> Result<Format> {
        let first = farline_files::parts(path)?.swap_remove(0);
        let name = if farline_files::is_named_as_gzip(&first) { first.with_extension("") } else { first };
        match name.extension().is_some_and(|ending| ending.eq_ignore_ascii_case("tsv")) {
            true => Ok(Format::Csv),
            false => Format::of(&name).or_else(|_| Format::of(path)),
        }
    }

    /// Hands all the rows of a file, or of a folder of parts, to `sink`, in order.
    pub fn read(self, path: &Path, wanted: &Wanted, sink: Sink) -> Result<Doubts> {
        let mut doubts = Doubts::default();
        for part in farline_files::parts(path)? {
            let found = match self.read_part(&part, wanted, sink) {
                Err(error) if part != path => return Err(error.context(part.display().to_string())),
                found => found?,
            };
            doubts.empty_line = doubts.empty_line.or(found.empty_line);
            doubts.unended_line = doubts.unended_line.or(found.unended_line);
        }
        Ok(doubts)
    }

    fn read_part(self, path: &Path, wanted: &Wanted, sink: Sink) -> Result<Doubts> {
        ensure!(path.metadata()?.is_file(), "it is not an ordinary file, so it cannot be read twice");
        let file = File::open(path)?;
        match self {
            Format::Npy => npy::read(file, wanted, sink).map(|()| Doubts::default()),
            Format::Csv => csv::read(file, path, wanted, sink),
            Format::Parquet => parquet::read(file, wanted, sink).map(|()| Doubts::default()),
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
