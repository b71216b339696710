//! What the first values of some columns show of which is an index, and which hold vertices. Every format spells its
//! values as text for this, so that a table gets one verdict however it was saved.

use std::collections::HashSet;

use anyhow::{Result, ensure};
use farline_files::value_of;

pub const WAYS_OUT: &str =
    "say which: --columns 2,3 if it is, and --columns 1,2,3 if the rows are two vertices and a weight";

/// Fewer rows are taken for edges, since a triangle looks just like them.
pub const ROWS_MIN: usize = 4;
/// Among fewer rows, no vertex may come first twice by chance.
const SHUFFLED_ROWS_MIN: usize = 16;

/// Those of one column in a file's first rows.
#[derive(Clone, Default, PartialEq)]
pub struct Values(pub Vec<Vec<u8>>);

impl Values {
    pub fn of(rows: &[&farline_files::Row], column: usize) -> Self {
        Self(rows.iter().map(|row| row.get(column).to_vec()).collect())
    }

    fn distinct(&self) -> HashSet<&Vec<u8>> {
        self.0.iter().collect()
    }

    pub fn are_distinct(&self) -> bool {
        self.distinct().len() == self.0.len()
    }

    /// They may be written as floats.
    pub fn integers(&self) -> Option<Vec<u64>> {
        let whole = |word| value_of(word).filter(|it| it.fract() == 0.0 && *it >= 0.0).map(|it| it as u64);
        self.0.iter().map(|word| farline_files::parse_word(word).or_else(|| whole(word))).collect()
    }

    /// In a piece of a file the count begins anywhere, and in files that were joined it starts again.
    pub fn count_rows(&self) -> bool {
        let Some(numbers) = self.integers().filter(|numbers| !numbers.is_empty()) else { return false };
        let mut steps = numbers.windows(2).filter(|pair| pair[1] != numbers[0]);
        2 * steps.clone().count() >= numbers.len()
            && steps.all(|pair| pair[1].checked_sub(pair[0]) == Some(1))
    }
}

/// For three columns whose titles say nothing. Frames that were joined repeat their index, so [`super::index`] would let those pass.
pub fn refuse_index(columns: [&Values; 3]) -> Result<()> {
    let [Some(first), second, Some(third)] = columns.map(Values::integers) else { return Ok(()) };
    let spread =
        |ids: &[u64]| (HashSet::<&u64>::from_iter(ids).len(), ids.iter().copied().max().unwrap_or(0));
    let (rows, (distinct, top), (targets, top_target)) = (first.len(), spread(&first), spread(&third));
    // After rows were sorted, sampled or left out, an index still names each once. But so do the first sources of a large
    // graph, and few weights or small ones are hardly vertices.
    let is_shuffled = distinct == rows
        && (rows >= SHUFFLED_ROWS_MIN || top < rows as u64)
        && second
            .map(|it| spread(&it))
            .is_some_and(|(sources, top)| 2 * targets > sources && top_target > top / 2);
    ensure!(
        rows < ROWS_MIN || !(columns[0].count_rows() || is_shuffled),
        "the first column has another number in each row, so it may be an index, as pandas writes it; {WAYS_OUT}"
    );
    Ok(())
}
