//! The arbiter: the part of the sequencer that decides the conditions on bounded counters.
//!
//! B1: it hears each batch's petition as the batch goes in a cut, and so sees every change to them in the order in which
//! the replicas will apply it. `values` has what that comes to. Each epoch starts with none, and a batch that needs one
//! waits while `lookups` reads it. A *blind* batch, which neither tests nor fetches, needs none. So a load costs no memory here.

mod lookups;
#[cfg(test)]
mod tests;
mod values;

use crate::HashMap;
use crate::model::bounded::{self, Counter, Guard, Ruling, Term};
use crate::model::ids::{CutNumber, TableId};
use crate::model::metadata::Metadata;
use crate::model::table::Place;
use crate::model::update::{Outcome, Span, Step, bounds};
use crate::node::context::{Role, Shared};
use crate::wire::petition::{Petition, Run, RunCounter};
use crate::wire::tags::Label;
use farline_verbs::rules::Rule;
use farline_verbs::{LINE_BYTES, Outbox};
use lookups::{Lookup, Lookups};
use std::collections::hash_map::Entry;
use values::{Found, KEY_BITS, Values};

/// A counter's key has the number of its field above that of its line.
const LINE_BITS: u32 = 40;
const PREFETCH_AHEAD: usize = 16;

/// Why something cannot be decided.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Obstacle {
    /// A value is being read.
    Waits,
    /// No client sends such a thing.
    Malformed,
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

#[derive(Debug)]
pub struct Arbiter {
    values: Values,
    values_max: usize,
    lookups: Lookups,
    /// Whether it has lacked a value since this was last cleared.
    pub has_lacked: bool,
    /// The last cut with a blind batch, which may have changed any value that is not here.
    last_blind: CutNumber,
    /// The fields that have been named, which are numbered from 1.
    fields: Vec<(TableId, Span)>,
    field_numbers: HashMap<(TableId, Span), u64>,
    /// Those of the counters in hand.
    keys: Vec<u64>,
    cells: Vec<usize>,
}

impl Arbiter {
    pub fn new(values_max: usize) -> Arbiter {
        Arbiter {
            values: Values::new(values_max),
            values_max,
            lookups: Lookups::default(),
            has_lacked: false,
            last_blind: CutNumber(0),
            fields: Vec::new(),
            field_numbers: HashMap::default(),
            keys: Vec::new(),
            cells: Vec::new(),
        }
    }

    /// Says that every decision so far is in the cut that is `drafted`, or in an earlier one.
    pub fn note_progress(&mut self, drafted: CutNumber, settled: CutNumber) {
        self.values.clock.advance(drafted, settled);
    }

    /// It may forget all: the cut that drops a table has every decision so far, and settles before a writer can join.
    pub fn forget_table(&mut self, table: TableId) {
        if self.fields.iter().any(|&(known, _)| known == table) {
            *self = Arbiter::new(self.values_max);
        }
    }

    pub fn drive(&mut self, shared: &mut Shared, role: &Role, outbox: &mut Outbox, settled: CutNumber) {
        self.lookups.drive(shared, role, outbox, settled);
    }

    pub fn on_response(&mut self, shared: &Shared, label: Label, words: Option<&[u64]>) {
        self.lookups.on_response(shared.now, label, words, |key, value| self.values.learn(key, value));
    }

    /// Finds the values that a petition needs, and has those read that are lacking.
    pub fn prepare(&mut self, metadata: &Metadata, petition: &Petition) -> Result<(), Obstacle> {
        self.keys.clear();
        for &Counter { table, line, span } in &petition.asked {
            self.add_keys(metadata, table, span, [line].into_iter())?;
        }
        for RunCounter { table, span, lines } in petition.runs.iter().flat_map(|run| &run.counters) {
            self.add_keys(metadata, *table, *span, lines.numbers())?;
        }
        self.find_cells(metadata, petition.is_blind())
    }

