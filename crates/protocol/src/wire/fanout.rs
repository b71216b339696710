//! Sorts records into requests: one for each member and table, split when it grows long.

use crate::model::ids::{MemberIndex, TableId};
use crate::model::table::Place;

/// Keeps one response short enough that others can pass between two of them.
const PART_WORDS_MAX: usize = 32 << 10;

/// The records that go in one request.
#[derive(Debug, Default)]
pub struct Part {
    pub member: MemberIndex,
    /// Its first record, which stands for all in table and size.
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
    parts: Vec<Part>,
    used: usize,
    /// For each table seen, and each member, the part that is being filled.
    filling: Vec<(TableId, Vec<Option<u32>>)>,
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

    pub fn parts_mut(&mut self) -> &mut [Part] {
        &mut self.parts[..self.used]
    }

    #[inline(always)]
    pub fn push(&mut self, member: MemberIndex, place: Place, offset: u64, item: u32) {
        let row = self.filling.iter().position(|(table, _)| *table == place.table);
        let index = match row.and_then(|row| *self.filling[row].1.get(member.index())?) {
            Some(index) if self.parts[index as usize].has_room() => index as usize,
            _ => self.start_part(row, member, place),
        };
        let part = &mut self.parts[index];
        part.offsets.push(offset);
        part.items.push(item);
    }

    #[cold]
    fn start_part(&mut self, row: Option<usize>, member: MemberIndex, place: Place) -> usize {
        let row = row.unwrap_or_else(|| {
            self.filling.push((place.table, Vec::new()));
            self.filling.len() - 1
        });
        let by_member = &mut self.filling[row].1;
        by_member.resize(by_member.len().max(member.index() + 1), None);
        by_member[member.index()] = Some(self.used as u32);
        if self.used == self.parts.len() {
            self.parts.push(Part::default());
        }
        let part = &mut self.parts[self.used];
        part.member = member;
        part.place = place;
        part.slot_words = place.slot_words();
        part.offsets.clear();
        part.items.clear();
        self.used += 1;
        self.used - 1
    }
}

impl Part {
    #[inline]
    fn has_room(&self) -> bool {
        self.items.len() * self.slot_words < PART_WORDS_MAX
    }
}
