//! What the first values of some columns show of which is an index, and which hold vertices. Every format spells its
//! values as text for this, so that a table gets one verdict however it was saved.

use std::collections::HashSet;

use anyhow::{Result, ensure};
use farline_files::value_of;

pub const WAYS_OUT: &str =
    "say which: --columns 2,3 if it is, and --columns 1,2,3 if the rows are two vertices and a weight";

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

    pub fn are_numbers(&self) -> bool {
        self.0.iter().all(|word| matches!(&word[..], b"" | b"NA" | b"NaN") || value_of(word).is_some())
    }

    fn have_fractions(&self) -> bool {
        self.are_numbers() && self.numbers().any(|it| it.fract() != 0.0)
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

    fn numbers(&self) -> impl Iterator<Item = f64> {
        self.0.iter().filter_map(|word| value_of(word))
    }

    fn top(&self) -> f64 {
        self.numbers().map(f64::abs).fold(0.0, f64::max)
    }

    /// Whether both hold words, or both hold whole numbers of about one size, as the two ends of a graph do.
    fn are_of_a_kind(&self, other: &Self) -> bool {
        let are_ids = |column: &Self| column.are_numbers() && !column.have_fractions();
        let (own, theirs) = (self.top(), other.top());
        (!self.are_numbers() && !other.are_numbers())
            || (are_ids(self) && are_ids(other) && 2.0 * own.min(theirs) >= own.max(theirs))
    }

    /// The same, but the first rows of a list that is sorted by this column have only its lowest ids.
    fn may_lead_to(&self, other: &Self) -> bool {
        let are_ids = self.integers().is_some() && other.integers().is_some();
        self.are_of_a_kind(other) || (are_ids && self.numbers().is_sorted() && self.top() < other.top())
    }

    /// The share of the values in either column that both have.
    fn overlap(&self, other: &Self) -> f64 {
        let (own, theirs) = (self.distinct(), other.distinct());
        own.intersection(&theirs).count() as f64 / own.union(&theirs).count().max(1) as f64
    }

    /// Whether it says little more than the other, as the index of a frame does after `explode`.
    fn stand_for(&self, other: &Self) -> bool {
        let (pairs, count) = (HashSet::<_>::from_iter(self.0.iter().zip(&other.0)), self.distinct().len());
        pairs.len() == count && 2 * other.distinct().len() > count
    }

    /// Whether the same ones come in turn for each of the other's, as the rows of a matrix do for each column.
    fn cross(&self, other: &Self) -> bool {
        let length = other.0.iter().take_while(|&it| *it == other.0[0]).count();
        length > 1
            && self.0.chunks(length).all(|turn| self.0.starts_with(turn))
            && other.0.chunks(length).all(|turn| turn.iter().all(|it| *it == turn[0]))
    }
}

/// Whether an untitled column may hold one end of the edges, so that only one of the `titled` two holds the other.
pub fn may_be_an_end(index: &Values, titled: [&Values; 2]) -> bool {
    let [one, other] = titled;
    let are_alike = titled.iter().all(|end| one.overlap(other) > index.overlap(end).max(0.5));
    let names_rows = index.are_distinct() || index.count_rows() || index.stand_for(one);
    let fits = |end: &Values, weight: &Values| {
        let is_matrix = index.cross(end) && !weight.are_distinct();
        (weight.have_fractions() && !end.have_fractions())
            || (!index.are_numbers() && index.overlap(end) > 0.0)
            || (weight.are_numbers() && (is_matrix || !names_rows))
    };
    let is_blank = index.0.iter().all(Vec::is_empty);
    !is_blank && !are_alike && !titled.contains(&index) && (fits(one, other) || fits(other, one))
}

/// Whether an untitled column that could name the rows looks more like vertices that have one neighbour and one weight
/// each. A plain count never does, because every frame has one by default.
pub fn may_have_one_neighbour_each(index: &Values, titled: [&Values; 2]) -> bool {
    let [one, other] = titled;
    let shares_vertices = |end: &Values| index.overlap(end) > one.overlap(other).max(0.5);
    !index.count_rows()
        && !titled.contains(&index)
        && !one.may_lead_to(other)
        && titled.into_iter().any(Values::are_numbers)
        && (!index.are_numbers() || titled.into_iter().any(shares_vertices))
}

/// For three columns whose titles are not known: whether the ends may be others than the first two.
pub fn may_end_in_a_vertex([first, second, third]: [&Values; 3]) -> bool {
    let larger = if first.top() > second.top() { first } else { second };
    let outdoes_third =
        |end: &Values| !end.are_numbers() || (!end.have_fractions() && end.top() > third.top());
    let are_two_kinds_of_vertex = !first.count_rows() && outdoes_third(first) && outdoes_third(second);
    (first.are_numbers() || second.are_numbers())
        && !third.have_fractions()
        && (!(first.may_lead_to(second) || are_two_kinds_of_vertex) || third.are_of_a_kind(larger))
}

/// For three columns whose titles say nothing. An index that was read as vertices would turn the targets into weights.
pub fn refuse_index(columns: [&Values; 3]) -> Result<()> {
    let [Some(first), Some(second), Some(third)] = columns.map(Values::integers) else { return Ok(()) };
    let spread =
        |ids: &[u64]| (HashSet::<&u64>::from_iter(ids).len(), ids.iter().copied().max().unwrap_or(0));
    // A weighted path or ring has rows like these too, and few weights or small ones are hardly vertices.
    let leads = |from: &[u64], to: &[u64]| {
        from.iter().zip(to).filter(|(from, to)| to.checked_sub(**from) != Some(1)).count() <= 1
    };
    let are_next = |one: &[u64], other: &[u64]| leads(one, other) || leads(other, one);
    let is_path = are_next(&first, &second) && !are_next(&second, &third);
    let (rows, (distinct, top)) = (first.len(), spread(&first));
    let ((sources, top_source), (targets, top_target)) = (spread(&second), spread(&third));
    // After rows were sorted, sampled or left out, an index still names each once.
    let is_shuffled = distinct == rows && (rows >= SHUFFLED_ROWS_MIN || top < rows as u64);
    let is_index = rows > 3 && (columns[0].count_rows() || is_shuffled) && !is_path;
    ensure!(
        !(is_index && 2 * targets > sources && top_target > top_source / 2),
        "the first column has another number in each row, so it may be an index, as pandas writes it; {WAYS_OUT}"
    );
    Ok(())
}
