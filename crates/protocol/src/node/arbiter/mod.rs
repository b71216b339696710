//! The arbiter: the part of the sequencer that decides the conditions on bounded counters.
//!
//! B1: it hears each batch's petition as the batch goes in a cut, and so sees every change to them in the order in which
//! the replicas will apply it. `values` has what that comes to. A new sequencer starts with none (B8), and a batch that
//! needs one waits while `lookups` reads it. Where many are needed, `stocktaking` gets the rest in bulk. A *blind* batch, which
//! neither tests nor fetches, needs none. So a load costs no memory here.
//!
//! Nearly all its work is done ahead of the cut, in small steps: a `case` is parsed, and has its values found or read.
//! The search for them changes nothing, so other threads can make it.

mod case;
mod lookups;
mod stocktaking;
#[cfg(test)]
mod tests;
mod values;

pub use case::{Case, Heard};

use crate::HashMap;
use crate::model::bounded::{self, Counter, Term};
use crate::model::ids::{CutNumber, TableId};
use crate::model::metadata::Metadata;
use crate::model::table::Place;
use crate::model::update::{Outcome, Span, Step, bounds};
use crate::node::context::{Role, Shared, purpose};
use crate::wire::message::{self, Response};
use crate::wire::tags::Label;
use farline_verbs::rules::Rule;
use farline_verbs::{LINE_BYTES, Outbox};
use lookups::{Lookup, Lookups};
use std::collections::VecDeque;
use stocktaking::Stocktaking;
use values::{Cell, Found, KEY_BITS, Values};

/// A counter's key has the number of its field above that of its line.
const LINE_BITS: u32 = 40;
/// It makes so many entries before the node sees to its other work. To make all that a new epoch needs at once would have
/// the node set aside as late, and the next sequencer would then fare no better.
const ENTRIES_PER_STEP: usize = 16 << 10;

/// Why something cannot be decided.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Obstacle {
    /// A value is being read.
    Waits,
    /// No client sends such a thing.
    Malformed,
}

#[derive(Debug)]
pub struct Arbiter {
    values: Values,
    values_max: usize,
    lookups: Lookups,
    stocktaking: Stocktaking,
    /// The values that have been found lacking, and have no entry yet. Some may come twice.
    wanted: VecDeque<Lookup>,
    /// How many have left that queue.
    wanted_earlier: u64,
    is_behind: bool,
    /// How often it has forgotten all.
    generation: u32,
    /// The last cut that may have changed a value that is not here: one with a blind batch that did, or in which all were forgotten.
    last_blind: CutNumber,
    /// The fields that have been named, which are numbered from 1.
    fields: Vec<(TableId, Span)>,
    field_numbers: HashMap<(TableId, Span), u64>,
    /// Those of the combiner's update in hand.
    cells: Vec<Cell>,
}

impl Arbiter {
    pub fn new(values_max: usize) -> Arbiter {
        Arbiter {
            values: Values::new(values_max),
            values_max,
            lookups: Lookups::default(),
            stocktaking: Stocktaking::default(),
            wanted: VecDeque::new(),
            wanted_earlier: 0,
            is_behind: false,
            generation: 0,
            last_blind: CutNumber(0),
            fields: Vec::new(),
            field_numbers: HashMap::default(),
            cells: Vec::new(),
        }
    }

    /// For a later epoch, in which no answer to its requests counts.
    pub fn ask_afresh(&mut self) {
        self.lookups.give_all_up();
        self.stocktaking.ask_afresh();
    }

    /// Says that every decision so far is in the cut that is `drafted`, or in an earlier one.
    pub fn note_progress(&mut self, drafted: CutNumber, settled: CutNumber) {
        self.values.clock.advance(drafted, settled);
    }

    /// It forgets all. The `cut` that drops the table has every decision so far, so no value is read until that has settled.
    pub fn forget_table(&mut self, table: TableId, cut: CutNumber) {
        if self.fields.iter().any(|&(known, _)| known == table) {
            let generation = self.generation.wrapping_add(1);
            *self = Arbiter { generation, last_blind: cut, ..Arbiter::new(self.values_max) };
        }
    }

    /// `settled` is the last cut that has, if that is of this epoch.
    pub fn drive(
        &mut self,
        shared: &mut Shared,
        role: &Role,
        outbox: &mut Outbox,
        metadata: &Metadata,
        settled: Option<CutNumber>,
    ) {
        // Those that it has kept waiting must be looked at again, even if its last step asks for nothing.
        let was_behind = self.is_behind;
        let has_learnt = self.await_some(metadata);
        shared.wake = if was_behind || has_learnt || self.is_behind { shared.now } else { shared.wake };
        // All that one cut lacks takes one request to each member.
        if !self.is_behind {
            self.lookups.drive(shared, role, outbox, &mut self.values, settled);
        }
        if settled.is_some_and(|settled| settled >= self.last_blind) && !self.values.has_been_full {
            self.stocktaking.drive(shared, role, outbox);
        }
    }

