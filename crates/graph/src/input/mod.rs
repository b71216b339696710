//! Reads a graph's file rightly, or refuses it with the line at fault and a way out.
//!
//! An edge list does not say how it is laid out, so whatever had to be assumed is put in notes for the user.
//!
//! | file | role |
//! | --- | --- |
//! | `intake`, `kept`, `imprint` | the whole stage, what it leaves in the store, and whether that is still the graph |
//! | `files` | where a part's files are, and that they stay what they were |
//! | `sample`, `description`, `outline` | one description for all the files of all the parts, to which each is held |
//! | `dialect` | how a list is laid out, from its first lines |
//! | `separator`, `header`, `row_names` | the three questions of that |
//! | `parser`, `remarks` | from a row to an edge, given the dialect |
//! | `values` | whether a column is an index, in any format |
//! | `vertices`, `numerals` | what a name may look like, and which names are one number |
//! | `list`, `rows`, `edge_list` | one file's lines, a worker's turns at them, and its edges |
//! | `doubts`, `survey`, `first_row`, `comments`, `counts`, `oddities` | the doubts that only the whole graph settles |
//! | `names`, `homes` | the vertices' numbers |
//! | `matrix_market` | a matrix |
//! | `parquet`, `npy`, `columnar` | files with typed columns |
//! | `foreign` | the formats that are recognised only to be refused |
//! | `aside` | reading on another thread |

mod aside;
mod columnar;
mod comments;
mod counts;
mod description;
mod dialect;
mod doubts;
mod edge_list;
mod files;
mod first_row;
mod foreign;
mod header;
mod homes;
mod imprint;
mod index;
pub mod intake;
pub mod kept;
mod list;
mod matrix_market;
mod names;
mod npy;
mod numerals;
mod oddities;
mod outline;
mod parquet;
mod parser;
mod remarks;
mod row_names;
mod rows;
mod sample;
mod separator;
mod survey;
#[cfg(test)]
mod tests;
mod values;
mod vertices;

use std::fs::File;
use std::io::BufRead;
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
pub use farline_files::Separator;
use farline_files::{Line, Lines, parse_word, quote};
use serde::{Deserialize, Serialize};

use crate::Check;
use description::Description;
pub use files::{Entry, Files, Listing};
pub use names::{NameList, Names};
use rows::{Rows, Turns};
use sample::{Sample, Samples};

/// Raise it when a release reads any file as another graph than the last did, or refuses it. A run that was begun under
/// other rules then reads its files again before it goes on.
pub const RULES: u32 = 3;

/// What the user has said about an edge list. The rest is found out from the file.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(from = "StoredLayout", into = "StoredLayout")]
pub struct Layout {
    /// Whether the first line, comments aside, is to be skipped.
    pub header: Option<bool>,
    /// Whether `#` and `%` always begin a comment, or never do. Otherwise a comment that could be a row is refused.
    pub comments: Option<bool>,
    /// The only character that separates fields.
    pub separator: Option<Separator>,
    /// The columns to read. Others are then allowed.
    pub columns: Option<Columns>,
    /// Whether a name is taken even if it looks like something else. A run's state keeps it, so it is no part of a digest.
    pub has_literal_names: bool,
}

/// A layout as a run's tables and digests have it.
#[derive(Serialize, Deserialize)]
struct StoredLayout(Told, Option<Separator>, Option<Columns>);

/// The first two have the bytes of an `Option<bool>`.
#[derive(Serialize, Deserialize)]
enum Told {
    Nothing,
    Header(bool),
    Comments { header: Option<bool>, comments: bool },
}

impl From<Layout> for StoredLayout {
    fn from(Layout { header, comments, separator, columns, .. }: Layout) -> Self {
        let plain = header.map_or(Told::Nothing, Told::Header);
        Self(comments.map_or(plain, |comments| Told::Comments { header, comments }), separator, columns)
    }
}

impl From<StoredLayout> for Layout {
    fn from(StoredLayout(told, separator, columns): StoredLayout) -> Self {
        let (header, comments) = match told {
            Told::Nothing => (None, None),
            Told::Header(header) => (Some(header), None),
            Told::Comments { header, comments } => (header, Some(comments)),
        };
        Self { header, comments, separator, columns, has_literal_names: false }
    }
}

impl Layout {
    fn has_comments(self) -> bool {
        self.comments != Some(false)
    }
}

/// Where an edge's ends and its weight are in a row. As text, `2,3` or `2,3,5`, counted from one.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Columns {
    ends: [usize; 2],
    weight: Option<usize>,
}

impl Columns {
    const USUAL: Self = Self { ends: [0, 1], weight: Some(2) };

    /// The fewest fields that a row can have.
    #[inline]
    fn width(self) -> usize {
        1 + self.ends[0].max(self.ends[1]).max(self.weight.unwrap_or(0))
    }
}

