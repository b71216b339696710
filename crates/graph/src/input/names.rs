//! Numbers a file's names as they first appear. Most of the time of reading goes in waiting for this table's memory, so
//! a short name is one word of 16 bytes, which is compared with no call.

use std::hash::{Hash, Hasher};

use anyhow::{Context, Result};
use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// A vertex as the file spells it.
pub type Name = SmallVec<[u8; 16]>;

/// How many bytes must follow the start of a name for [`Names::number_first`].
pub const WORD_BYTES: usize = 16;
/// So the room for finding names by value follows their number, and not the graph's highest id.
const VALUES_PER_NAME_MAX: usize = 8;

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

/// The value of a name of up to eight digits, the first of which is no zero. All are tested and summed in one word.
#[inline(always)]
fn small_integer(padded: &[u8], length: usize) -> Option<usize> {
    const ONES: u64 = u64::MAX / 0xFF;
    let word =
        u64::from_le_bytes(*padded.first_chunk().filter(|it| it[0] != b'0' && (1..=8).contains(&length))?);
    let digits = (word ^ (ONES * u64::from(b'0'))) << (8 * (8 - length));
    if (digits | digits.wrapping_add(ONES * 6)) & (ONES * 0xF0) != 0 {
        return None;
    }
    let pairs = (digits * 10 + (digits >> 8)) & 0x00FF_00FF_00FF_00FF;
    let fours = (pairs * 100 + (pairs >> 16)) & 0x0000_FFFF_0000_FFFF;
    Some((fours * 10_000 + (fours >> 32)) as u32 as usize)
}

fn pad(short: &[u8]) -> [u8; WORD_BYTES] {
    std::array::from_fn(|at| short.get(at).copied().unwrap_or(0))
}

#[derive(Debug, Default)]
pub struct Names {
    short: HashMap<Short, u32>,
    long: HashMap<Name, u32>,
    /// By the value of a [`small_integer`], one more than its number once it has been looked up. It is a tenth of the size.
    by_value: Vec<u32>,
}

impl Names {
    pub fn count(&self) -> usize {
        self.short.len() + self.long.len()
    }

    /// The number of the name in the first `length` bytes, which is the next one if it is new.
    #[inline(always)]
    pub fn number_first(&mut self, padded: &[u8], length: usize) -> Result<u32> {
        let Some(value) = small_integer(padded, length) else { return self.look_up(padded, length) };
        if let Some(known) = self.by_value.get(value).and_then(|it| it.checked_sub(1)) {
            return Ok(known);
        }
        let number = self.look_up(padded, length)?;
        if value < VALUES_PER_NAME_MAX * self.count() {
            self.by_value.resize(self.by_value.len().max(value + 1), 0);
            self.by_value[value] = number.wrapping_add(1);
        }
        Ok(number)
    }

    #[inline(always)]
    fn look_up(&mut self, padded: &[u8], length: usize) -> Result<u32> {
        let found = match length < WORD_BYTES {
            true => self.short.get(&Short::new(padded, length)),
            false => self.long.get(&padded[..length]),
        };
        found.copied().map_or_else(|| self.add(&padded[..length]), Ok)
    }

    pub fn number(&mut self, name: &[u8]) -> Result<u32> {
        self.find(name).map_or_else(|| self.add(name), Ok)
    }

    pub fn number_all(&mut self, NameList { mut bytes, ends }: NameList) -> Result<Vec<u32>> {
        bytes.extend([0; WORD_BYTES]);
        let starts = std::iter::once(&0).chain(&ends);
        starts.zip(&ends).map(|(&start, end)| self.number_first(&bytes[start..], end - start)).collect()
    }

    /// Lists the names, each at the `place` of its number.
    pub fn list(self, place: impl Fn(u32) -> u32) -> NameList {
        let (mut names, mut list) = (vec![&[][..]; self.count()], NameList::default());
        self.iter().for_each(|(name, number)| names[place(number) as usize] = name);
        names.into_iter().for_each(|name| list.push(name));
        list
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

/// Names, one after another. Between processes, a line ending follows each, which no name can hold.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Vec<u8>", into = "Vec<u8>")]
pub struct NameList {
    bytes: Vec<u8>,
    ends: Vec<usize>,
}

impl NameList {
    pub fn push(&mut self, name: &[u8]) {
        self.bytes.extend_from_slice(name);
        self.ends.push(self.bytes.len());
    }

    pub fn count(&self) -> usize {
        self.ends.len()
    }

    pub fn get(&self, place: u32) -> &[u8] {
        &self.bytes
            [place.checked_sub(1).map_or(0, |before| self.ends[before as usize])..self.ends[place as usize]]
    }

    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
        (0..self.count() as u32).map(|place| self.get(place))
    }
}

impl From<NameList> for Vec<u8> {
    fn from(list: NameList) -> Self {
        let mut lines = Vec::with_capacity(list.bytes.len() + list.count());
        for name in list.iter() {
            lines.extend_from_slice(name);
            lines.push(b'\n');
        }
        lines
    }
}

impl From<Vec<u8>> for NameList {
    fn from(lines: Vec<u8>) -> Self {
        let mut list = Self::default();
        lines.split_inclusive(|&byte| byte == b'\n').for_each(|line| list.push(&line[..line.len() - 1]));
        list
    }
}

/// With a leading zero it is a code, and not the same as the number.
pub fn is_integer(name: &[u8]) -> bool {
    let digits = name.strip_prefix(b"-").unwrap_or(name);
    digits.iter().all(u8::is_ascii_digit) && !matches!(digits, [] | [b'0', _, ..])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_plain_digits_are_found_by_their_value() {
        let value = |name: &str| small_integer(format!("{name}77777777").as_bytes(), name.len());
        for number in [1, 9, 10, 4096, 1_234_567, 90_807_060, 99_999_999] {
            assert_eq!(value(&number.to_string()), Some(number));
        }
        for name in ["", "0", "07", "+7", "-7", "7.", "1:", "1/", "1a", "7é", "100000000"] {
            assert_eq!(value(name), None, "{name}");
        }
    }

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
