//! What only a whole list shows to be amiss: the traces of files that were joined, and names that are nearly the same.

use anyhow::{Result, bail};
use farline_files::{is_number, parse_word, quote, whole_number};
use unicode_normalization::UnicodeNormalization;

use super::header::{SOURCES, TARGETS};
use crate::edge_list::EdgeList;

/// A row with a weight, among rows that have none.
pub struct WideRow {
    pub place: String,
    pub middle: Vec<u8>,
    pub last: Vec<u8>,
}

/// If a file has no final line ending, `cat` makes `6 41 2` of its `6 4` and the next file's `1 2`.
pub fn refuse_joined_lines(wide: &[WideRow], list: &EdgeList) -> Result<()> {
    let may_be_joined = |WideRow { middle, last, .. }: &WideRow| {
        let known =
            |at| [&middle[..at], &middle[at..], last].into_iter().filter(|name| list.has(name)).count();
        last.iter().all(u8::is_ascii_digit) && (1..middle.len()).any(|at| known(at) > 1)
    };
    if !wide.is_empty() && 2 * wide.len() < list.edges.len() && wide.iter().all(may_be_joined) {
        bail!(
            "{}: most rows have no weight, so this may be two of them, from files that were joined with no line ending \
             between; part them, or if it has a weight, give every row one",
            wide[0].place
        );
    }
    Ok(())
}

/// The header of one of several files that were joined is an edge between two vertices that have no other. They
/// have usual titles for names, or are the only words among numbers.
pub fn refuse_stray_header(list: &EdgeList) -> Result<()> {
    let vertices = |titles: &'static str| {
        let titles = titles.split(' ').filter(|title| title.len() > 1);
        let spell =
            |title: &str| [title.to_owned(), title[..1].to_uppercase() + &title[1..], title.to_uppercase()];
        Vec::from_iter(titles.flat_map(spell).map(String::into_bytes).filter(|title| list.has(title)))
    };
    let (sources, targets) = (vertices(SOURCES), vertices(TARGETS));
    let titles = sources.iter().flat_map(|source| targets.iter().map(move |target| [&source[..], target]));
    for pair in titles.chain(<[&[u8]; 2]>::try_from(words_among_numbers(list)).ok()) {
        let ends = pair.map(|name| list.find(name));
        if list.edges.iter().all(|&(from, to, _)| ends.contains(&Some(from)) == ends.contains(&Some(to))) {
            bail!(
                "the row of {} and {} looks like a header, but is not the first; remove it or what is above it, or take \
                 it for an edge with --no-header",
                quote(pair[0]),
                quote(pair[1])
            );
        }
    }
    Ok(())
}

/// The names that are no numbers, if they are one or two, and fewer than the others.
fn words_among_numbers(list: &EdgeList) -> Vec<&[u8]> {
    let is_word = |name: &&[u8]| !name.iter().all(u8::is_ascii_digit) && !is_number(name);
    let words = Vec::from_iter(list.names().filter(is_word).take(3));
    if words.len() < 3 && 2 * words.len() < list.numbers.count() { words } else { Vec::new() }
}

/// Ids that are missing, or that a spreadsheet has rounded, would make one vertex of many.
pub fn refuse_lost_ids(list: &EdgeList) -> Result<()> {
    let is_missing = |name: &&[u8]| {
        ["NA", "NaN", "null", "None", "<NA>", "\\N"].iter().any(|it| it.as_bytes().eq_ignore_ascii_case(name))
    };
    if let Some(name) = words_among_numbers(list).into_iter().find(is_missing) {
        bail!(
            "the vertices are numbers, so {} seems to stand for ids that are missing; remove those rows",
            quote(name)
        );
    }
    let is_rounded = |name: &&[u8]| {
        matches!(name, [.., b'E', b'+', b'1'..=b'9', _]) && is_number(name) && whole_number(name).is_none()
    };
    if let Some(name) = list.names().find(is_rounded) {
        bail!(
            "the id {} seems to have been rounded by a spreadsheet; save the ids with all their digits",
            quote(name)
        );
    }
    Ok(())
}

/// Names are compared as text, which may surprise the owner of a graph of numbers.
pub fn odd_names(list: &EdgeList) -> Vec<String> {
    if list.are_names_whole_numbers() {
        return Vec::new();
    }
    let (mut word, mut word_count, mut twins) = (None, 0, None);
    let is_plain = |name: &[u8]| name.iter().all(u8::is_ascii_digit) && (name[0] != b'0' || name.len() == 1);
    let warn_of = |name: &[u8], other: &str| {
        (other.as_bytes() != name && list.has(other.as_bytes()))
            .then(|| format!("warning: {} and {other:?} are taken for different vertices", quote(name)))
    };
    for name in list.names().filter(|name| !is_plain(name)) {
        let Some(value) = parse_word::<f64>(name).filter(|value| value.is_finite()) else {
            (word, word_count) = (Some(name), word_count + 1);
            twins =
                twins.or_else(|| other_spellings(name).into_iter().find_map(|other| warn_of(name, &other)));
            continue;
        };
        twins = twins.or_else(|| warn_of(name, &value.to_string()));
    }
    let stray = word.filter(|_| 2 * word_count < list.numbers.count()).map(|word| {
        format!("warning: most vertices are numbers, but {} is not ({word_count} like it)", quote(word))
    });
    twins.into_iter().chain(stray).collect()
}

/// With its accents and its width in their usual form, and in lower case with no full stop.
fn other_spellings(name: &[u8]) -> Vec<String> {
    let is_usual =
        name.iter().all(|byte| byte.is_ascii() && !byte.is_ascii_uppercase()) && !name.ends_with(b".");
    let Some(name) = str::from_utf8(name).ok().filter(|_| !is_usual) else { return Vec::new() };
    let composed = if name.is_ascii() { name.to_owned() } else { name.nfkc().collect() };
    vec![composed.trim_end_matches('.').to_lowercase(), composed]
}