impl FromStr for Columns {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let index = |word: &str| word.parse::<usize>().ok()?.checked_sub(1);
        let (ends, weight) = match text.split(',').map(index).collect::<Option<Vec<_>>>().as_deref() {
            Some(&[from, to]) => ([from, to], None),
            Some(&[from, to, weight]) => ([from, to], Some(weight)),
            _ => bail!("expected two or three column numbers from 1, such as 1,2,4"),
        };
        ensure!(ends[0] != ends[1] && !ends.map(Some).contains(&weight), "a column is named twice");
        Ok(Self { ends, weight })
    }
}

type ColumnReader = fn(File, &Path, Layout, &mut Rows, Check) -> Result<()>;

/// What reads a file with typed columns. Text has none.
fn column_reader(input: &mut impl BufRead, name: &Path) -> Result<Option<ColumnReader>> {
    Ok(match input.fill_buf().with_context(|| format!("cannot read {}", name.display()))? {
        start if start.starts_with(parquet::MAGIC) => Some(parquet::read),
        start if start.starts_with(farline_files::NPY_MAGIC) => Some(npy::read),
        _ => None,
    })
}

/// Refuses a file that has neither typed columns nor a first line.
fn glance(input: &mut impl BufRead, name: &Path) -> Result<()> {
    if column_reader(input, name)?.is_none() {
        Lines::new(input, name)?.advance()?;
    }
    Ok(())
}

/// Samples this worker's share of a part's files. The workers' shares are in the order of the files.
fn sample(listing: &Listing, turns: Turns, check: Check) -> Result<Samples> {
    let (entries, mut samples) = (&listing.entries, Samples::default());
    for entry in entries.chunks(entries.len().div_ceil(turns.readers)).nth(turns.place).unwrap_or_default() {
        samples =
            samples.merge(entry.look(check, |mut input| match column_reader(&mut input, entry.name())? {
                Some(_) => Ok(Samples::default()),
                None => sample_text(input, entry.name(), listing.files.layout),
            })?);
    }
    Ok(samples)
}

fn sample_text(input: impl BufRead, name: &Path, layout: Layout) -> Result<Samples> {
    let (mut lines, mut comment) = (Lines::new(input, name)?, Vec::new());
    Ok(match pass_comments(&mut lines, layout, |line| sample::remember(&mut comment, line.text))? {
        Beginning::Row => Samples::of(Sample::take(&mut lines, &comment, layout)?, layout),
        Beginning::Matrix | Beginning::Nothing => Samples::default(),
    })
}

/// Reads this worker's share of a part's files. With a file for each reader, each takes whole ones.
fn read(listing: &Listing, description: Option<&Description>, turns: Turns, check: Check) -> Result<Rows> {
    let (layout, mut rows) = (listing.files.layout, Rows::default());
    let mut entries = Vec::from_iter(&listing.entries);
    match entries.len() >= turns.readers {
        true => entries = entries.into_iter().skip(turns.place).step_by(turns.readers).collect(),
        false => rows.turns = turns,
    }
    for entry in entries {
        let name = entry.name();
        entry.read(check, |input| {
            let Some(read_columns) = column_reader(input, name)? else {
                return list::read(&mut Lines::new(input, name)?, description, layout, &mut rows);
            };
            ensure!(
                layout.header.is_none() && layout.separator.is_none(),
                "{} is not text, and takes no --header, --no-header or --separator",
                name.display()
            );
            let mut read = || read_columns(File::open(entry.path())?, name, layout, &mut rows, check);
            read().with_context(|| format!("cannot read {}", name.display()))
        })?;
    }
    listing.confirm_names().map(|()| rows)
}

/// What comes after the comments at the top of a text.
enum Beginning {
    Row,
    Matrix,
    Nothing,
}

/// Goes from before the first line to the first row or to a banner, and hands over the comments on the way.
fn pass_comments(lines: &mut Lines, layout: Layout, mut take: impl FnMut(Line)) -> Result<Beginning> {
    while lines.advance()? {
        if lines.line().number == 1 {
            foreign::refuse_lgl(&lines.ahead()?).with_context(|| lines.place())?;
        }
        let line = lines.line();
        if matrix_market::is_banner(line.text) {
            ensure!(
                matches!(layout, Layout { header: None, separator: None, columns: None, .. }),
                "{} is a Matrix Market file, which takes no --header, --no-header, --separator or --columns",
                line.path.display()
            );
            return Ok(Beginning::Matrix);
        }
        // With --header, the user has said what to do with the first row.
        let is_comment = remarks::is_comment(line.text, layout.has_comments());
        if !line.text.is_empty() && (is_comment || layout.header != Some(true)) {
            foreign::refuse_text(line.text).with_context(|| lines.place())?;
        }
        if !is_comment {
            return Ok(Beginning::Row);
        }
        take(line);
    }
    Ok(Beginning::Nothing)
}

#[inline]
fn parse_weight(word: &[u8]) -> Result<f64> {
    parse_word::<f64>(word)
        .filter(|weight| weight.is_finite() && *weight >= 0.0)
        .with_context(|| format!("expected a weight of zero or more, but found {}", quote(word)))
}

/// The note on a last line that has all its fields.
fn unended(lines: &Lines) -> String {
    format!("warning: {} has no ending, so the file may be cut short", lines.place())
}
