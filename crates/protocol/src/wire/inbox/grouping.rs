//! Sorts a batch's records into groups by their patterns of edits, and finds how many bytes each operand needs.
//!
//! The patterns are found here, and not taken from the updates' forms, since summing makes some that no form has.
//!
//! B7: guarded updates bring a record several times, and the applier takes a post group by group. So where the order of two
//! such entries matters, the later one is in a later *phase*, and the groups go out phase by phase.

use super::changes::{Changes, END, Edit, Touched};
use super::entries::GroupHeading;
use crate::index::Index;
use crate::model::bounded::Guard;
use crate::model::ids::TableId;
use crate::model::slot::Words;
use crate::model::update::Change;
use crate::wire::edits;
use farline_verbs::LINE_BYTES;
use farline_verbs::rules::Rule;
use std::hash::{Hash, Hasher};

/// What the guard of a record's entry takes.
#[inline]
fn guard_bytes(changes: &Changes, touched: &Touched) -> u8 {
    u8::from(touched.guard != Guard::NONE) << u8::from(changes.last_guard.0 > 255)
}

/// The number with which a record's entry begins.
#[inline]
fn number(changes: &Changes, touched: &Touched) -> u64 {
    (touched.place.offset / LINE_BYTES) << (8 * guard_bytes(changes, touched)) | u64::from(touched.guard.0)
}

/// What the records of a group have in common.
#[derive(Clone, Copy)]
struct Likeness<'a> {
    table: TableId,
    free_lock: bool,
    guard_bytes: u8,
    phase: u32,
    /// But for their operands.
    edits: &'a [Edit],
}

impl<'a> Likeness<'a> {
    #[inline]
    fn of(changes: &'a Changes, touched: &Touched, phase: u32) -> Likeness<'a> {
        Likeness {
            table: touched.place.table,
            free_lock: touched.freed != Words::NONE,
            guard_bytes: guard_bytes(changes, touched),
            phase,
            edits: changes.edits_of(touched),
        }
    }

    /// The same, in the first phase that will do. `phases` has those of the records before it.
    #[inline]
    fn in_its_phase(changes: &'a Changes, touched: &Touched, phases: &[u32]) -> Likeness<'a> {
        let Some(&phase) = phases.get(touched.earlier as usize) else {
            return Likeness::of(changes, touched, 0);
        };
        let [earlier, own] =
            [&changes.records[touched.earlier as usize], touched].map(|it| Likeness::of(changes, it, phase));
        let commute = earlier.edits.iter().chain(own.edits).all(|edit| edit.change == Change::AddInteger);
        Likeness { phase: phase + u32::from(!commute && earlier != own && Rule::B7.holds()), ..own }
    }
}

impl PartialEq for Likeness<'_> {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        let is_alike = |(one, other): (&Edit, &Edit)| (one.span, one.change) == (other.span, other.change);
        let outline = |it: &Self| (it.table, it.free_lock, it.guard_bytes, it.phase, it.edits.len());
        outline(self) == outline(other) && self.edits.iter().zip(other.edits).all(is_alike)
    }
}

impl Eq for Likeness<'_> {}

impl Hash for Likeness<'_> {
    #[inline]
    fn hash<H: Hasher>(&self, state: &mut H) {
        let mix = |sum: u64, edit: &Edit| {
            sum.wrapping_mul(0x9E37_79B9_7F4A_7C15)
                .wrapping_add(u64::from(edit.span.0) << 4 | edit.change as u64)
        };
        let outline = u64::from(self.phase) << 33 | u64::from(self.table.0) << 1 | u64::from(self.free_lock);
        state.write_u64(self.edits.iter().fold(outline, mix));
    }
}

#[derive(Debug)]
struct Members {
    first_record: u32,
    last_record: u32,
    phase: u32,
    /// Where its columns begin: the lines' numbers, and then each edit's operands.
    first_column: usize,
}

