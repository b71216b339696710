//! What a vertex's name may look like: it is all of one value, and nothing else.
//!
//! So it is not a piece of something in brackets, a value with its key or its punctuation, the word for a missing
//! value, or a number that has lost digits. Double quotes vouch for one name, and `--literal-names` for all.

use anyhow::{Result, bail, ensure};
use farline_files::{Inexact, Row, is_missing_word, is_number, quote};

use super::{Columns, Layout, numerals};

const LITERALLY: &str = "or give --literal-names if it is a name";

/// Whether most of a column's names are codes in capitals, as of countries or shares. `NA` is then one of them.
pub fn are_codes<'a>(names: impl ExactSizeIterator<Item = &'a [u8]> + Clone) -> bool {
    let mut codes =
        names.clone().filter(|name| !is_missing_word(name) && name.iter().all(u8::is_ascii_uppercase));
    2 * codes.clone().count() > names.len() && codes.any(|code| code.len() == 2)
}

/// A program that puts quotes around codes would put them around that one too.
pub fn have_bare_codes(rows: &[&Row], columns: Columns) -> bool {
    let bare = |end| rows.iter().map(move |row| if row.is_quoted(end) { b"\"" } else { row.get(end) });
    columns.ends.into_iter().any(|end| are_codes(bare(end)))
}

/// For a name with no quotes. All the missing names would become one vertex.
#[inline]
pub fn check_present(name: &[u8], are_codes: bool) -> Result<()> {
    match is_missing_word(name) && !(are_codes && name == b"NA") {
        true => refuse_missing(name),
        false => Ok(()),
    }
}

/// Among numbers, neither quotes nor another case make a name of such a word.
pub fn check_word_among_numbers(word: &[u8]) -> Result<()> {
    match is_missing_word(&word.to_ascii_uppercase())
        || [&b"nan"[..], b"none"].contains(&&*word.to_ascii_lowercase())
    {
        true => refuse_missing(word),
        false => Ok(()),
    }
}

#[cold]
fn refuse_missing(name: &[u8]) -> Result<()> {
    bail!("{} seems to stand for ids that are missing; remove those rows, {LITERALLY}", quote(name))
}

/// Whether it is a whole number that is written as a float, and may have lost digits. Several ids may have become this one.
pub fn is_rounded(name: &[u8]) -> bool {
    numerals::of_float(name) == Err(Inexact::Rounded)
}

pub fn refuse_rounded(name: &[u8]) -> Result<()> {
    bail!(
        "the id {} is written as a float, and may have been rounded; save the ids as integers with all their digits, \
         {LITERALLY}",
        quote(name)
    )
}

pub fn is_bracket(byte: u8) -> bool {
    b"([{<>}])".contains(&byte)
}

/// In `(0, 1)`, the separator is inside the brackets, and the vertex 0 would be both `(0` and `0)`.
pub fn check_brackets(row: &Row, columns: Columns) -> Result<()> {
    let left_open = |column: usize| -> isize {
        let brackets = row.get(column).iter().filter(|&&byte| is_bracket(byte) && !row.is_quoted(column));
        brackets.map(|byte| if b"([{<".contains(byte) { 1 } else { -1 }).sum()
    };
    let is_piece = |&end: &usize| match left_open(end) {
        0 => false,
        1.. => (end + 1..row.width()).any(|column| left_open(column) < 0),
        _ => (0..end).any(|column| left_open(column) > 0),
    };
    if let Some(end) = columns.ends.into_iter().find(is_piece) {
        bail!(
            "{} seems to be a piece of something in brackets; write the rows without those, {LITERALLY}",
            quote(row.get(end))
        );
    }
    Ok(())
}

/// What every name in a column has, as in `0: 1`, `0 -> 1` or `src=0 dst=1`, is no part of any.
pub fn check_columns(rows: &[&Row], columns: Columns, layout: Layout) -> Result<()> {
    let [first, _, ..] = rows else { return Ok(()) };
    let all = |column: usize, test: &dyn Fn(&[u8]) -> bool| {
        !layout.has_literal_names && rows.iter().all(|row| !row.is_quoted(column) && test(row.get(column)))
    };
    let [from, to] = columns.ends;
    for (end, other) in [(from, to), (to, from)] {
        let name = first.get(end);
        let key = name.split_inclusive(|&byte| byte == b'=').next().filter(|key| key.len() < name.len());
        let is_marked =
            |it: &[u8]| matches!(it, [.., b':' | b';' | b',']) || key.is_some_and(|key| it.starts_with(key));
        ensure!(
            !all(end, &is_marked) || all(other, &is_marked),
            "{} seems to hold more than a vertex, as does all of column {}; write the vertices alone, {LITERALLY}",
            quote(name),
            end + 1
        );
    }
    let is_link = |name: &[u8]| name == first.get(1) && !is_number(name);
    ensure!(
        layout.columns.is_some()
            || to != 1
            || !(all(0, &is_number) && all(1, &is_link) && all(2, &is_number)),
        "every row has {} between two numbers; give --columns 1,3 if those are the vertices, and --columns 1,2,3 if the \
         last is a weight",
        quote(first.get(1))
    );
    Ok(())
}