    /// Whether it has yet to ask for some value that was found lacking before its last turn.
    pub fn is_behind(&self) -> bool {
        self.is_behind
    }

    /// Returns whether any of them needed no lookup.
    fn await_some(&mut self, metadata: &Metadata) -> bool {
        let mut has_learnt = false;
        for index in 0..ENTRIES_PER_STEP {
            self.values.prefetch_if_due(index, self.wanted.iter().map(|it| it.key));
            let Some(lookup) = self.wanted.pop_front() else { break };
            self.wanted_earlier += 1;
            if self.values.find(lookup.key) == Found::Nothing {
                let entry = metadata.tables.get(&lookup.place.table).filter(|_| !self.values.has_been_full);
                let is_zero = entry.is_some_and(|entry| self.stocktaking.vouches_for(entry.shape, &lookup));
                let ticket = self.values.await_value(lookup.key);
                if is_zero {
                    self.values.learn(lookup.key, ticket, 0);
                    has_learnt = true;
                } else {
                    self.lookups.held.push_back((self.last_blind, Lookup { ticket, ..lookup }));
                }
            }
        }
        self.is_behind = !self.wanted.is_empty();
        has_learnt
    }

    pub fn on_response(&mut self, shared: &Shared, label: Label, words: Option<&[u64]>) {
        if label.purpose == purpose::STOCK {
            let stock =
                if let Some(Ok(Response::Stock(it))) = words.map(message::decode) { Some(it) } else { None };
            return self.stocktaking.on_response(&mut self.values, label.serial, stock);
        }
        let answered = self.lookups.take_answered(shared.now, label, words.is_some());
        for (index, (lookup, &word)) in answered.iter().zip(words.unwrap_or_default()).enumerate() {
            self.values.prefetch_if_due(index, answered[index..].iter().map(|it| it.key));
            self.values.learn(lookup.key, lookup.ticket, lookup.span.get_in(word));
        }
    }

    /// Whether a case may be heard with the cells that it has. A blind one has none for the values that were not here, and those
    /// may have been asked for since.
    pub fn has_found_cells(&self, case: &Case) -> bool {
        let is_fresh = |cut| self.values.clock.spares_cells_found_at(cut);
        case.found_at.is_some_and(|(generation, cut)| generation == self.generation && is_fresh(cut))
            && case.lacking.is_empty()
            && !case.petition.is_blind()
    }

    /// Whether it is blind, and nothing is known of any of its fields. A load then costs no time here either.
    fn is_foreign(&self, case: &Case) -> bool {
        case.petition.is_blind()
            && !case.counters().any(|(table, span, _)| self.field_numbers.contains_key(&(table, span)))
    }

    /// Finds the cells that a petition needs, and has those values read that are lacking.
    pub fn prepare(&mut self, metadata: &Metadata, case: &mut Case) -> Result<(), Obstacle> {
        if self.still_lacks(case) {
            return Err(Obstacle::Waits);
        }
        if self.has_found_cells(case) || self.is_foreign(case) {
            return Ok(());
        }
        case.counters().for_each(|(table, span, _)| self.name_field(table, span));
        self.search(case).ok_or(Obstacle::Malformed)?;
        self.ask(metadata, case)
    }

    /// Finds most of the cells of a petition that has just been parsed. [`ask_ahead`](Self::ask_ahead) must follow before anything
    /// else changes here. Whatever is in the way of either is found again when it is to be heard.
    pub fn search_ahead(&self, case: &mut Case) {
        if !case.petition.is_blind() {
            self.search(case);
        }
    }

    /// Finds the rest, or has their values read.
    pub fn ask_ahead(&mut self, metadata: &Metadata, case: &mut Case) {
        if case.found_at.is_some() {
            _ = self.ask(metadata, case);
        }
    }

    /// `None` means that some counter has no key.
    fn search(&self, case: &mut Case) -> Option<()> {
        let (mut cells, mut lacking) = (std::mem::take(&mut case.cells), Vec::new());
        case.found_at = None;
        cells.clear();
        cells.reserve(case.counters().map(|(.., lines)| lines.len()).sum());
        let is_blind = case.petition.is_blind();
        for (table, span, lines) in case.counters() {
            self.values.search(self.keys(table, span, lines)?, is_blind, &mut cells, &mut lacking);
        }
        (case.cells, case.lacking) = (cells, lacking);
        case.found_at = Some((self.generation, self.values.clock.now));
        Some(())
    }

    fn ask(&mut self, metadata: &Metadata, case: &mut Case) -> Result<(), Obstacle> {
        let result = self.find_lacking(metadata, &mut case.cells, &mut case.lacking);
        case.wanted_until = self.wanted_earlier + self.wanted.len() as u64;
        case.found_at.take_if(|_| result == Err(Obstacle::Malformed));
        result
    }

