//! Tells whether the first of three columns that nothing names could be an index. Read as vertices, that would turn the
//! targets into weights. An index names each row of a file once, however the rows were sorted or filtered. The sources
//! of a large graph may differ for thousands of rows too, so the doubt stands until a row ends it.

use anyhow::{Result, bail};
use farline_files::is_number;
use foldhash::HashSet;
use serde::{Deserialize, Serialize};

use super::outline::{Outline, Titles};
use super::values::{ROWS_MIN, WAYS_OUT};
use super::{Columns, Layout};

/// Even among four billion vertices, some source comes twice long before this.
const SOURCES_MAX: usize = 1 << 20;

/// What rows have shown. A later kind outweighs an earlier one.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Verdict {
    #[default]
    NoDoubt,
    /// With the place of the first row.
    MayBeAnIndex(String),
    Edges,
}

impl Verdict {
    pub fn accept(&self, rows: u64) -> Result<()> {
        match self {
            Self::MayBeAnIndex(place) if rows >= ROWS_MIN as u64 => bail!(
                "{place}: the first column has another value in each row, so it may be an index, as pandas writes it; \
                 {WAYS_OUT}"
            ),
            _ => Ok(()),
        }
    }
}

/// One reader's watch on the first column.
#[derive(Default)]
pub struct Watch {
    pub verdict: Verdict,
    /// Those of the file that is being read, if it is in doubt.
    sources: Option<HashSet<Vec<u8>>>,
}

impl Watch {
    pub fn begin_file(&mut self, outline: &Outline, layout: Layout) {
        let is_in_doubt = layout.columns.is_none()
            && outline.columns == Columns::USUAL
            && outline.titles.as_ref().is_none_or(Titles::are_placeholders)
            && self.verdict != Verdict::Edges;
        self.sources = is_in_doubt.then(HashSet::default);
        if is_in_doubt && self.verdict == Verdict::NoDoubt {
            self.verdict = Verdict::MayBeAnIndex(outline.place.clone());
        }
    }

    #[inline(always)]
    pub fn note(&mut self, [source, target]: [&[u8]; 2], weight: Option<f64>) {
        let Some(sources) = &mut self.sources else { return };
        let could_be_a_vertex = weight.is_some_and(|it| it.fract() == 0.0);
        // Behind a word, two vertices would be both words or both numbers.
        if !could_be_a_vertex || !(is_number(source) || is_number(target)) || sources.contains(source) {
            *self = Self { verdict: Verdict::Edges, sources: None };
        } else if sources.len() < SOURCES_MAX {
            sources.insert(source.to_vec());
        }
    }
}
