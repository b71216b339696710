//! Tells whether the first of three columns that nothing names could be an index. Read as vertices, that would turn the
//! targets into weights. An index names each row of a file once, however the rows were sorted or filtered, or repeats
//! with the next column, as `explode` leaves it. The sources of a large graph may differ for thousands of rows too, so the
//! doubt stands until a row ends it.

use anyhow::{Result, bail};
use farline_files::is_number;
use foldhash::{HashMap, HashSet};
use serde::{Deserialize, Serialize};

use super::names::Name;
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
    /// So many of the `rows` have a third field.
    pub fn accept(&self, rows: u64, wide: u64) -> Result<()> {
        match self {
            Self::MayBeAnIndex(place) if rows >= ROWS_MIN as u64 && 2 * wide > rows => bail!(
                "{place}: no value of the first column comes with two of the second, so it may be an index, as pandas \
                 writes it; {WAYS_OUT}"
            ),
            _ => Ok(()),
        }
    }
}

/// The names in the first two columns of one file.
#[derive(Default)]
struct Seen {
    /// Each with its target.
    sources: HashMap<Vec<u8>, Name>,
    /// Only words, since an index and the vertices may well have the same numbers.
    targets: HashSet<Vec<u8>>,
}

/// One reader's watch on the first column.
#[derive(Default)]
pub struct Watch {
    pub verdict: Verdict,
    /// If the file that is being read is in doubt.
    seen: Option<Seen>,
}

impl Watch {
    pub fn begin_file(&mut self, outline: &Outline, layout: Layout) {
        let is_in_doubt = layout.columns.is_none()
            && outline.columns == Columns::USUAL
            && outline.titles.as_ref().is_none_or(Titles::are_placeholders)
            && self.verdict != Verdict::Edges;
        self.seen = is_in_doubt.then(Seen::default);
        if is_in_doubt && self.verdict == Verdict::NoDoubt {
            self.verdict = Verdict::MayBeAnIndex(outline.place.clone());
        }
    }

    /// For a row that is surely an edge.
    pub fn end(&mut self) {
        *self = Self { verdict: Verdict::Edges, seen: None };
    }

    /// A missing weight shows nothing, since it may be a missing vertex.
    #[inline(always)]
    pub fn note(&mut self, [source, target]: [&[u8]; 2], weight: Option<f64>) {
        let Some(Seen { sources, targets }) = &mut self.seen else { return };
        let is_word = !is_number(target);
        if weight.is_some_and(|it| it.fract() != 0.0)
            || sources.get(source).is_some_and(|earlier| earlier[..] != *target)
            || targets.contains(source)
            || (is_word && sources.contains_key(target))
        {
            self.end();
        } else if sources.len() < SOURCES_MAX {
            sources.insert(source.to_vec(), Name::from_slice(target));
            targets.extend(is_word.then(|| target.to_vec()));
        }
    }
}