    /// Gives a case the cells of the values that have come since it was prepared, and returns whether one is still being read.
    /// There is then no need to look at the rest.
    pub fn still_lacks(&mut self, Case { cells, lacking, found_at, wanted_until, .. }: &mut Case) -> bool {
        if found_at.is_none_or(|(generation, _)| generation != self.generation) {
            return false;
        }
        for index in 0.. {
            self.values.prefetch_if_due(index, lacking.iter().rev().map(|it| it.1));
            let Some(&(position, key)) = lacking.last() else { break };
            match self.values.find(key) {
                Found::Cell(cell) => cells[position as usize] = cell,
                Found::Awaited => return true,
                // It has yet to be asked for, or else it has come and been forgotten.
                Found::Nothing => return self.wanted_earlier < *wanted_until,
            }
            lacking.pop();
        }
        false
    }

    /// Decides the updates of a batch that goes in this `cut`, or else none of them.
    pub fn hear(&mut self, metadata: &Metadata, case: &mut Case, cut: CutNumber) -> Result<Heard, Obstacle> {
        if self.is_foreign(case) {
            self.last_blind = if Rule::B4.holds() { cut } else { self.last_blind };
            return Ok(Heard::default());
        }
        self.prepare(metadata, case)?;
        if case.petition.is_blind() && case.cells.contains(&Cell::default()) && Rule::B4.holds() {
            (self.last_blind, self.stocktaking) = (cut, Stocktaking::default());
        }
        Ok(case.hear(&mut self.values.numbers))
    }

    /// Decides an update of the combiner's, whose other conditions hold, and tells what its fetches have found.
    pub fn decide(
        &mut self,
        metadata: &Metadata,
        steps: &[Step],
        tell: impl FnMut(u64),
    ) -> Result<Outcome, Obstacle> {
        let own = steps.iter().filter(|step| step.action.is_bounded());
        let (mut cells, mut lacking) = (std::mem::take(&mut self.cells), Vec::new());
        cells.clear();
        for Counter { table, line, span } in own.clone().map(|step| Counter::at(step.place, step.span)) {
            self.name_field(table, span);
            let key =
                self.keys(table, span, &[line]).and_then(|mut it| it.next()).ok_or(Obstacle::Malformed)?;
            lacking.push((cells.len() as u32, key));
            cells.push(Cell::default());
        }
        let result = self.find_lacking(metadata, &mut cells, &mut lacking);
        self.cells = cells;
        result?;
        let terms = own.zip(&self.cells).map(|(&Step { span, action, operand, .. }, &cell)| Term {
            cell: cell.index(),
            span,
            action,
            operand,
        });
        let false_bound = bounded::false_bound(terms.clone(), &self.values.numbers);
        if let Some(condition) = false_bound.and_then(|bound| bounds(steps).nth(bound)) {
            return Ok(Outcome::Refused { condition });
        }
        bounded::carry_out(terms, &mut self.values.numbers, tell);
        Ok(Outcome::Committed)
    }

    fn name_field(&mut self, table: TableId, span: Span) {
        self.field_numbers.entry((table, span)).or_insert_with(|| {
            self.fields.push((table, span));
            self.fields.len() as u64
        });
    }

    /// Those of the counters on these lines, if their field has been named and they all fit.
    #[inline]
    fn keys<'a>(
        &self,
        table: TableId,
        span: Span,
        lines: &'a [u64],
    ) -> Option<impl Iterator<Item = u64> + use<'a>> {
        let field = *self.field_numbers.get(&(table, span))?;
        let all_bits = lines.iter().fold(0, |all, line| all | line);
        let fit = all_bits >> LINE_BITS == 0 && field >> (KEY_BITS - LINE_BITS) == 0;
        fit.then(|| lines.iter().map(move |line| field << LINE_BITS | line))
    }

    /// Finds the cells that a search has left `lacking`, and wants the values that are neither here nor being read.
    fn find_lacking(
        &mut self,
        metadata: &Metadata,
        cells: &mut [Cell],
        lacking: &mut Vec<(u32, u64)>,
    ) -> Result<(), Obstacle> {
        let mut left = 0;
        for index in 0..lacking.len() {
            self.values.prefetch_if_due(index, lacking[index..].iter().map(|it| it.1));
            let (position, key) = lacking[index];
            match self.values.find(key) {
                Found::Cell(cell) => {
                    cells[position as usize] = cell;
                    continue;
                }
                Found::Awaited => {}
                Found::Nothing => {
                    let (table, span) = self.fields[(key >> LINE_BITS) as usize - 1];
                    let place = place_at(metadata, table, key % (1 << LINE_BITS) * LINE_BYTES);
                    let place =
                        place.filter(|it| span.lies_within(it.record_words())).ok_or(Obstacle::Malformed)?;
                    self.wanted.push_back(Lookup { key, place, span, ticket: 0, tries: 0 });
                }
            }
            (lacking[left], left) = ((position, key), left + 1);
        }
        lacking.truncate(left);
        if left == 0 { Ok(()) } else { Err(Obstacle::Waits) }
    }
}

fn place_at(metadata: &Metadata, table: TableId, offset: u64) -> Option<Place> {
    let shape = metadata.tables.get(&table)?.shape;
    Some(Place { offset, table, shard: shape.shard_of(offset)?, record_bytes: shape.record_bytes })
}
