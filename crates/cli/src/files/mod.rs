//! Tables as files: a column for each field, and a row for each record.

mod columns;
mod csv;
mod csv_dialect;
mod index;
mod names;
mod npy;
mod numbering;
mod parquet;
mod placing;
mod roles;

use std::fs::File;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use clap::ValueEnum;
use farline::Schema;
use farline_files::{Gap, Order};

pub use columns::Column;
use columns::{is_signed, narrow, widen};
use placing::Placing;
pub use roles::{Ids, Wanted};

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
    empty_line: Option<String>,
    pub unended_line: Option<String>,
    gap: Option<Gap>,
}

impl Doubts {
    /// For a file whose rows fall short of the table, or have ids. Nothing that is missing moves a row that has one.
    pub fn refuse(&self, has_ids: bool) -> Result<()> {
        if let Some(Gap { place, .. }) = self.gap.as_ref().filter(|gap| !(has_ids && gap.is_usual)) {
            bail!("a part may be missing {place}; if none is, load each part by itself");
        }
        if let Some(place) = self.empty_line.as_ref().filter(|_| !has_ids) {
            bail!("{place} is empty, and may stand for a record or not; remove it, or give it values");
        }
        if let Some(place) = &self.unended_line {
            bail!(
                "{place} has no ending and the number of rows does not show that all are there, so the file may be \
                 truncated; if it is whole, end that line"
            );
        }
        Ok(())
    }
}

pub trait Writer {
    /// Takes the next whole records.
    fn write(&mut self, records: &[u8]) -> Result<()>;

    fn finish(self: Box<Self>) -> Result<()> {
        Ok(())
    }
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
        let (parts, order) = farline_files::parts_in_order(path)?;
        let (mut placing, mut text) = (Placing::new(wanted, &order), csv::Reader::default());
        for part in parts {
            placing.begin_part(&part);
            let read = open(&part).and_then(|file| match self {
                Format::Npy => npy::read(file, wanted, &mut placing, sink),
                Format::Csv => text.read(file, &part, wanted, &mut placing, sink),
                Format::Parquet => parquet::read(file, wanted, &mut placing, sink),
            });
            read.map_err(
                |error| if part == path { error } else { error.context(part.display().to_string()) },
            )?;
        }
        placing.finish()?;
        let doubts = if let Format::Csv = self { text.finish()? } else { Doubts::default() };
        let gap = if let Order::Counted { gap } = order { gap } else { None };
        Ok(Doubts { gap: gap.or_else(|| placing.gap().filter(|_| path.is_dir())), ..doubts })
    }

    /// If the rows begin with keys that are names, CSV has those as text.
    pub fn writer(self, file: File, schema: &Schema, rows: u64, has_names: bool) -> Result<Box<dyn Writer>> {
        Ok(match self {
            Format::Npy => Box::new(npy::Writer::new(file, schema, rows)?),
            Format::Csv => Box::new(csv::Writer::new(file, schema, has_names)?),
            Format::Parquet => Box::new(parquet::Writer::new(file, schema)?),
        })
    }
}

fn open(path: &Path) -> Result<File> {
    ensure!(path.metadata()?.is_file(), "it is not an ordinary file, so it cannot be read twice");
    Ok(File::open(path)?)
}
