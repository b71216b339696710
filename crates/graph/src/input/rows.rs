//! The edges of all the files that a part reads, and the doubts that must wait for the last of them.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};

use super::Layout;
use super::comments::Comments;
use super::first_row::{self, FirstRow};
use super::names::WORD_BYTES;
use super::oddities::{self, WideRow};
use super::parser::Edge;
use crate::edge_list::EdgeList;

/// Most of the time goes in waiting for memory while names are looked up. With no parsing between
/// the look-ups, those waits overlap.
const BATCH_ROWS: usize = 256;
/// With more rows than this that have a weight, they are not the joints of files.
const WIDE_ROWS_MAX: usize = 4096;

#[derive(Default)]
pub struct Rows {
    pub list: EdgeList,
    pub notes: Vec<String>,
    /// How the first edge list was laid out.
    pub description: Option<String>,
    pub weight_column: Option<usize>,
    pub first_rows: Vec<FirstRow>,
    /// The place of each header that was recognised, and its words in the columns of the ends.
    pub headers: Vec<(String, [Vec<u8>; 2])>,
    pub comments: Vec<(PathBuf, Comments)>,
    /// The fewest and the most fields in a row.
    pub widths: Option<(usize, usize)>,
    /// In all rows together.
    pub field_count: u64,
    /// Whether one is written with digits alone.
    pub has_integer_weight: bool,
    pub weighted: usize,
    /// The place of the first row with no weight.
    pub first_unweighted: Option<String>,
    wide: Vec<WideRow>,
    /// Edges that are not yet in `list`: where their names end in `batch_names`, and their weights.
    batch: Vec<([usize; 2], f64)>,
    batch_names: Vec<u8>,
}

impl Rows {
    /// `place` is asked only for the few rows that a message may name.
    #[inline(always)]
    pub fn add(&mut self, edge: &Edge, place: impl Fn() -> String) -> Result<()> {
        let width = edge.row.width();
        let (fewest, most) = self.widths.unwrap_or((width, width));
        self.widths = Some((fewest.min(width), most.max(width)));
        self.field_count += width as u64;
        if edge.weight.is_some() && !edge.has_attributes {
            self.has_integer_weight =
                self.has_integer_weight || edge.row.get(2).iter().all(u8::is_ascii_digit);
            if self.weighted < WIDE_ROWS_MAX {
                self.wide.push(WideRow {
                    place: place(),
                    middle: edge.ends[1].to_vec(),
                    last: edge.row.get(2).to_vec(),
                });
            }
        }
        self.push(edge.ends, edge.weight, place)
    }

    #[inline(always)]
    fn push(
        &mut self,
        [from, to]: [&[u8]; 2],
        weight: Option<f64>,
        place: impl Fn() -> String,
    ) -> Result<()> {
        match weight {
            Some(_) => self.weighted += 1,
            None => _ = self.first_unweighted.get_or_insert_with(place),
        }
        let middle = self.batch_names.len() + from.len();
        self.batch_names.extend_from_slice(from);
        self.batch_names.extend_from_slice(to);
        self.batch.push(([middle, self.batch_names.len()], weight.unwrap_or(1.0)));
        if self.batch.len() == BATCH_ROWS { self.number_batch() } else { Ok(()) }
    }

    fn number_batch(&mut self) -> Result<()> {
        let mut start = 0;
        self.batch_names.extend([0; WORD_BYTES]);
        for ([middle, end], weight) in self.batch.drain(..) {
            let from = self.list.numbers.number_first(&self.batch_names[start..], middle - start)?;
            let to = self.list.numbers.number_first(&self.batch_names[middle..], end - middle)?;
            self.list.edges.push((from, to, weight));
            start = end;
        }
        self.batch_names.clear();
        Ok(())
    }

    /// Settles the doubts, and returns the edges with the notes for the user.
    pub fn finish(mut self, path: &Path, layout: Layout, is_share: bool) -> Result<(EdgeList, Vec<String>)> {
        self.number_batch()?;
        self.admit_first_rows(is_share)?;
        for (place, titles) in &self.headers {
            ensure!(
                !titles.iter().any(|title| self.list.has(title)),
                "{place}: {}",
                first_row::doubt("looks like a header, but other rows use its words as vertices")
            );
        }
        for (file, comments) in &self.comments {
            if let Some(line) = comments.like_a_row_of(&self.list) {
                bail!(
                    "{}, line {line}: this may be a comment or an edge; put a blank after a comment's mark, or double \
                     quotes around a name that begins with # or %",
                    file.display()
                );
            }
        }
        if self.weighted <= WIDE_ROWS_MAX && self.widths == Some((2, 3)) {
            oddities::refuse_joined_lines(&self.wide, &self.list)?;
        }
        oddities::refuse_lost_ids(&self.list).with_context(|| path.display().to_string())?;
        if layout.header != Some(false) {
            oddities::refuse_stray_header(&self.list).with_context(|| path.display().to_string())?;
        }
        let notes = self.describe();
        Ok((self.list, notes))
    }

    fn admit_first_rows(&mut self, is_share: bool) -> Result<()> {
        let first_rows = std::mem::take(&mut self.first_rows);
        for first in &first_rows {
            first.judge(self, is_share || first_rows.len() > 1).with_context(|| first.place.clone())?;
        }
        for first in &first_rows {
            if first.may_be_from_pandas() {
                let place = &first.place;
                self.notes.push(format!(
                    "warning: {place} is taken for an edge; if pandas wrote it as a header, give --header"
                ));
            }
            (0..first.count)
                .try_for_each(|_| self.push(first.ends(), first.weight, || first.place.clone()))?;
        }
        self.number_batch()
    }

    fn describe(&mut self) -> Vec<String> {
        let (count, mut notes) = (self.list.edges.len(), std::mem::take(&mut self.notes));
        let weights = match self.weight_column {
            Some(column) if self.weighted > 0 => format!("weights in column {}", column + 1),
            _ => "no weights".to_owned(),
        };
        let summary = match &self.description {
            _ if count == 0 => "warning: it has no edges, so it may be cut short".to_owned(),
            Some(description) => format!("read {count} edges, with {weights}, {description}"),
            None => format!("read {count} edges"),
        };
        notes.insert(0, summary);
        if let Some(place) = self.first_unweighted.as_ref().filter(|_| self.weighted > 0) {
            let count = count - self.weighted;
            notes
                .push(format!("warning: edges with no weight, as at {place}, are given 1 ({count} of them)"));
        }
        // An undirected list may have each edge in both directions.
        let exceeded = self
            .list
            .promises
            .iter()
            .filter(|it| it.found > it.count && it.found != it.count.saturating_mul(2));
        notes.extend(
            exceeded.map(|it| {
                format!("warning: {} promises {} edges, but {} follow", it.place, it.count, it.found)
            }),
        );
        notes.extend(oddities::odd_names(&self.list));
        notes
    }
}
