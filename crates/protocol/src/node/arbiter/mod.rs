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
use std::collections::VecDeque;
use values::{Found, KEY_BITS, Values};

/// A counter's key has the number of its field above that of its line.
const LINE_BITS: u32 = 40;
/// It makes so many entries before the node sees to its other work. To make all that a new epoch needs at once would have
/// the node set aside as late, and the next sequencer would then fare no better.
const ENTRIES_PER_STEP: usize = 2048;

/// Why something cannot be decided.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Obstacle {
    /// A value is being read.
    Waits,
    /// No client sends such a thing.
    Malformed,
}

/// A petition that has yet to be heard.
#[derive(Debug)]
pub struct Case {
    pub petition: Petition,
    /// Keys whose values it has been found to lack. While one is being read, there is no need to look at the rest.
    lacking: Vec<u64>,
}

impl Case {
    pub fn new(petition: Petition) -> Case {
        Case { petition, lacking: Vec::new() }
    }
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
    /// The values that have been found lacking, and have no entry yet. Some may come twice.
    wanted: VecDeque<Lookup>,
    is_behind: bool,
    /// The last cut that was drafted while values were being asked for.
    last_asked: Option<CutNumber>,
    /// The last cut with a blind batch, which may have changed any value that is not here.
    last_blind: CutNumber,
    /// The fields that have been named, which are numbered from 1.
    fields: Vec<(TableId, Span)>,
    field_numbers: HashMap<(TableId, Span), u64>,
    /// Those of the counters in hand.
    keys: Vec<u64>,
    cells: Vec<usize>,
    /// The keys among them that have no value.
    lacking: Vec<u64>,
}