#[derive(Debug, Default)]
pub struct Grouping {
    index: Index,
    groups: Vec<Members>,
    /// For each record, the next of its group.
    next: Vec<u32>,
    /// And its phase.
    phases: Vec<u32>,
    /// For each column, first the bits that any of its values needs, and then how many bytes that makes.
    columns: Vec<u64>,
}

impl Grouping {
    pub fn sort<'a>(&'a mut self, changes: &'a Changes) -> impl Iterator<Item = Sorted<'a>> {
        let Grouping { index, groups, next, phases, columns } = self;
        phases.clear();
        index.reset(groups.len());
        groups.clear();
        columns.clear();
        next.clear();
        next.resize(changes.records.len(), END);
        for (record, touched) in (0..).zip(&changes.records) {
            let likeness @ Likeness { edits, phase, .. } = Likeness::in_its_phase(changes, touched, phases);
            phases.push(phase);
            let of_group = |group: &Members| {
                Likeness::of(changes, &changes.records[group.first_record as usize], group.phase)
            };
            let first_column = if let Some(group) = index.find_or_note(groups, of_group, likeness) {
                let group = &mut groups[group as usize];
                next[std::mem::replace(&mut group.last_record, record) as usize] = record;
                group.first_column
            } else {
                let first_column = columns.len();
                groups.push(Members { first_record: record, last_record: record, phase, first_column });
                columns.resize(first_column + 1 + edits.len(), 1);
                first_column
            };
            columns[first_column] |= number(changes, touched);
            for (column, edit) in columns[first_column + 1..].iter_mut().zip(edits) {
                let operand = edit.span.signed(edit.operand);
                *column |= (operand ^ operand << 1) as u64;
            }
        }
        columns.iter_mut().for_each(|column| *column = u64::from(column.ilog2() / 8 + 1));
        groups.sort_by_key(|group| group.phase);
        let (next, columns) = (&next[..], &columns[..]);
        groups.iter().map(move |&Members { first_record, first_column, .. }| {
            let edits = changes.edits_of(&changes.records[first_record as usize]);
            Sorted { changes, next, first_record, widths: &columns[first_column..][..=edits.len()] }
        })
    }
}

/// One group of a batch's records.
#[derive(Clone, Copy)]
pub struct Sorted<'a> {
    changes: &'a Changes,
    next: &'a [u32],
    first_record: u32,
    widths: &'a [u64],
}

impl<'a> Sorted<'a> {
    #[inline]
    pub fn records(self) -> impl Iterator<Item = &'a Touched> {
        let mut record = self.first_record as usize;
        std::iter::from_fn(move || {
            let touched = self.changes.records.get(record)?;
            record = self.next[record] as usize;
            Some(touched)
        })
    }

    /// Writes its pattern, and returns its heading but for the bytes of entries.
    pub fn describe(self, pattern: &mut Vec<u8>) -> GroupHeading {
        let Likeness { table, free_lock, guard_bytes, edits, .. } =
            Likeness::of(self.changes, &self.changes.records[self.first_record as usize], 0);
        pattern.clear();
        for (column, edit) in (1..).zip(edits) {
            pattern.extend(edits::code(
                edit.span,
                edit.change,
                self.widths[column] as usize,
                column == edits.len(),
            ));
        }
        let (number_bytes, has_edits) = (self.widths[0] as usize, !edits.is_empty());
        GroupHeading {
            table,
            entry_bytes: 0,
            number_bytes,
            guard_bytes: guard_bytes.into(),
            has_edits,
            frees_locks: free_lock,
        }
    }

    /// The length of each of its entries.
    pub fn stride(self) -> usize {
        self.widths.iter().sum::<u64>() as usize
    }

    /// Writes a record's entry to the start of `room`, which must have a word to spare.
    #[inline]
    pub fn write_entry(self, touched: &Touched, room: &mut [u8]) {
        room[..8].copy_from_slice(&number(self.changes, touched).to_le_bytes());
        let mut start = 0;
        for (edit, &width_before) in self.changes.edits_of(touched).iter().zip(self.widths) {
            start += width_before as usize;
            room[start..start + 8].copy_from_slice(&edit.span.signed(edit.operand).to_le_bytes());
        }
    }
}
