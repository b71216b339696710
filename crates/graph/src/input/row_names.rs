//! Notices a first column that names the rows and has no title. Read as vertices, it would turn the targets into weights.

use std::collections::HashSet;

use anyhow::{Result, bail};
use farline_files::{Number, Row, exact_integer, is_number};

use super::header;

const WAYS_OUT: &str =
    "say which: --columns 2,3 if it is, and --columns 1,2,3 if the rows are two vertices and a weight";

/// Among fewer rows, no vertex may come first twice by chance.
const SHUFFLED_ROWS_MIN: usize = 16;

/// They may be written as floats.
fn integers(body: &[&Row], column: usize) -> Option<Vec<u64>> {
    let integer = |word: &[u8]| exact_integer(Number::Text(word)).ok()?.try_into().ok();
    body.iter().map(|row| integer(row.get(column))).collect()
}

/// Whether the first column counts the rows. In a piece of a file it begins anywhere, and in files that were joined it starts again.
pub fn counts_rows(body: &[&Row]) -> bool {
    let Some(numbers) = integers(body, 0).filter(|numbers| !numbers.is_empty()) else { return false };
    let steps = numbers.windows(2).filter(|pair| pair[1] != numbers[0]);
    2 * steps.clone().count() >= numbers.len()
        && steps.into_iter().all(|pair| pair[1].checked_sub(pair[0]) == Some(1))
}

/// For a first line with one field fewer than the rows: whether it is the header of all columns but the first.
/// `is_decided` says that the user has chosen the columns.
pub fn lack_a_title(first: &Row, body: &[&Row], is_decided: bool) -> Result<bool> {
    let is_quoted = first.is_quoted(0) && body.iter().all(|row| row.is_quoted(0));
    let is_counted = counts_rows(body);
    let are_distinct = HashSet::<&[u8]>::from_iter(body.iter().map(|row| row.get(0))).len() == body.len();
    let is_usual = header::has_usual_titles(first) || header::has_numbers_for_titles(first);
    let could_be_edges = first.width() == 2 && body.iter().all(|row| is_number(row.get(2)));
    if is_quoted || (is_usual && is_counted) || (!could_be_edges && (is_counted || are_distinct)) {
        return Ok(true);
    }
    if could_be_edges && !is_decided && (is_usual || is_counted || are_distinct) {
        bail!(
            "the header is one field short, so the first column may be row names, as R writes them; {WAYS_OUT}"
        );
    }
    Ok(false)
}

/// For rows with no header: whether they surely begin with their numbers, which R puts in quotes.
pub fn begin_bare_rows(rows: &[&Row]) -> Result<bool> {
    if !rows.iter().all(|row| row.filled_width() > 2) {
        return Ok(false);
    }
    let is_from_r = rows.iter().all(|row| row.is_quoted(0) && is_number(row.get(1)) != row.is_quoted(1));
    let is_counted = counts_rows(rows);
    if is_from_r && is_counted && integers(rows, 0).is_some_and(|numbers| numbers[0] <= 1) {
        return Ok(true);
    }
    let Some(first) = integers(rows, 0).filter(|_| rows.first().is_some_and(|row| row.filled_width() == 3))
    else {
        return Ok(false);
    };
    let spread =
        |ids: &[u64]| (HashSet::<&u64>::from_iter(ids).len(), ids.iter().copied().max().unwrap_or(0));
    let (distinct, top) = spread(&first);
    let are_distinct = distinct == rows.len();
    if is_from_r && (are_distinct || is_counted) {
        bail!("the first column has numbers in quotes, so it may be row names, as R writes them; {WAYS_OUT}");
    }
    if let (Some(second), Some(third)) = (integers(rows, 1), integers(rows, 2)) {
        // A weighted path or ring has rows like these too, and few weights or small ones are hardly vertices.
        let leads = |from: &[u64], to: &[u64]| {
            from.iter().zip(to).filter(|(from, to)| to.checked_sub(**from) != Some(1)).count() <= 1
        };
        let are_next = |one: &[u64], other: &[u64]| leads(one, other) || leads(other, one);
        let is_path = are_next(&first, &second) && !are_next(&second, &third);
        let ((sources, top_source), (targets, top_target)) = (spread(&second), spread(&third));
        // After rows were sorted, sampled or left out, an index still names each once.
        let is_shuffled = are_distinct && (rows.len() >= SHUFFLED_ROWS_MIN || top < rows.len() as u64);
        if rows.len() > 3
            && (is_counted || is_shuffled)
            && !is_path
            && 2 * targets > sources
            && top_target > top_source / 2
        {
            bail!(
                "the first column has another number in each row, so it may be an index, as pandas writes it; {WAYS_OUT}"
            );
        }
    }
    Ok(false)
}
