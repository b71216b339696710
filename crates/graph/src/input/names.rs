//! Numbers a file's names as they first appear. Most of the time of reading goes in waiting for this table's memory, so
//! a short name is one word of 16 bytes, which is compared with no call.

use std::hash::{Hash, Hasher};

use anyhow::{Context, Result};
use foldhash::HashMap;

use crate::edge_list::Name;

/// How many bytes must follow the start of a name for [`Names::number_first`].
pub const WORD_BYTES: usize = 16;

/// A name's bytes, then zeros, and last its length.
#[derive(Debug, PartialEq, Eq)]
struct Short([u8; WORD_BYTES]);

impl Hash for Short {
    #[inline]
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        hasher.write_u128(u128::from_le_bytes(self.0));
    }
}

impl Short {
    #[inline(always)]
    fn new(padded: &[u8], length: usize) -> Self {
        let word = u128::from_le_bytes(*padded.first_chunk().expect("the name is padded"));
        Self((word & ((1 << (8 * length)) - 1) | (length as u128) << (8 * (WORD_BYTES - 1))).to_le_bytes())
    }

    fn name(&self) -> &[u8] {
        &self.0[..self.0[WORD_BYTES - 1].into()]
    }
}

fn pad(short: &[u8]) -> [u8; WORD_BYTES] {
    std::array::from_fn(|at| short.get(at).copied().unwrap_or(0))
}

#[derive(Debug, Default)]
pub struct Names {
    short: HashMap<Short, u32>,
    long: HashMap<Name, u32>,
}

impl Names {
    pub fn count(&self) -> usize {
        self.short.len() + self.long.len()
    }

    /// The number of the name in the first `length` bytes, which is the next one if it is new.
    #[inline(always)]
    pub fn number_first(&mut self, padded: &[u8], length: usize) -> Result<u32> {
        let found = match length < WORD_BYTES {
            true => self.short.get(&Short::new(padded, length)),
            false => self.long.get(&padded[..length]),
        };
        found.copied().map_or_else(|| self.add(&padded[..length]), Ok)
    }

    pub fn number(&mut self, name: &[u8]) -> Result<u32> {
        self.find(name).map_or_else(|| self.add(name), Ok)
    }

    fn add(&mut self, name: &[u8]) -> Result<u32> {
        let next = u32::try_from(self.count()).context("the graph has too many vertices")?;
        match name.len() < WORD_BYTES {
            true => self.short.insert(Short::new(&pad(name), name.len()), next),
            false => self.long.insert(Name::from_slice(name), next),
        };
        Ok(next)
    }

    pub fn find(&self, name: &[u8]) -> Option<u32> {
        match name.len() < WORD_BYTES {
            true => self.short.get(&Short::new(&pad(name), name.len())).copied(),
            false => self.long.get(name).copied(),
        }
    }

    /// In an order that owes nothing to their numbers.
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], u32)> {
        let short = self.short.iter().map(|(short, &number)| (short.name(), number));
        short.chain(self.long.iter().map(|(name, &number)| (name.as_slice(), number)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_of_every_length_are_told_apart() {
        let (mut names, text) = (Names::default(), [b'a'; 40]);
        for _ in 0..2 {
            (0..20).for_each(|length| assert_eq!(names.number_first(&text, length).unwrap(), length as u32));
        }
        assert!(names.iter().all(|(name, number)| name == &text[..number as usize]));
        assert_eq!((names.count(), names.find(b"aaa"), names.find(b"aaa\0")), (20, Some(3), None));
    }
}
