//! Reads a graph's file rightly, or refuses it with the line at fault and a way out.
//!
//! An edge list does not say how it is laid out, so whatever had to be assumed is put in notes for the user.
//!
//! | file | role |
//! | --- | --- |
//! | `dialect` | how a list is laid out, from its first lines |
//! | `separator`, `header`, `row_names` | the three questions of that |
//! | `parser`, `remarks` | from a row to an edge, given the dialect |
//! | `list`, `rows` | one file's lines, and the edges of all files |
//! | `first_row`, `comments`, `counts`, `oddities` | the doubts that only the whole graph settles |
//! | `names` | the vertices' numbers |
//! | `matrix_market` | a matrix |
//! | `foreign` | the formats that are recognised only to be refused |
//! | `aside` | reading on another thread |

mod aside;
mod comments;
pub mod counts;
mod dialect;
mod first_row;
mod foreign;
mod header;
mod list;
mod matrix_market;
pub mod names;
mod oddities;
mod parser;
mod remarks;
mod row_names;
mod rows;
mod separator;
#[cfg(test)]
mod tests;

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
pub use farline_files::Separator;
use farline_files::{Lines, parse_word, quote};
use indicatif::ProgressBar;

use super::edge_list::EdgeList;
use crate::Check;
use aside::ReadAside;
use rows::Rows;

/// What the user has said about an edge list. The rest is found out from the file.
#[derive(Clone, Copy, Debug, Default)]
pub struct Layout {
    /// Whether the first line, comments aside, is to be skipped.
    pub header: Option<bool>,
    /// The only character that separates fields.
    pub separator: Option<Separator>,
    /// The columns to read. Others are then allowed.
    pub columns: Option<Columns>,
}

/// Where an edge's ends and its weight are in a row. As text, `2,3` or `2,3,5`, counted from one.
#[derive(Clone, Copy, Debug)]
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

/// Returns the edges of a file or a folder of parts, and notes on how they were read. `is_share` says that other parts
/// of the run have more of the graph.
pub fn read(
    path: &Path,
    layout: Layout,
    is_share: bool,
    bar: &ProgressBar,
    check: Check,
) -> Result<(EdgeList, Vec<String>)> {
    let files = farline_files::parts(path)?;
    let size = |file: &Path| {
        file.metadata().with_context(|| format!("cannot open {}", file.display())).map(|it| it.len())
    };
    bar.set_length(files.iter().map(|file| size(file)).sum::<Result<u64>>()?);
    let mut rows = Rows::default();
    for file in &files {
        let input = BufReader::with_capacity(1 << 16, bar.wrap_read(ReadAside::start(file, check)?));
        // A wait that was given up says nothing about the file.
        parse(input, file, layout, &mut rows).or_else(|error| check().and(Err(error)))?;
    }
    rows.finish(path, layout, is_share)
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
