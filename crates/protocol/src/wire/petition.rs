//! A batch's *petition*: all that its updates do to bounded counters, which goes to the sequencer in its post (B1).
//!
//! The sequencer's link carries those of the whole cluster. So consecutive updates of one form make a *run*, which has
//! their steps once, and a column for whatever may differ. A move with a size limit then takes about ten bytes.
//! An update with no bound is only so many changes to the arbiter, so each of those joins a run of one step. A load then takes about five bytes a counter.

use crate::HashMap;
use crate::model::bounded::{Counter, RULING_BYTES_MAX, guard_bits, ruling_bytes};
use crate::model::form::{Filled, Form};
use crate::model::ids::TableId;
use crate::model::schema::RECORD_BYTES_MAX;
use crate::model::update::{Action, STEPS_MAX, Span, Step};
use farline_verbs::LINE_BYTES;
use serde::{Deserialize, Serialize, Serializer};
use std::sync::Arc;
use zerocopy::IntoBytes;

/// A number for each update of a run. The last stands for all that follow it.
#[derive(Debug, Default, Deserialize)]
#[serde(from = "SentColumn")]
pub struct Column(Vec<i64>);

/// The least number and, if there are several, a width in bytes and each one's excess in that width.
/// The sequencer would take several times as long over numbers of varying length.
#[derive(Serialize, Deserialize)]
struct SentColumn(i64, #[serde(with = "serde_bytes")] Vec<u8>);

impl Serialize for Column {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let least = self.0.iter().copied().min().unwrap_or_default();
        let excesses = self.0.iter().map(|number| number.abs_diff(least));
        let width = (u64::BITS - excesses.clone().max().unwrap_or_default().leading_zeros()).div_ceil(8);
        let mut bytes = Vec::from_iter((width > 0).then_some(width as u8));
        excesses.for_each(|excess| bytes.extend_from_slice(&excess.to_le_bytes()[..width as usize]));
        SentColumn(least, bytes).serialize(serializer)
    }
}

impl From<SentColumn> for Column {
    fn from(SentColumn(least, mut bytes): SentColumn) -> Column {
        let Some((&width @ 1.., excesses)) = bytes.split_first() else { return Column(vec![least]) };
        let (width, count) = (usize::from(width).min(8), excesses.len() / usize::from(width));
        // So each is one load.
        bytes.extend([0; 8]);
        let number =
            |at: usize| bytes[1 + at * width..].first_chunk().map_or(0, |word| u64::from_le_bytes(*word));
        Column(
            (0..count)
                .map(|at| least.wrapping_add((number(at) & u64::MAX >> (64 - 8 * width)) as i64))
                .collect(),
        )
    }
}

impl Column {
    #[inline]
    pub fn numbers(&self) -> &[u64] {
        zerocopy::transmute_ref!(self.0.as_slice())
    }