impl Arbiter {
    pub fn new(values_max: usize) -> Arbiter {
        Arbiter {
            values: Values::new(values_max),
            values_max,
            lookups: Lookups::default(),
            wanted: VecDeque::new(),
            is_behind: false,
            last_asked: None,
            last_blind: CutNumber(0),
            fields: Vec::new(),
            field_numbers: HashMap::default(),
            keys: Vec::new(),
            cells: Vec::new(),
            lacking: Vec::new(),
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

    /// `settled` is the last cut that has, if that is of this epoch.
    pub fn drive(
        &mut self,
        shared: &mut Shared,
        role: &Role,
        outbox: &mut Outbox,
        settled: Option<CutNumber>,
    ) {
        // Those that it has kept waiting must be looked at again, even if its last step asks for nothing.
        let was_behind = self.is_behind;
        self.await_some();
        shared.wake = if was_behind || self.is_behind { shared.now } else { shared.wake };
        // All that one cut lacks takes one request to each member.
        if !self.is_behind {
            self.lookups.drive(shared, role, outbox, settled);
        }
    }

    /// Whether it has yet to ask for some value that was found lacking before its last turn.
    pub fn is_behind(&self) -> bool {
        self.is_behind
    }

    /// Whether it has asked for values since the last cut but one, as it may well have to for the next.
    pub fn is_learning(&self) -> bool {
        self.last_asked.is_some_and(|cut| cut.next() >= self.values.clock.now)
    }

    fn await_some(&mut self) {
        for index in 0..ENTRIES_PER_STEP {
            self.values.prefetch_if_due(index, self.wanted.iter().map(|it| it.key));
            let Some(lookup) = self.wanted.pop_front() else { break };
            if matches!(self.values.find(lookup.key), Found::Nothing(_)) {
                self.values.await_value(lookup.key);
                self.last_asked = Some(self.values.clock.now);
                self.lookups.held.push_back((self.last_blind, lookup));
            }
        }
        self.is_behind = !self.wanted.is_empty();
    }

    pub fn on_response(&mut self, shared: &Shared, label: Label, words: Option<&[u64]>) {
        let answered = self.lookups.take_answered(shared.now, label, words.is_some());
        for (index, (lookup, &word)) in answered.iter().zip(words.unwrap_or_default()).enumerate() {
            self.values.prefetch_if_due(index, answered[index..].iter().map(|it| it.key));
            self.values.learn(lookup.key, lookup.span.get_in(word));
        }
    }

    /// Finds the values that a petition needs, and has those read that are lacking.
    pub fn prepare(
        &mut self,
        metadata: &Metadata,
        Case { petition, lacking }: &mut Case,
    ) -> Result<(), Obstacle> {
        self.keys.clear();
        for &Counter { table, line, span } in &petition.asked {
            self.add_keys(table, span, [line].into_iter())?;
        }
        for RunCounter { table, span, lines } in petition.runs.iter().flat_map(|run| &run.counters) {
            self.add_keys(*table, *span, lines.numbers())?;
        }
        let result = self.find_cells(metadata, petition.is_blind());
        lacking.clone_from(&self.lacking);
        result
    }

    /// Whether a value that it lacked when it was last prepared is still being read.
    pub fn still_lacks(&mut self, Case { lacking, .. }: &mut Case) -> bool {
        let is_awaited = |(index, &key): (usize, &u64)| {
            self.values.prefetch_if_due(index, lacking[index..].iter().copied());
            self.is_behind || self.values.find(key) == Found::Awaited
        };
        let known = lacking.iter().enumerate().position(is_awaited).unwrap_or(lacking.len());
        lacking.drain(..known);
        !lacking.is_empty()
    }

    /// Decides the updates of a batch that goes in this `cut`, or else none of them.
    pub fn hear(&mut self, metadata: &Metadata, case: &mut Case, cut: CutNumber) -> Result<Heard, Obstacle> {
        self.prepare(metadata, case)?;
        let petition = &case.petition;
        if petition.is_blind() && Rule::B4.holds() {
            self.last_blind = cut;
        }
        let (asked, mut cells) = self.cells.split_at(petition.asked.len());
        let (mut heard, mut bits, mut terms) = (Heard::default(), 0, Vec::new());
        heard.ruling.unreported = petition.unreported;
        heard.ruling.values.extend(asked.iter().map(|&cell| self.values[cell]));
        for run @ Run { updates, counters, steps } in &petition.runs {
            let own_cells =
                |it: &RunCounter| cells.split_off(..it.lines.numbers().count()).unwrap_or_default();
            let (cells, guard_bits) = (Vec::from_iter(counters.iter().map(own_cells)), run.guard_bits());
            terms.clear();
            terms.extend(steps.iter().map(|step| Term {
                cell: 0,
                span: counters[step.counter as usize].span,
                action: step.action,
                operand: 0,
            }));
            for update in 0..*updates as usize {
                for (term, step) in terms.iter_mut().zip(steps) {
                    let cells = cells[step.counter as usize];
                    (term.cell, term.operand) =
                        (cells[update.min(cells.len() - 1)], step.operands.get(update));
                }
                let false_bound = bounded::false_bound(terms.iter().copied(), &self.values);
                if let Some(bound) = false_bound {
                    heard.ruling.refusals.add(Guard(bits as u16 + 1), bound);
                    heard.refused += 1;
                }
                if false_bound.is_none() || !Rule::B1.holds() {
                    bounded::carry_out(terms.iter().copied(), &mut self.values, |_| {});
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
            self.add_keys(table, span, [line].into_iter())?;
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
        table: TableId,
        span: Span,
        lines: impl Iterator<Item = u64>,
    ) -> Result<(), Obstacle> {
        let field = *self.field_numbers.entry((table, span)).or_insert_with(|| {
            self.fields.push((table, span));
            self.fields.len() as u64
        });
        let mut all_bits = 0;
        self.keys.extend(lines.inspect(|line| all_bits |= line).map(|line| field << LINE_BITS | line));
        let fit = all_bits >> LINE_BITS == 0 && field >> (KEY_BITS - LINE_BITS) == 0;
        if fit { Ok(()) } else { Err(Obstacle::Malformed) }
    }

    fn find_cells(&mut self, metadata: &Metadata, is_blind: bool) -> Result<(), Obstacle> {
        self.cells.clear();
        self.lacking.clear();
        for (index, &key) in self.keys.iter().enumerate() {
            self.values.prefetch_if_due(index, self.keys[index..].iter().copied());
            match self.values.find(key) {
                Found::Cell(cell) => self.cells.push(cell),
                Found::Awaited => self.lacking.push(key),
                Found::Nothing(cell) if is_blind => self.cells.push(cell),
                Found::Nothing(_) => {
                    let (table, span) = self.fields[(key >> LINE_BITS) as usize - 1];
                    let place = place_at(metadata, table, key % (1 << LINE_BITS) * LINE_BYTES);
                    let place =
                        place.filter(|it| span.lies_within(it.record_words())).ok_or(Obstacle::Malformed)?;
                    self.wanted.push_back(Lookup { key, place, span, tries: 0 });
                    self.lacking.push(key);
                }
            }
        }
        if self.lacking.is_empty() { Ok(()) } else { Err(Obstacle::Waits) }
    }
}

fn place_at(metadata: &Metadata, table: TableId, offset: u64) -> Option<Place> {
    let shape = metadata.tables.get(&table)?.shape;
    Some(Place { offset, table, shard: shape.shard_of(offset)?, record_bytes: shape.record_bytes })
}
