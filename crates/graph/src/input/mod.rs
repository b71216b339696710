//! Reads a graph's file rightly, or refuses it with the line at fault and a way out.
//!
//! An edge list does not say how it is laid out, so whatever had to be assumed is put in notes for the user.
//!
//! | file | role |
//! | --- | --- |
//! | `intake`, `kept` | the whole stage, and what it leaves in the store |
//! | `files` | where a part's files are, and their digest |
//! | `dialect` | how a list is laid out, from its first lines |
//! | `separator`, `header`, `row_names` | the three questions of that |
//! | `parser`, `remarks` | from a row to an edge, given the dialect |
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
mod dialect;
mod doubts;
mod edge_list;
mod files;
mod first_row;
mod foreign;
mod header;
mod homes;
pub mod intake;
pub mod kept;
mod list;
mod matrix_market;
mod names;
mod npy;
mod oddities;
mod parquet;
mod parser;
mod remarks;
mod row_names;
mod rows;
mod separator;
mod survey;
#[cfg(test)]
mod tests;

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
pub use farline_files::Separator;
use farline_files::{Lines, parse_word, quote};
use serde::{Deserialize, Serialize};

use crate::Check;
use aside::ReadAside;
pub use files::Files;
use rows::{Rows, Turns};

/// What the user has said about an edge list. The rest is found out from the file.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Layout {
    /// Whether the first line, comments aside, is to be skipped.
    pub header: Option<bool>,
    /// The only character that separates fields.
    pub separator: Option<Separator>,
    /// The columns to read. Others are then allowed.
    pub columns: Option<Columns>,
}

/// Where an edge's ends and its weight are in a row. As text, `2,3` or `2,3,5`, counted from one.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Columns {
    ends: [usize; 2],
    weight: Option<usize>,
}

impl Columns {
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

/// Reads this worker's share of a part's files. With a file for each reader, each takes whole ones.
fn read(files: &Files, turns: Turns, check: Check) -> Result<Rows> {
    let (layout, mut files, mut rows) = (files.layout, files.each()?, Rows::default());
    match files.len() >= turns.readers {
        true => files = files.into_iter().skip(turns.place).step_by(turns.readers).collect(),
        false => rows.turns = turns,
    }
    for (name, path) in files {
        let mut input = BufReader::with_capacity(1 << 16, ReadAside::start(&path, check)?);
        let context = || format!("cannot read {}", name.display());
        let read_columns = match input.fill_buf().with_context(context)? {
            start if start.starts_with(parquet::MAGIC) => parquet::read,
            start if start.starts_with(npy::MAGIC) => npy::read,
            _ => {
                parse(input, &name, layout, &mut rows)?;
                continue;
            }
        };
        ensure!(
            layout.header.is_none() && layout.separator.is_none(),
            "{} is not text, and takes no --header, --no-header or --separator",
            name.display()
        );
        read_columns(File::open(&path).with_context(context)?, &name, layout, &mut rows, check)
            .with_context(context)?;
    }
    rows.finish()
}

fn parse(input: impl BufRead, path: &Path, layout: Layout, rows: &mut Rows) -> Result<()> {
    let (mut lines, mut comments) = (Lines::new(input, path)?, Vec::new());
    while lines.advance()? {
        if lines.line().number == 1 {
            foreign::refuse_lgl(&lines.ahead()?).with_context(|| lines.place())?;
        }
        let line = lines.line();
        if matrix_market::is_banner(line.text) {
            let is_default = matches!(layout, Layout { header: None, separator: None, columns: None });
            ensure!(
                is_default,
                "{} is a Matrix Market file, which takes no --header, --no-header, --separator or --columns",
                path.display()
            );
            return matrix_market::read(&mut lines, rows);
        }
        // With --header, the user has said what to do with the first row.
        if remarks::is_comment(line.text) || layout.header != Some(true) {
            foreign::refuse_text(line.text).with_context(|| lines.place())?;
        }
        if !remarks::is_comment(line.text) {
            return list::read(&mut lines, &comments, layout, rows);
        }
        comments.push((line.number, line.text.to_vec()));
    }
    list::read_only_comments(&lines, &comments, layout, rows);
    Ok(())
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
