//! What the guide says that an update does to a *page*: four records, two in each of two tables.
//!
//! Every value is kept as the bits that it has in its record.

use farline::Comparison;
use serde::{Deserialize, Serialize};
use std::cmp::Ordering;

pub const RECORDS: usize = 4;
/// The most updates that a page gets. Each has a number, and adds that bit to the marks of the records that it changes.
pub const UPDATES: u8 = 9;

#[derive(Clone, Copy, PartialEq)]
pub enum Number {
    Wide,
    Narrow,
    Float,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Plain,
    Counter,
    Bounded,
}

/// Each has a word of its own, so a record has 96 bytes.
pub const FIELDS: [(Kind, Number); 12] = [
    (Kind::Counter, Number::Wide),
    (Kind::Plain, Number::Wide),
    (Kind::Plain, Number::Float),
    (Kind::Counter, Number::Wide),
    (Kind::Bounded, Number::Wide),
    (Kind::Bounded, Number::Narrow),
    (Kind::Counter, Number::Float),
    (Kind::Bounded, Number::Float),
    (Kind::Plain, Number::Wide),
    (Kind::Counter, Number::Narrow),
    (Kind::Bounded, Number::Wide),
    (Kind::Counter, Number::Wide),
];
/// The fields that hold the marks, one on each cache line.
pub const MARKS: [u8; 2] = [0, 11];

pub type State = [[u64; FIELDS.len()]; RECORDS];

impl Number {
    pub fn bytes(self) -> usize {
        if self == Number::Narrow { 1 } else { 8 }
    }

    fn compare(self, left: u64, right: u64) -> Option<Ordering> {
        match self {
            Number::Float => f64::from_bits(left).partial_cmp(&f64::from_bits(right)),
            _ => Some(left.cast_signed().cmp(&right.cast_signed())),
        }
    }

    fn add(self, left: u64, right: u64) -> u64 {
        match self {
            Number::Wide => left.wrapping_add(right),
            Number::Narrow => (left + right) % 256,
            Number::Float => (f64::from_bits(left) + f64::from_bits(right)).to_bits(),
        }
    }

    /// Any number is chosen before a NaN.
    fn choose(self, old: u64, new: u64, wanted: Ordering) -> u64 {
        if self.compare(new, old) == Some(wanted) || self.compare(old, old).is_none() { new } else { old }
    }
}

#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
pub enum Verb {
    /// With a place in [`Comparison::ALL`].
    Require(u8),
    Set,
    Add,
    FetchAdd,
    Min,
    Max,
}

#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct Step {
    pub verb: Verb,
    pub record: u8,
    pub field: u8,
    pub value: u64,
}

impl Step {
    pub fn is_condition(&self) -> bool {
        matches!(self.verb, Verb::Require(_))
    }

    /// A change always does.
    pub fn holds(&self, state: &State) -> bool {
        let Verb::Require(comparison) = self.verb else { return true };
        let (record, field) = (usize::from(self.record), usize::from(self.field));
        let order = FIELDS[field].1.compare(state[record][field], self.value);
        match Comparison::ALL[usize::from(comparison)] {
            Comparison::Equal => order.is_some_and(Ordering::is_eq),
            Comparison::Unequal => order.is_none_or(Ordering::is_ne),
            Comparison::Less => order.is_some_and(Ordering::is_lt),
            Comparison::LessOrEqual => order.is_some_and(Ordering::is_le),
            Comparison::Greater => order.is_some_and(Ordering::is_gt),
            Comparison::GreaterOrEqual => order.is_some_and(Ordering::is_ge),
        }
    }
}

/// The state after an update, and the values that it fetches, unless a condition is false.
pub fn commit(steps: &[Step], mut state: State) -> Option<(State, Vec<u64>)> {
    if !steps.iter().all(|step| step.holds(&state)) {
        return None;
    }
    let mut fetched = Vec::new();
    for &Step { verb, record, field, value } in steps {
        let number = FIELDS[usize::from(field)].1;
        let cell = &mut state[usize::from(record)][usize::from(field)];
        fetched.extend((verb == Verb::FetchAdd).then_some(*cell));
        *cell = match verb {
            Verb::Require(_) => *cell,
            Verb::Set => value,
            Verb::Add | Verb::FetchAdd => number.add(*cell, value),
            Verb::Min => number.choose(*cell, value, Ordering::Less),
            Verb::Max => number.choose(*cell, value, Ordering::Greater),
        };
    }
    Some((state, fetched))
}

/// Some fields of some records of a page, as a read gave them.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Sight {
    pub records: Vec<u8>,
    pub fields: Vec<u8>,
    /// Record by record.
    pub values: Vec<u64>,
}

impl Sight {
    /// Each as its record, field and value.
    pub fn cells(&self) -> impl Iterator<Item = (usize, usize, u64)> {
        let places =
            self.records.iter().flat_map(|record| self.fields.iter().map(move |field| (record, field)));
        places.zip(&self.values).map(|((&record, &field), &value)| (record.into(), field.into(), value))
    }

    pub fn shows(&self, state: &State) -> bool {
        self.cells().all(|(record, field, value)| state[record][field] == value)
    }

    /// Whether it has the update of that number, if it has a mark that tells.
    pub fn has(&self, number: u8, steps: &[Step]) -> Option<bool> {
        steps.iter().filter(|step| MARKS.contains(&step.field)).find_map(|step| {
            let row = self.records.iter().position(|&record| record == step.record)?;
            let column = self.fields.iter().position(|&field| field == step.field)?;
            Some(self.values[row * self.fields.len() + column] >> number & 1 == 1)
        })
    }
}
