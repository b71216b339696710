//! A batch's *petition*: all that its updates do to bounded counters, which goes to the sequencer in its post (B1).
//!
//! The sequencer's link carries those of the whole cluster. So consecutive updates of one form make a *run*, which has
//! their steps once, and a column for whatever may differ. A move with a size limit then takes about ten bytes.

use crate::model::bounded::{Counter, RULING_BYTES_MAX, guard_bits, ruling_bytes};
use crate::model::form::Filled;
use crate::model::ids::TableId;
use crate::model::schema::RECORD_BYTES_MAX;
use crate::model::update::{Action, STEPS_MAX, Span};
use farline_verbs::LINE_BYTES;
use serde::{Deserialize, Serialize};
use zerocopy::IntoBytes;

/// A number for each update of a run. The last stands for all that follow it.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Column(Vec<i64>);

impl Column {
    /// Which of the numbers is that of an update.
    #[inline]
    pub fn position(&self, update: usize) -> usize {
        update.min(self.0.len() - 1)
    }

    #[inline]
    pub fn get(&self, update: usize) -> u64 {
        self.0[self.position(update)] as u64
    }

    #[inline]
    pub fn numbers(&self) -> impl Iterator<Item = u64> {
        self.0.iter().map(|&number| number as u64)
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

#[derive(Debug, Serialize, Deserialize)]
pub struct Run {
    pub updates: u32,
    pub counters: Vec<RunCounter>,
    pub steps: Vec<RunStep>,
}

impl Run {
    /// An empty one, for updates of this one's form.
    pub fn like(Filled { form, .. }: Filled) -> Run {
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

    #[inline]
    pub fn push(&mut self, Filled { form, places, operands, .. }: Filled) {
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
        guard_bits(self.steps.iter().filter(|step| matches!(step.action, Action::Bound(..))).count())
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
    /// In the order in which the updates take effect.
    pub runs: Vec<Run>,
}

impl Petition {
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
        let total = |each: fn(&Run) -> usize| {
            petition.runs.iter().map(|run| run.updates as usize * each(run)).fold(0, usize::saturating_add)
        };
        let is_sound = petition.runs.iter().all(Run::is_sound)
            && petition.asked.iter().all(|counter| is_sound_span(counter.span))
            && total(|run| run.steps.len()) <= STEPS_MAX
            && ruling_bytes(total(Run::guard_bits), petition.asked.len()) <= RULING_BYTES_MAX;
        is_sound.then_some(petition)
    }
}
