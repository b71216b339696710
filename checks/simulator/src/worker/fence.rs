//! The fence (R14). In a guarded run, each update depends on a counter of the scratch table, which workers keep dropping and creating.
//!
//! Once a drop has been acknowledged, whatever a read finds missing of the updates that named that table must never appear.

use crate::Violation;
use farline_history::Cell;
use farline_protocol::Time;
use farline_protocol::model::ids::TableId;
use farline_protocol::model::table::Shape;
use farline_protocol::model::update::{Action, Change, Span, Step};
use foldhash::HashMap;

#[derive(Debug)]
struct Addition {
    guard: TableId,
    bit: u64,
    is_fenced: bool,
}

#[derive(Debug, Default)]
pub struct Fence {
    additions: HashMap<Cell, Vec<Addition>>,
    /// When the drop of each guard was first acknowledged.
    dropped: HashMap<TableId, Time>,
}

impl Fence {
    /// Notes an update, and returns a step that adds to its guard.
    pub fn guard(&mut self, guard: Shape, worker: usize, additions: &[(Cell, u64)]) -> Step {
        for &(cell, bit) in additions {
            self.additions.entry(cell).or_default().push(Addition {
                guard: guard.table,
                bit,
                is_fenced: false,
            });
        }
        let place = guard.place(worker as u64 % guard.record_count);
        Step { place, operand: 1, span: Span::new(0, 2), action: Action::Counter(Change::AddInteger) }
    }

    pub fn note_drop(&mut self, guard: TableId, now: Time) {
        self.dropped.entry(guard).or_insert(now);
    }

    /// Judges a read of the latest state that began at `sent`. It returns how many more additions are now known to be fenced.
    pub fn judge(&mut self, sent: Time, seen: &[(Cell, u64)]) -> Result<u64, Violation> {
        let mut fenced = 0;
        for &(cell, value) in seen {
            for addition in self.additions.get_mut(&cell).into_iter().flatten() {
                let Addition { guard, bit, is_fenced } = *addition;
                if is_fenced && value & bit != 0 {
                    return Err(format!(
                        "bit {bit:#x} of {cell:?} appeared after its guard {guard:?} was dropped"
                    ));
                }
                if !is_fenced
                    && value & bit == 0
                    && self.dropped.get(&guard).is_some_and(|&dropped| dropped < sent)
                {
                    addition.is_fenced = true;
                    fenced += 1;
                }
            }
        }
        Ok(fenced)
    }
}
