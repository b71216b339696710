//! What only a whole list shows to be amiss: the traces of files that were joined, and names that are nearly the same.

use std::borrow::Cow;

use anyhow::{Result, bail};
use farline_files::{is_number, parse_word, quote};
use serde::{Deserialize, Serialize};
use unicode_normalization::UnicodeNormalization;

use super::doubts::OfRows;
use super::header::{SOURCES, TARGETS};
use super::names::{Names, is_integer};
use super::survey::Findings;
use super::vertices;

/// A row with a weight, among rows that have none.
#[derive(Clone, Serialize, Deserialize)]
pub struct WideRow {
    pub place: String,
    pub middle: Vec<u8>,
    pub last: Vec<u8>,
}

impl WideRow {
    /// The names that it would hold, for each way in which it could be two rows.
    pub fn readings(&self) -> impl Iterator<Item = [&[u8]; 3]> {
        let Self { middle, last, .. } = self;
        let cuts = (1..middle.len()).filter(|_| last.iter().all(u8::is_ascii_digit));
        cuts.map(move |at| [&middle[..at], &middle[at..], last])
    }
}

/// If a file has no final line ending, `cat` makes `6 41 2` of its `6 4` and the next file's `1 2`.
pub fn refuse_joined_lines(OfRows { wide, edges, .. }: &OfRows, found: &Findings) -> Result<()> {
    let may_be_joined =
        |row: &WideRow| row.readings().any(|names| names.iter().filter(|name| found.has(name)).count() > 1);
    if !wide.is_empty() && 2 * (wide.len() as u64) < *edges && wide.iter().all(may_be_joined) {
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
pub fn refuse_stray_header(found: &Findings) -> Result<()> {
    let [sources, targets] = titles().map(|all| Vec::from_iter(all.into_iter().filter(|it| found.has(it))));
    let titles = sources.iter().flat_map(|source| targets.iter().map(move |target| [&source[..], target]));
    for pair in titles.chain(<[&[u8]; 2]>::try_from(words_among_numbers(found)).ok()) {
        if found.are_apart(pair) {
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

/// The usual ones of an edge's two ends, in their usual spellings.
pub fn titles() -> [Vec<Vec<u8>>; 2] {
    let spell =
        |title: &str| [title.to_owned(), title[..1].to_uppercase() + &title[1..], title.to_uppercase()];
    [SOURCES, TARGETS]
        .map(|all| all.split(' ').filter(|it| it.len() > 1).flat_map(spell).map(Vec::from).collect())
}

pub fn is_word(name: &[u8]) -> bool {
    !name.iter().all(u8::is_ascii_digit) && !is_number(name)
}

/// The names that are no numbers, if they are one or two, and fewer than the others.
fn words_among_numbers(Findings { words, name_count, .. }: &Findings) -> Vec<&[u8]> {
    let are_few = words.len() < 3 && 2 * (words.len() as u64) < *name_count;
    words.iter().filter(|_| are_few).map(Vec::as_slice).collect()
}

/// Ids that are missing, or that a spreadsheet has rounded, would make one vertex of many.
pub fn refuse_lost_ids(found: &Findings) -> Result<()> {
    words_among_numbers(found).into_iter().try_for_each(vertices::check_word_among_numbers)?;
    found.rounded.as_deref().map_or(Ok(()), vertices::refuse_rounded)
}

/// Names are compared as text, which may surprise the owner of a graph of numbers.
#[derive(Default, Serialize, Deserialize)]
pub struct OddNames {
    /// A warning of two names that are nearly the same.
    twins: Option<String>,
    word: Option<String>,
    word_count: usize,
    name_count: usize,
}

impl OddNames {
    /// Twins must be among the same `names`.
    pub fn of(names: &Names) -> Self {
        let mut this = Self { name_count: names.count(), ..Self::default() };
        for (name, _) in names.iter().filter(|(name, _)| !is_integer(name)) {
            if value(name).is_none() {
                this.word.get_or_insert_with(|| quote(name));
                this.word_count += 1;
            }
            this.twins = this.twins.or_else(|| {
                let is_twin =
                    |other: &String| other.as_bytes() != name && names.find(other.as_bytes()).is_some();
                let other = other_spellings(name).into_iter().find(is_twin)?;
                Some(format!("warning: {} and {other:?} are taken for different vertices", quote(name)))
            });
        }
        this
    }

    pub fn merge(self, other: Self) -> Self {
        Self {
            twins: self.twins.or(other.twins),
            word: self.word.or(other.word),
            word_count: self.word_count + other.word_count,
            name_count: self.name_count + other.name_count,
        }
    }

    pub fn warnings(self) -> impl Iterator<Item = String> {
        let Self { twins, word, word_count, name_count } = self;
        let stray = word.filter(|_| 2 * word_count < name_count);
        let warn = move |word| {
            format!("warning: most vertices are numbers, but {word} is not ({word_count} like it)")
        };
        twins.into_iter().chain(stray.map(warn))
    }
}

fn value(name: &[u8]) -> Option<f64> {
    parse_word::<f64>(name).filter(|value| value.is_finite())
}

/// Twins have the same.
pub fn plainest_spelling(name: &[u8]) -> Cow<'_, [u8]> {
    other_spellings(name).into_iter().next().map_or(name.into(), |other| other.into_bytes().into())
}

/// A number as it is usually written. A word in lower case with no full stop, and with its accents and its width in their usual form.
fn other_spellings(name: &[u8]) -> Vec<String> {
    if is_integer(name) {
        return Vec::new();
    } else if let Some(value) = value(name) {
        return vec![value.to_string()];
    }
    let is_usual =
        name.iter().all(|byte| byte.is_ascii() && !byte.is_ascii_uppercase()) && !name.ends_with(b".");
    let Some(name) = str::from_utf8(name).ok().filter(|_| !is_usual) else { return Vec::new() };
    let composed = if name.is_ascii() { name.to_owned() } else { name.nfkc().collect() };
    vec![composed.trim_end_matches('.').to_lowercase(), composed]
}