    #[inline]
    fn put(&mut self, update: usize, number: i64) {
        let last = self.0.last().copied();
        if last != Some(number) {
            self.0.resize(update, last.unwrap_or_default());
            self.0.push(number);
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct RunCounter {
    pub table: TableId,
    pub span: Span,
    pub lines: Column,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct RunStep {
    /// Its number among the run's counters.
    pub counter: u32,
    pub action: Action,
    pub operands: Column,
}

impl RunStep {
    #[inline]
    pub fn is_bound(&self) -> bool {
        matches!(self.action, Action::Bound(..))
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Run {
    pub updates: u32,
    pub counters: Vec<RunCounter>,
    pub steps: Vec<RunStep>,
}

impl Run {
    /// An empty one, for updates of this one's form.
    fn like(Filled { form, .. }: Filled) -> Run {
        let counters = form.bounded().counters.iter().map(|&(record, span)| RunCounter {
            table: form.table(record as usize),
            span,
            lines: Column::default(),
        });
        let steps = form.bounded().steps.iter().map(|&(step, counter)| RunStep {
            counter,
            action: form.steps()[step as usize].action,
            operands: Column::default(),
        });
        Run { updates: 0, counters: counters.collect(), steps: steps.collect() }
    }

    /// An empty one, for updates that have only such a step.
    fn of_step(Step { place, span, action, .. }: Step) -> Run {
        Run {
            updates: 0,
            counters: vec![RunCounter { table: place.table, span, lines: Column::default() }],
            steps: vec![RunStep { counter: 0, action, operands: Column::default() }],
        }
    }

    #[inline]
    fn push_step(&mut self, Step { place, span, operand, .. }: Step) {
        self.counters[0].lines.put(self.updates as usize, (place.offset / LINE_BYTES) as i64);
        self.steps[0].operands.put(self.updates as usize, span.signed(operand));
        self.updates += 1;
    }

    #[inline]
    fn push(&mut self, Filled { form, places, operands, .. }: Filled) {
        let (update, bounded) = (self.updates as usize, form.bounded());
        for (counter, &(record, _)) in self.counters.iter_mut().zip(&bounded.counters) {
            counter.lines.put(update, (places[record as usize].offset / LINE_BYTES) as i64);
        }
        for (step, &(number, counter)) in self.steps.iter_mut().zip(&bounded.steps) {
            step.operands.put(update, self.counters[counter as usize].span.signed(operands[number as usize]));
        }
        self.updates += 1;
    }

    /// How many bits of the ruling each of its updates has.
    pub fn guard_bits(&self) -> usize {
        guard_bits(self.steps.iter().filter(|step| step.is_bound()).count())
    }

    fn is_sound(&self) -> bool {
        let fits = |column: &Column| (1..=self.updates as usize).contains(&column.0.len());
        (1..=self.steps.len()).contains(&self.counters.len())
            && self.counters.iter().all(|it| fits(&it.lines) && is_sound_span(it.span))
            && self.steps.iter().all(|it| fits(&it.operands) && (it.counter as usize) < self.counters.len())
    }
}

fn is_sound_span(span: Span) -> bool {
    span.lies_within(RECORD_BYTES_MAX / 8)
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Petition {
    /// See [`Ruling::unreported`](crate::model::bounded::Ruling::unreported).
    pub unreported: u8,
    /// The counters that the batch fetches, each once.
    pub asked: Vec<Counter>,
    /// In an order in which the updates take effect.
    pub runs: Vec<Run>,
}

/// Puts the updates of a batch in runs.
#[derive(Debug, Default)]
pub struct OpenRuns {
    /// That of the last run, if that has bounds.
    form: Option<Arc<Form>>,
    /// The last run of each field, since the last with bounds.
    by_field: HashMap<(TableId, Span), usize>,
}

impl OpenRuns {
    pub fn clear(&mut self) {
        self.form = None;
        self.by_field.clear();
    }

    /// The changes of each counter stay in their order, and on their side of every bound.
    #[inline]
    pub fn add(&mut self, runs: &mut Vec<Run>, update: Filled) {
        let part = update.form.bounded();
        if part.bounds.is_empty() {
            self.form = None;
            return part.steps.iter().for_each(|&(step, _)| self.add_step(runs, update.step(step as usize)));
        }
        if !self.form.as_ref().is_some_and(|form| Arc::ptr_eq(form, update.form)) {
            self.clear();
            self.form = Some(Arc::clone(update.form));
            runs.push(Run::like(update));
        }
        runs.last_mut().expect("its form has a run").push(update);
    }

    #[inline]
    fn add_step(&mut self, runs: &mut Vec<Run>, step: Step) {
        let run = self.by_field.entry((step.place.table, step.span)).or_insert(runs.len());
        if runs.get(*run).is_none_or(|it| it.steps[0].action != step.action) {
            *run = runs.len();
            runs.push(Run::of_step(step));
        }
        runs[*run].push_step(step);
    }
}

impl Petition {
    pub fn steps(&self) -> usize {
        self.total(|run| run.steps.len())
    }

    fn total(&self, per_update: fn(&Run) -> usize) -> usize {
        self.runs.iter().map(|run| run.updates as usize * per_update(run)).fold(0, usize::saturating_add)
    }

    /// The most that a ruling on it takes.
    pub fn ruling_bytes(&self) -> usize {
        ruling_bytes(self.total(Run::guard_bits), self.asked.len())
    }

    /// Whether it only changes counters, and so gets no ruling.
    pub fn is_blind(&self) -> bool {
        self.asked.is_empty() && self.runs.iter().all(|run| run.guard_bits() == 0)
    }

    /// No words stand for a petition with nothing in it.
    pub fn to_words(&self) -> Vec<u64> {
        if self.runs.is_empty() {
            return Vec::new();
        }
        let bytes = postcard::to_stdvec(self).expect("a petition is plain data");
        let mut words = vec![0; bytes.len().div_ceil(8)];
        words.as_mut_bytes()[..bytes.len()].copy_from_slice(&bytes);
        words
    }

    /// The reverse, unless no writer could have sent these words.
    pub fn from_words(words: &[u64]) -> Option<Petition> {
        let petition: Petition = postcard::from_bytes(words.as_bytes()).ok()?;
        let is_sound = petition.runs.iter().all(Run::is_sound)
            && petition.asked.iter().all(|counter| is_sound_span(counter.span))
            && petition.steps() <= STEPS_MAX
            && petition.ruling_bytes() <= RULING_BYTES_MAX;
        is_sound.then_some(petition)
    }
}
