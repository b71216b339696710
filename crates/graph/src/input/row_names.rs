//! Notices a first column that names the rows and has no title. Read as vertices, it would turn the targets into weights.

use anyhow::{Result, bail};
use farline_files::{Row, is_number};

use super::header;
use super::values::{self, Values, WAYS_OUT};

/// For a first line with one field fewer than the rows: whether it is the header of all columns but the first.
/// `is_decided` says that the user has chosen the columns.
pub fn lack_a_title(first: &Row, body: &[&Row], is_decided: bool) -> Result<bool> {
    let is_quoted = first.is_quoted(0) && body.iter().all(|row| row.is_quoted(0));
    let index = Values::of(body, 0);
    let (is_counted, are_distinct) = (index.count_rows(), index.are_distinct());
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
    let columns = [0, 1, 2].map(|column| Values::of(rows, column));
    let (Some(numbers), is_counted) = (columns[0].integers(), columns[0].count_rows()) else {
        return Ok(false);
    };
    if is_from_r && is_counted && numbers[0] <= 1 {
        return Ok(true);
    }
    if rows.first().is_none_or(|row| row.filled_width() != 3) {
        return Ok(false);
    }
    if is_from_r && (columns[0].are_distinct() || is_counted) {
        bail!("the first column has numbers in quotes, so it may be row names, as R writes them; {WAYS_OUT}");
    }
    values::refuse_index(columns.each_ref()).map(|()| false)
}
