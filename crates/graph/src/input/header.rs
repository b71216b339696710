//! Recognises an edge list's header, and finds from its titles which columns hold the ends and the weight.

use anyhow::{Result, bail};
use farline_files::{Row, is_number, is_title_of_row_names, quote};

use super::Columns;

// Titles in lower case and without punctuation. `node1` is as likely a vertex.
pub const SOURCES: &str = "source src from u sourceid srcid fromid fromnode fromnodeid sourcenode nodea";
pub const TARGETS: &str =
    "target dst dest destination to v targetid dstid toid tonode tonodeid targetnode nodeb";
const EITHER_END: &str = "id node vertex";
const WEIGHTS: &str = "weight weights";
const PERHAPS_WEIGHTS: &str = "w value count score strength";
const SERIALS: &str = "id edgeid index key row";

fn is_among(title: &[u8], titles: &str) -> bool {
    let letters: Vec<u8> = title.iter().copied().filter(u8::is_ascii_alphanumeric).collect();
    title.is_ascii() && titles.split(' ').any(|known| known.as_bytes().eq_ignore_ascii_case(&letters))
}

pub fn is_title_of_an_end(word: &[u8]) -> bool {
    [SOURCES, TARGETS, EITHER_END].iter().any(|titles| is_among(word, titles))
}

pub fn has_usual_titles(row: &Row) -> bool {
    row.filled().filter(|word| is_title_of_an_end(word)).count() > 1 && !row.filled().any(is_number)
}

/// Whether its titles are 0, 1 and so on, as pandas gives to columns that have none.
pub fn has_numbers_for_titles(row: &Row) -> bool {
    let titles = row.filled().skip_while(|title| title.is_empty());
    titles.clone().count() > 1
        && titles.zip(0..).all(|(title, number): (_, u32)| title == number.to_string().as_bytes())
}

fn holds_numbers(body: &[&Row], column: usize) -> bool {
    let mut cells =
        body.iter().map(|row| row.get(column)).filter(|cell| !matches!(*cell, b"" | b"NA")).peekable();
    cells.peek().is_some() && cells.all(is_number)
}

/// Whether `first` is surely a header of the rows in `body`.
pub fn is_header(first: &Row, body: &[&Row]) -> bool {
    let begins_with_row_names = first.get(0).is_empty() && first.filled_width() > 2;
    if has_numbers_for_titles(first) {
        let has_words = |row: &&Row| !is_number(row.get(0)) && !is_number(row.get(1));
        return begins_with_row_names || (!body.is_empty() && body.iter().all(has_words));
    }
    first.filled_width() > 1
        && !first.filled().any(is_number)
        && (begins_with_row_names
            || has_usual_titles(first)
            || stands_out_as_placeholders(first, body)
            || (0..first.filled_width())
                .any(|column| !first.get(column).is_empty() && holds_numbers(body, column)))
}

/// `titles` has one for each column of `body`.
pub fn columns(titles: &[&[u8]], body: &[&Row]) -> Result<Columns> {
    columns_among(titles, |column| holds_numbers(body, column))
}

pub fn columns_among(titles: &[&[u8]], holds_numbers: impl Fn(usize) -> bool) -> Result<Columns> {
    let titled = Vec::from_iter((0..titles.len()).filter(|&column| !is_title_of_row_names(titles[column])));
    let only = |known: &str| {
        let mut found = titled.iter().copied().filter(|&column| is_among(titles[column], known));
        found.next().filter(|_| found.next().is_none())
    };
    let sure_weight = only(WEIGHTS);
    let weight = sure_weight.or(only(PERHAPS_WEIGHTS).filter(|_| titled.len() > 2));
    let rest = Vec::from_iter(titled.iter().copied().filter(|&column| Some(column) != weight));
    let ends = match (only(SOURCES), only(TARGETS), &rest[..]) {
        (Some(from), Some(to), _) | (_, _, &[from, to]) => [from, to],
        // The row names are then the vertices.
        (_, _, &[to]) if to > 0 && is_title_of_row_names(titles[0]) => [0, to],
        (_, _, &[from, to, third])
            if weight.is_none()
                && stem_of_placeholders(&[from, to, third].map(|at| titles[at])).is_some() =>
        {
            return Ok(Columns { ends: [from, to], weight: Some(third) });
        }
        _ => bail!(
            "the titles do not show which columns hold the two vertices and the weight: {}; give their numbers with \
             --columns. A matrix is read only in Matrix Market's format",
            list(titles.iter().copied())
        ),
    };
    let may_be_weight = |column: &usize| {
        !ends.contains(column) && !is_among(titles[*column], SERIALS) && holds_numbers(*column)
    };
    if let Some(column) = rest.into_iter().find(may_be_weight).filter(|_| sure_weight.is_none()) {
        let ([from, to], third) = (ends.map(|end| end + 1), column + 1);
        bail!(
            "the column {} may be a weight or not; say so with --columns {from},{to},{third}, or leave it out with \
             --columns {from},{to}",
            quote(titles[column])
        );
    }
    Ok(Columns { ends, weight })
}

/// What the titles have in common, if they are such as R's `V1 V2 V3`, Spark's `_c0 _c1 _c2` or pandas' `0 1 2`.
fn stem_of_placeholders<'a>(titles: &[&'a [u8]]) -> Option<&'a [u8]> {
    let (first, stem) = titles.first()?.split_last().filter(|(digit, _)| b"01".contains(digit))?;
    let is_next = |(title, digit): (&&[u8], u8)| title.split_last() == Some((&digit, stem));
    titles.iter().zip(*first..=b'9').all(is_next).then_some(stem)
}

/// `v1 v2` above `v2 v3` is an edge.
fn stands_out_as_placeholders(first: &Row, body: &[&Row]) -> bool {
    let has_stem = |stem| body.iter().flat_map(|row| row.filled()).any(|field| field.starts_with(stem));
    stem_of_placeholders(&Vec::from_iter(first.filled()))
        .is_some_and(|stem| !body.is_empty() && !has_stem(stem))
}

/// Some fields with their numbers, for a message.
pub fn list<'a>(fields: impl Iterator<Item = &'a [u8]>) -> String {
    let numbered =
        fields.zip(1..).take(12).map(|(field, number): (_, u32)| format!("{number} is {}", quote(field)));
    Vec::from_iter(numbered).join(", ")
}
