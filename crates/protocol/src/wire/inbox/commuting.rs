//! The entries of a batch that commute, which are nearly all of a writer's.
//!
//! B7: as long as all the batch's entries commute, each goes straight in a column, and nothing is looked up by record. They do
//! if counters only get integer additions, and if no record's plain fields come twice. Any other update is gathered record by
//! record, and those entries go out after the columns.

use super::columns::{Column, Columns, Kind, Row};
use crate::index::Index;
use crate::model::bounded::Guard;
use crate::model::form::{Form, FormEdit};
use crate::model::ids::TableId;
use crate::model::slot::Words;
use crate::model::table::Place;
use crate::model::update::Change;
use farline_verbs::prefetch_all;
use farline_verbs::rules::Rule;
use std::sync::Arc;

/// So many recent entries are remembered, so that a popular counter's additions are summed.
const RECENT_BITS: u32 = 12;
/// Of such a cell, these bits name the row. The others are of its record's hash, and spare most looks at another's row.
const ROW_BITS: u32 = (1 << 24) - 1;
/// So many forms keep their targets for a batch, since updates of several lengths may take turns.
const AIMS: usize = 32;

/// Where the entries for one of a form's records go.
#[derive(Clone, Copy, Debug)]
struct Target {
    record: u32,
    column: u32,
    /// Its position among the form's locked records, if it is one.
    locked: Option<u32>,
}

/// The bytes of a table's records that the batch changes, modulo 128.
#[derive(Debug)]
struct Use {
    table: TableId,
    plain: u128,
    counted: u128,
}

#[derive(Debug, Default)]
pub(super) struct Commuting {
    pub columns: Columns,
    /// Whether the batch has an edit that a later one may not overtake.
    pub is_over: bool,
    use_index: Index,
    uses: Vec<Use>,
    /// By its count of steps, a form that the batch has had, and its targets. The `last` is that of the updates in hand.
    aims: [(Option<Arc<Form>>, Vec<Target>); AIMS],
    last: usize,
    /// By a hash of its offset, where a record was last in some column. It may be any number.
    recent: Vec<u32>,
}

impl Commuting {
    pub fn clear(&mut self) {
        // A batch like the last would miss most lines of these, one after another.
        if 16 * self.columns.list.iter().map(|it| it.rows.len()).sum::<usize>() >= self.recent.len() {
            prefetch_all(&self.recent);
        }
        self.columns.clear();
        self.is_over = false;
        self.aims.iter_mut().for_each(|(form, _)| *form = None);
        self.use_index.reset(self.uses.len());
        self.uses.clear();
    }

    /// Whether these edits commute with all that the batch has so far. To set a whole record changes its counters as plain fields.
    fn admits(&mut self, table: TableId, edits: &[FormEdit]) -> bool {
        let position = self.use_index.find_or_note(&self.uses, |it| it.table, table).unwrap_or_else(|| {
            self.uses.push(Use { table, plain: 0, counted: 0 });
            self.uses.len() as u32 - 1
        });
        let Use { plain, counted, .. } = &mut self.uses[position as usize];
        for edit in edits {
            let bytes = ((1 << edit.span.bytes()) - 1) << (edit.span.range().start % 128);
            *(if edit.is_plain { &mut *plain } else { &mut *counted }) |= bytes;
        }
        *plain & *counted == 0 && edits.iter().all(|edit| edit.is_plain || edit.change == Change::AddInteger)
    }

    /// Finds the columns for a form's updates, unless they do not commute.
    #[inline]
    pub fn aim(&mut self, form: &Arc<Form>) {
        self.last = form.steps().len() % AIMS;
        if !self.aims[self.last].0.as_ref().is_some_and(|known| Arc::ptr_eq(known, form)) {
            self.aims[self.last].0 = Some(Arc::clone(form));
            self.find_targets(form);
        }
    }

    fn find_targets(&mut self, form: &Form) {
        // An update of many records mostly does the same to each.
        let is_like_the_last = |record: usize| {
            let stroke = |edit: &FormEdit| (edit.span, edit.change, edit.is_plain);
            form.edits(record).iter().map(stroke).eq(form.edits(record - 1).iter().map(stroke))
        };
        self.aims[self.last].1.clear();
        let mut last = None;
        for record in 0..form.records() {
            let (table, edits, locked) = (form.table(record), form.edits(record), form.lock_number(record));
            let kind = Kind { table, frees_locks: locked.is_some(), phase: 0 };
            let column = match last {
                _ if self.is_over => return,
                Some((known, column)) if known == kind && is_like_the_last(record) => column,
                _ => {
                    self.is_over = !self.admits(table, edits) && Rule::B7.holds();
                    self.columns.find(kind, edits.iter().map(|edit| (edit.span, posted(edit)))) as u32
                }
            };
            last = Some((kind, column));
            if locked.is_some() || !edits.is_empty() {
                self.aims[self.last].1.push(Target { record: record as u32, column, locked });
            }
        }
        self.recent.resize(1 << RECENT_BITS, 0);
    }

    #[inline]
    pub fn push(&mut self, form: &Form, places: &[Place], operands: &[u64], words: &[Words], guard: Guard) {
        for &Target { record, column, locked } in &self.aims[self.last].1 {
            let (place, edits) = (places[record as usize], form.edits(record as usize));
            let Column { rows, operands: all, .. } = &mut self.columns.list[column as usize];
            let own = edits.iter().map(|edit| operands[edit.step as usize]);
            if locked.is_none() && guard == Guard::NONE {
                let cell = (place.offset ^ u64::from(column)).wrapping_mul(0x9E37_79B9_7F4A_7C15);
                let last = &mut self.recent[(cell >> (u64::BITS - RECENT_BITS)) as usize];
                let (mark, row) = ((cell >> 20) as u32 & !ROW_BITS, (*last & ROW_BITS) as usize);
                if *last & !ROW_BITS == mark
                    && rows.get(row).is_some_and(|it| (it.offset, it.guard) == (place.offset, guard))
                {
                    let sums = all[row * edits.len()..].iter_mut();
                    sums.zip(own).for_each(|(sum, operand)| *sum = sum.wrapping_add(operand));
                    continue;
                }
                *last = mark | rows.len() as u32 & ROW_BITS;
            }
            rows.push(Row::new(place, guard, locked.map_or(Words::NONE, |at| words[at as usize])));
            all.extend(own);
        }
    }
}

/// A plain field is set to the result that its writer has worked out.
#[inline]
fn posted(edit: &FormEdit) -> Change {
    if edit.is_plain { Change::Set } else { edit.change }
}
