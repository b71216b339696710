//! Notices a first column that names the rows and has no title. Read as vertices, it would turn the targets into weights.

use std::collections::HashSet;

use anyhow::{Result, bail};
use farline_files::{Row, is_number, parse_word};

use super::header;

const WAYS_OUT: &str =
    "say which: --columns 2,3 if it is, and --columns 1,2,3 if the rows are two vertices and a weight";

fn integers(body: &[&Row], column: usize) -> Option<Vec<u64>> {
    body.iter().map(|row| parse_word(row.get(column))).collect()
}

/// Whether the first column counts the rows, from 0 or 1. In files that were joined it starts again.
pub fn counts_rows(body: &[&Row]) -> bool {
    let Some(numbers) = integers(body, 0).filter(|numbers| numbers.first().is_some_and(|&first| first <= 1))
    else {
        return false;
    };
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
    if !counts_rows(rows) {
        let are_distinct =
            integers(rows, 0).is_some_and(|ids| HashSet::<u64>::from_iter(ids).len() == rows.len());
        if is_from_r && are_distinct && rows.first().is_some_and(|row| row.width() == 3) {
            bail!(
                "the first column has numbers in quotes, so it may be row names, as R writes them; {WAYS_OUT}"
            );
        }
        return Ok(false);
    }
    if is_from_r {
        return Ok(true);
    }
    if let (3, Some(first), Some(second), Some(third)) =
        (rows[0].filled_width(), integers(rows, 0), integers(rows, 1), integers(rows, 2))
    {
        // A weighted path or ring has rows like these too, and few weights or small ones are hardly vertices.
        let leads = |from: &[u64], to: &[u64]| {
            from.iter().zip(to).filter(|(from, to)| to.checked_sub(**from) != Some(1)).count() <= 1
        };
        let is_path = leads(&first, &second) && !leads(&second, &third);
        let spread =
            |ids: &[u64]| (HashSet::<&u64>::from_iter(ids).len(), ids.iter().copied().max().unwrap_or(0));
        let ((sources, top_source), (targets, top_target)) = (spread(&second), spread(&third));
        if rows.len() > 3 && !is_path && 2 * targets > sources && top_target > top_source / 2 {
            bail!("the first column counts the rows, so it may be an index, as pandas writes it; {WAYS_OUT}");
        }
    }
    Ok(false)
}
