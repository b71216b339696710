//! Reads the lines of an earlier result. Each has a name, perhaps the levels, and last a number.

use anyhow::{Context, Result};
use farline_files::{Lines, quote};

use super::pending::{self, Source};
use crate::Check;
use crate::crew::Crew;
use crate::input::{Listing, NameList};

/// One worker's share of the lines.
#[derive(Default)]
pub struct Rows {
    /// What comes before each number.
    pub heads: NameList,
    pub numbers: Vec<u64>,
}

/// Workers that have files with the same contents take turns at those, so every part may be given the whole result.
pub fn read(crew: &mut Crew, listings: &[Listing]) -> Result<Rows> {
    let sources = pending::sources(crew, listings)?;
    let copies = |sources: &Vec<Source>| sources.iter().filter(|it| matches!(it, Source::Copy(_))).count();
    let own = Vec::from_iter(listings.iter().map(|it| it.files.digest).zip(sources.iter().map(copies)));
    let all = crew.gather(own.clone())?;
    let mut rows = Rows::default();
    let outcome = sources.iter().zip(&own).try_for_each(|(sources, contents)| {
        let count = |all: &[Vec<_>]| all.iter().filter(|it| it.contains(contents)).count();
        rows.read(sources, count(&all[..crew.rank]), count(&all), &|| Ok(crew.group.check()?))
    });
    crew.agree(outcome.map(|()| rows))
}

impl Rows {
    /// With a file for each reader, each takes whole ones.
    fn read(&mut self, sources: &[Source], place: usize, readers: usize, check: Check) -> Result<()> {
        let takes_whole = sources.len() >= readers;
        let mut take = |mut lines: Lines| {
            while lines.advance()? {
                let line = lines.line();
                if takes_whole || line.number as usize % readers == place {
                    self.add(line.text.trim_ascii_end()).with_context(|| line.place())?;
                }
            }
            Ok(())
        };
        for (_, source) in sources.iter().enumerate().filter(|it| !takes_whole || it.0 % readers == place) {
            match source {
                Source::Copy(copy) => take(pending::lines(copy)?)?,
                Source::File(entry) => entry.read(check, |input| take(Lines::new(input, entry.name())?))?,
            }
        }
        Ok(())
    }

    fn add(&mut self, text: &[u8]) -> Result<()> {
        if !text.is_empty() {
            let (head, number) = split_number(text).with_context(|| {
                format!(
                    "--from takes what --out writes: a vertex, a space and a community's number from 0, with no header; \
                     but found {}",
                    quote(text)
                )
            })?;
            self.heads.push(head);
            self.numbers.push(number);
        }
        Ok(())
    }
}

/// The last word if it is a number, and what comes before it. The limit leaves room for the numbers of new communities.
pub fn split_number(text: &[u8]) -> Option<(&[u8], u64)> {
    let (head, word) = text.split_at(text.iter().rposition(|byte| !byte.is_ascii_digit())? + 1);
    let [head @ .., b' ' | b'\t'] = head else { return None };
    let number = str::from_utf8(word).ok()?.parse::<i64>().ok()?;
    (!head.is_empty()).then_some((head, number as u64))
}

/// The head of a line without its last word, and so on for as long as that is a number.
pub fn shortenings(head: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::successors(Some(head), |head| Some(split_number(head)?.0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_whole_last_word_is_a_number() {
        assert_eq!(split_number(b"Route 66\t7"), Some((&b"Route 66"[..], 7)));
        for text in ["7", " 7", "a", "a7", "a -7", "a 7.5", "a,7", "a ", "a 9223372036854775808"] {
            assert_eq!(split_number(text.as_bytes()), None, "{text}");
        }
        assert!(shortenings(b"1 2 3").eq([&b"1 2 3"[..], b"1 2", b"1"]));
    }
}