    /// Decides the updates of a batch that goes in this `cut`, or else none of them.
    pub fn hear(
        &mut self,
        metadata: &Metadata,
        petition: &Petition,
        cut: CutNumber,
    ) -> Result<Heard, Obstacle> {
        self.prepare(metadata, petition)?;
        if petition.is_blind() && Rule::B4.holds() {
            self.last_blind = cut;
        }
        let (asked, mut cells) = self.cells.split_at(petition.asked.len());
        let (mut heard, mut bits) = (Heard::default(), 0);
        heard.ruling.unreported = petition.unreported;
        heard.ruling.values.extend(asked.iter().map(|&cell| self.values[cell]));
        for run @ Run { updates, counters, steps } in &petition.runs {
            let own_cells =
                |it: &RunCounter| cells.split_off(..it.lines.numbers().count()).unwrap_or_default();
            let (cells, guard_bits) = (Vec::from_iter(counters.iter().map(own_cells)), run.guard_bits());
            for update in 0..*updates as usize {
                let terms = steps.iter().map(|step| {
                    let RunCounter { span, ref lines, .. } = counters[step.counter as usize];
                    let cell = cells[step.counter as usize][lines.position(update)];
                    Term { cell, span, action: step.action, operand: step.operands.get(update) }
                });
                let false_bound = bounded::false_bound(terms.clone(), &self.values);
                if let Some(bound) = false_bound {
                    heard.ruling.refusals.add(Guard(bits as u16 + 1), bound);
                    heard.refused += 1;
                }
                if false_bound.is_none() || !Rule::B1.holds() {
                    bounded::carry_out(terms, &mut self.values, |_| {});
                }
                bits += guard_bits;
            }
            heard.guarded += if guard_bits > 0 { u64::from(*updates) } else { 0 };
        }
        Ok(heard)
    }

    /// Decides an update of the combiner's, whose other conditions hold, and tells what its fetches have found.
    pub fn decide(
        &mut self,
        metadata: &Metadata,
        steps: &[Step],
        tell: impl FnMut(u64),
    ) -> Result<Outcome, Obstacle> {
        let own = steps.iter().filter(|step| step.action.is_bounded());
        self.keys.clear();
        for Counter { table, line, span } in own.clone().map(|step| Counter::at(step.place, step.span)) {
            self.add_keys(metadata, table, span, [line].into_iter())?;
        }
        self.find_cells(metadata, false)?;
        let terms = own.zip(&self.cells).map(|(&Step { span, action, operand, .. }, &cell)| Term {
            cell,
            span,
            action,
            operand,
        });
        let false_bound = bounded::false_bound(terms.clone(), &self.values);
        if let Some(condition) = false_bound.and_then(|bound| bounds(steps).nth(bound)) {
            return Ok(Outcome::Refused { condition });
        }
        bounded::carry_out(terms, &mut self.values, tell);
        Ok(Outcome::Committed)
    }

    fn add_keys(
        &mut self,
        metadata: &Metadata,
        table: TableId,
        span: Span,
        lines: impl Iterator<Item = u64>,
    ) -> Result<(), Obstacle> {
        let field = match self.field_numbers.entry((table, span)) {
            Entry::Occupied(known) => *known.get(),
            Entry::Vacant(new) if is_bounded(metadata, table, span) => {
                self.fields.push((table, span));
                *new.insert(self.fields.len() as u64)
            }
            Entry::Vacant(_) => return Err(Obstacle::Malformed),
        };
        let mut all_bits = 0;
        self.keys.extend(lines.inspect(|line| all_bits |= line).map(|line| field << LINE_BITS | line));
        let fit = all_bits >> LINE_BITS == 0 && field >> (KEY_BITS - LINE_BITS) == 0;
        if fit { Ok(()) } else { Err(Obstacle::Malformed) }
    }

    fn find_cells(&mut self, metadata: &Metadata, is_blind: bool) -> Result<(), Obstacle> {
        self.cells.clear();
        self.keys.iter().take(PREFETCH_AHEAD).for_each(|&key| self.values.prefetch(key));
        for (index, &key) in self.keys.iter().enumerate() {
            self.keys.get(index + PREFETCH_AHEAD).inspect(|&&later| self.values.prefetch(later));
            match self.values.find(key) {
                Found::Cell(cell) => self.cells.push(cell),
                Found::Awaited => {}
                Found::Nothing(cell) if is_blind => self.cells.push(cell),
                Found::Nothing(_) => {
                    let (table, span) = self.fields[(key >> LINE_BITS) as usize - 1];
                    let place = place_at(metadata, table, key % (1 << LINE_BITS) * LINE_BYTES)
                        .ok_or(Obstacle::Malformed)?;
                    self.has_lacked = true;
                    self.values.await_value(key);
                    self.lookups.held.push_back((self.last_blind, Lookup { key, place, span }));
                }
            }
        }
        if self.cells.len() == self.keys.len() { Ok(()) } else { Err(Obstacle::Waits) }
    }
}

fn is_bounded(metadata: &Metadata, table: TableId, span: Span) -> bool {
    let mut fields =
        metadata.tables.get(&table).into_iter().flat_map(|entry| entry.spec.schema.bounded_fields());
    fields.any(|(field, offset)| {
        (offset, field.kind.bytes()) == (8 * span.word() + span.shift() as usize / 8, span.bytes())
    })
}

fn place_at(metadata: &Metadata, table: TableId, offset: u64) -> Option<Place> {
    let shape = metadata.tables.get(&table)?.shape;
    Some(Place { offset, table, shard: shape.shard_of(offset)?, record_bytes: shape.record_bytes })
}
