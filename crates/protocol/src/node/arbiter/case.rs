//! A petition on its way to being heard, and the hearing itself.
//!
//! A cut waits for that alone. The petition has usually been parsed while it was still being posted, and its cells found.

use super::values::Cell;
use crate::model::bounded::{self, Guard, Ruling, Term};
use crate::model::ids::{CutNumber, TableId};
use crate::model::update::Span;
use crate::wire::petition::{Petition, Run};
use farline_verbs::prefetch_all;
use farline_verbs::rules::Rule;
use smallvec::SmallVec;
use std::ops::Range;

/// The values of so many updates are prefetched together.
const PREFETCH_BURST: usize = 128;

/// A petition that has yet to be heard.
#[derive(Debug)]
pub struct Case {
    pub petition: Petition,
    /// The cells of the counters that it fetches, and then of each column of each run.
    pub(super) cells: Vec<Cell>,
    /// The positions among those that have none yet, each with its counter's key.
    pub(super) lacking: Vec<(u32, u64)>,
    /// How often the arbiter had forgotten all, and the cut that it had come to, when they were found.
    pub(super) found_at: Option<(u32, CutNumber)>,
    /// How many values the arbiter had wanted in all by then.
    pub(super) wanted_until: u64,
}

/// What has come of a petition.
#[derive(Debug, Default)]
pub struct Heard {
    /// But for its writer and batch.
    pub ruling: Ruling,
    /// How many of its updates are guarded, and how many of those are refused.
    pub guarded: u64,
    pub refused: u64,
}

/// One step of a run, with its two columns. The last item of each stands for all that follow.
#[derive(Clone, Copy)]
struct Columns<'a> {
    term: Term,
    cells: &'a [Cell],
    operands: &'a [u64],
}

impl Columns<'_> {
    #[inline(always)]
    fn term(&self, update: usize) -> Term {
        let cell = self.cells[update.min(self.cells.len() - 1)].index();
        Term { cell, operand: self.operands[update.min(self.operands.len() - 1)], ..self.term }
    }
}

impl Case {
    pub fn new(petition: Petition) -> Case {
        Case { petition, cells: Vec::new(), lacking: Vec::new(), found_at: None, wanted_until: 0 }
    }

    /// The fields and the lines of its counters, in the order of their cells.
    pub(super) fn counters(&self) -> impl Iterator<Item = (TableId, Span, &[u64])> {
        let asked = self.petition.asked.iter().map(|it| (it.table, it.span, std::slice::from_ref(&it.line)));
        let of_runs = self.petition.runs.iter().flat_map(|run| &run.counters);
        asked.chain(of_runs.map(|it| (it.table, it.span, it.lines.numbers())))
    }

    /// Decides its updates, in order. It must have all its cells among the `values`.
    pub(super) fn hear(&self, values: &mut [u64]) -> Heard {
        let (asked, mut cells) = self.cells.split_at(self.petition.asked.len());
        let (mut heard, mut bits) = (Heard::default(), 0);
        heard.ruling.unreported = self.petition.unreported;
        heard.ruling.values.extend(asked.iter().map(|cell| values[cell.index()]));
        for run @ Run { updates, counters, steps } in &self.petition.runs {
            let own_cells = counters.iter().map(|it| cells.split_off(..it.lines.numbers().len()));
            let cells = SmallVec::<[_; 4]>::from_iter(own_cells.map(Option::unwrap_or_default));
            let (mut bounds, mut changes) = <(SmallVec<[_; 4]>, SmallVec<[_; 4]>)>::default();
            for step in steps {
                let term = Term {
                    cell: 0,
                    span: counters[step.counter as usize].span,
                    action: step.action,
                    operand: 0,
                };
                let columns =
                    Columns { term, cells: cells[step.counter as usize], operands: step.operands.numbers() };
                if step.is_bound() { bounds.push(columns) } else { changes.push(columns) }
            }
            let guard_bits = run.guard_bits();
            for first in (0..*updates as usize).step_by(PREFETCH_BURST) {
                let burst = first..(first + PREFETCH_BURST).min(*updates as usize);
                for cells in &cells {
                    let cells = cells.iter().skip(first).take(PREFETCH_BURST);
                    cells.for_each(|cell| prefetch_all(&values[cell.index()..][..1]));
                }
                let refuse = |update: usize, bound| {
                    heard.ruling.refusals.add(Guard((bits + update * guard_bits) as u16 + 1), bound);
                    heard.refused += 1;
                };
                // The loops over the steps are unrolled for a move with a limit, or a transfer with a floor.
                match (&bounds[..], &changes[..]) {
                    (&[bound], &[one, other]) => decide(burst, &[bound], &[one, other], values, refuse),
                    (bounds, changes) => decide(burst, bounds, changes, values, refuse),
                }
            }
            bits += *updates as usize * guard_bits;
            heard.guarded += if guard_bits > 0 { u64::from(*updates) } else { 0 };
        }
        heard
    }
}

/// Decides these `updates` of a run, and names the false bound of each that it has to `refuse`.
#[inline(always)]
fn decide(
    updates: Range<usize>,
    bounds: &[Columns],
    changes: &[Columns],
    values: &mut [u64],
    mut refuse: impl FnMut(usize, usize),
) {
    for update in updates {
        let false_bound = bounded::false_bound(bounds.iter().map(|it| it.term(update)), values);
        if let Some(bound) = false_bound {
            refuse(update, bound);
        }
        if false_bound.is_none() || !Rule::B1.holds() {
            bounded::carry_out(changes.iter().map(|it| it.term(update)), values, |_| {});
        }
    }
}
