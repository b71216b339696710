//! One worker's share of a part's rows. Several workers that read one file all go through its lines, and take turns to parse them.

use anyhow::Result;

use super::doubts::{Doubts, OfFiles, WIDE_ROWS_MAX};
use super::edge_list::EdgeList;
use super::index;
use super::oddities::WideRow;
use super::parser::Edge;

pub const TURN_ROWS: u64 = 4096;

/// A worker's place among those that read a file.
#[derive(Clone, Copy)]
pub struct Turns {
    pub place: usize,
    pub readers: usize,
}

impl Default for Turns {
    fn default() -> Self {
        Self { place: 0, readers: 1 }
    }
}

impl Turns {
    /// The first has the first rows, and answers for what is said of the file as a whole.
    pub fn is_first(self) -> bool {
        self.place == 0
    }

    #[inline]
    pub fn has(self, row: u64) -> bool {
        (row / TURN_ROWS) as u32 % self.readers as u32 == self.place as u32
    }
}

#[derive(Default)]
pub struct Rows {
    pub list: EdgeList,
    pub doubts: Doubts,
    pub index: index::Watch,
    /// For the file that is being read.
    pub turns: Turns,
    /// The rows of the largest matrix, each of which is to be a vertex, and the place of its size line.
    pub matrix: Option<(u32, String)>,
}

impl Rows {
    /// `place` is asked only for the few rows that a message may name.
    #[inline(always)]
    pub fn add(&mut self, edge: &Edge, place: impl Fn() -> String) -> Result<()> {
        let (counts, width) = (&mut self.doubts.rows, edge.row.width());
        let (fewest, most) = counts.widths.unwrap_or((width, width));
        counts.widths = Some((fewest.min(width), most.max(width)));
        counts.fields += width as u64;
        if edge.weight.is_some() && !edge.has_attributes && counts.weighted < WIDE_ROWS_MAX {
            counts.wide.push(WideRow {
                place: place(),
                middle: edge.ends[1].to_vec(),
                last: edge.row.get(2).to_vec(),
            });
        }
        counts.count(edge.weight, place);
        match edge.has_attributes {
            true => self.index.end(),
            false => self.index.note(edge.ends, edge.weight),
        }
        self.list.push(edge.ends, edge.weight.unwrap_or(1.0))
    }

    /// Closes the list, with a last batch of the first rows that were held back. Those may still be refused.
    pub fn finish(mut self) -> Result<Self> {
        let (vertices, mut name) = (self.matrix.as_ref().map_or(0, |it| it.0), itoa::Buffer::new());
        for row in (0..vertices).filter(|&row| self.turns.has(row.into())) {
            self.list.push_vertex(name.format(row + 1).as_bytes())?;
        }
        self.list.close_batch()?;
        self.doubts.rows.index = std::mem::take(&mut self.index).verdict;
        if !self.turns.is_first() {
            self.doubts.files = OfFiles::default();
        }
        for first in &self.doubts.files.first_rows {
            (0..first.count).try_for_each(|_| self.list.push(first.ends(), first.weight.unwrap_or(1.0)))?;
        }
        self.list.close_batch().map(|()| self)
    }
}
