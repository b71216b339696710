//! Reads the lines of an earlier result. Each has a name, perhaps the levels, and last a number.

use anyhow::{Context, Result};
use farline_files::{Lines, quote};

use super::pending::{self, Pending};
use crate::Check;
use crate::crew::Crew;
use crate::input::{Entry, Listing, NameList};

/// One worker's share of the lines.
#[derive(Default)]
pub struct Rows {
    /// What comes before each number.
    pub heads: NameList,
    pub numbers: Vec<u64>,
}

/// Workers that have files with the same contents take turns at those, so every part may be given the whole result.
pub fn read(crew: &mut Crew, listings: &[Listing]) -> Result<Rows> {
    let pending = pending::find(crew, listings)?;
    let contents = |listing: &Listing| {
        (listing.files.digest, listing.entries.iter().filter_map(|it| stand_in(&pending, it)).count())
    };
    let all = crew.gather(Vec::from_iter(listings.iter().map(contents)))?;
    let mut rows = Rows::default();
    let outcome = listings.iter().try_for_each(|listing| {
        let own = contents(listing);
        let count = |all: &[Vec<_>]| all.iter().filter(|it| it.contains(&own)).count();
        rows.read(listing, &pending, count(&all[..crew.rank]), count(&all), &|| Ok(crew.group.check()?))
    });
    crew.agree(outcome.map(|()| rows))
}

fn stand_in<'a>(pending: &'a [Pending], entry: &Entry) -> Option<&'a Pending> {
    pending.iter().rfind(|it| it.result == entry.path())
}

impl Rows {
    /// With a file for each reader, each takes whole ones.
    fn read(
        &mut self,
        listing: &Listing,
        pending: &[Pending],
        place: usize,
        readers: usize,
        check: Check,
    ) -> Result<()> {
        let takes_whole = listing.entries.len() >= readers;
        let entries = listing.entries.iter().enumerate().filter(|it| !takes_whole || it.0 % readers == place);
        let mut take = |mut lines: Lines| {
            while lines.advance()? {
                let line = lines.line();
                if takes_whole || line.number as usize % readers == place {
                    self.add(line.text.trim_ascii_end()).with_context(|| line.place())?;
                }
            }
            Ok(())
        };
        for (_, entry) in entries {
            match stand_in(pending, entry) {
                Some(copy) => take(copy.lines()?)?,
                None => entry.read(check, |input| take(Lines::new(input, entry.name())?))?,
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
