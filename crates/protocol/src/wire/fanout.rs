//! Sorts records into requests: one for each member and table, split when it grows long.

use crate::model::ids::{MemberIndex, TableId};
use crate::model::table::Place;

/// Keeps one response short enough that others can pass between two of them.
const PART_WORDS_MAX: usize = 32 << 10;
/// The same for a bulk request. On a link of 400 Mbit/s it takes two thirds of a millisecond.
const BULK_WORDS_MAX: usize = 4 << 10;

/// The records that go in one request.
#[derive(Debug, Default)]
pub struct Part {
    pub member: MemberIndex,
    /// A record that stands for all in table and size.
    pub place: Place,
    pub slot_words: usize,
    /// Where each slot is.
    pub offsets: Vec<u64>,
    /// What the caller knows each by.
    pub items: Vec<u32>,
}

/// Its buffers are kept from one use to the next.
#[derive(Debug, Default)]
pub struct Fanout {
    /// Whether its parts are to be sent as bulk.
    pub is_bulk: bool,
    parts: Vec<Part>,
    used: usize,
    /// For each table seen, and each member, the part that is being filled, or an index that no part has.
    filling: Vec<(TableId, Vec<u32>)>,
}

impl Fanout {
    pub fn clear(&mut self) {
        self.used = 0;
        self.filling.clear();
    }

    /// Further records go in new parts.
    pub fn close_parts(&mut self) {
        self.filling.clear();
    }

    pub fn parts(&self) -> &[Part] {
        &self.parts[..self.used]
    }

    #[inline(always)]
    pub fn push(&mut self, member: MemberIndex, place: Place, offset: u64, item: u32) {
        self.of_table(place).push(member, offset, item);
    }

    /// For pushing many records of the table that has `place`.
    #[inline(always)]
    pub fn of_table(&mut self, place: Place) -> OfTable<'_> {
        let row = self.filling.iter().position(|(table, _)| *table == place.table).unwrap_or_else(|| {
            self.filling.push((place.table, Vec::new()));
            self.filling.len() - 1
        });
        let words_max = if self.is_bulk { BULK_WORDS_MAX } else { PART_WORDS_MAX };
        OfTable {
            words_max,
            parts: &mut self.parts,
            used: &mut self.used,
            filling: &mut self.filling[row].1,
            place,
        }
    }
}

#[derive(Debug)]
pub struct OfTable<'a> {
    words_max: usize,
    parts: &'a mut Vec<Part>,
    used: &'a mut usize,
    filling: &'a mut Vec<u32>,
    place: Place,
}

impl OfTable<'_> {
    #[inline(always)]
    pub fn push(&mut self, member: MemberIndex, offset: u64, item: u32) {
        let index = self.filling.get(member.index()).map_or(usize::MAX, |&index| index as usize);
        let part = match self.parts.get_mut(index) {
            Some(part) if part.items.len() * part.slot_words < self.words_max => part,
            _ => self.start_part(member),
        };
        part.offsets.push(offset);
        part.items.push(item);
    }

    #[cold]
    fn start_part(&mut self, member: MemberIndex) -> &mut Part {
        self.filling.resize(self.filling.len().max(member.index() + 1), u32::MAX);
        self.filling[member.index()] = *self.used as u32;
        if *self.used == self.parts.len() {
            self.parts.push(Part::default());
        }
        let part = &mut self.parts[*self.used];
        *self.used += 1;
        (part.member, part.place, part.slot_words) = (member, self.place, self.place.slot_words());
        part.offsets.clear();
        part.items.clear();
        part
    }
}
