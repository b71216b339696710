//! The 96-byte record, the check that ties its two lines, and the changes made to it.
//!
//! ```text
//! line 0   label        total        count          balance  parent    weight
//! line 1   label_check  total_check  balance_check  degree   arrivals  seal
//! ```
//!
//! Every check depends on the record's id, so another record's bytes fail it too. Those of the
//! totals are linear, so that additions can keep them true. All arithmetic wraps. Only `bounded` adds
//! to `arrivals`, which starts at a random value.

use std::num::Wrapping;

use farline::{Column, Comparison, Field, Receipts, Schema, Table, Type, Updates};

use crate::scramble::mix;
use crate::settings::Workload;

pub type Word = Wrapping<u64>;

pub const WORDS: usize = 12;
pub const LINE_WORDS: usize = 6;

const TOTAL_FACTOR: Word = Wrapping(0x9e37_79b9_7f4a_7c15);
const COUNT_FACTOR: Word = Wrapping(0xc2b2_ae3d_27d4_eb4f);
const ARRIVAL_FACTOR: Word = Wrapping(0x1656_67b1_9e37_79f9);

/// A move's conditions, by the numbers with which a refusal names them.
pub const LABEL_CONDITION: usize = 0;
pub const LIMIT_CONDITION: usize = 1;

/// A record's fields, in the order in which they are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Record(pub [u64; WORDS]);

/// The fields that are chosen freely; the rest follow from them.
pub struct Contents {
    pub label: u64,
    pub weight: u64,
    pub total: u64,
    pub count: u64,
    pub balance: u64,
}

impl Record {
    pub fn label(&self) -> u64 {
        self.0[0]
    }

    pub fn total(&self) -> u64 {
        self.0[1]
    }

    pub fn count(&self) -> u64 {
        self.0[2]
    }

    pub fn balance(&self) -> u64 {
        self.0[3]
    }

    pub fn weight(&self) -> u64 {
        self.0[5]
    }

    pub fn arrivals(&self) -> u64 {
        self.0[10]
    }
}

/// An update, as the workloads think of it.
#[derive(Clone, Copy)]
pub enum Change {
    /// On condition that the vertex is still in `from`, and that `to` has fewer members than `limit`.
    Move { vertex: u64, weight: u64, from: u64, to: u64, limit: Option<u64> },
    /// From one balance to another; if `guarded`, on condition that the source holds enough.
    Transfer { from: u64, to: u64, amount: u64, guarded: bool },
    /// Adds one to a balance, and fetches what that was.
    Ticket { to: u64 },
}

/// What passes between two totals or two balances.
struct Shift {
    from: u64,
    to: u64,
    amount: u64,
}

impl Change {
    /// Equal for changes that differ only in their ids and values.
    #[inline]
    pub fn form(self) -> (u8, bool) {
        match self {
            Change::Move { limit, .. } => (0, limit.is_some()),
            Change::Transfer { guarded, .. } => (1, guarded),
            Change::Ticket { .. } => (2, false),
        }
    }

    #[inline]
    fn shift(self) -> Shift {
        match self {
            Change::Move { from, to, weight: amount, .. } | Change::Transfer { from, to, amount, .. } => {
                Shift { from, to, amount }
            }
            Change::Ticket { to } => Shift { from: to, to, amount: 1 },
        }
    }

    #[inline]
    fn vertex(self) -> u64 {
        let Change::Move { vertex, .. } = self else { unreachable!("only a move has a vertex") };
        vertex
    }

    #[inline]
    fn limit(self) -> Option<u64> {
        if let Change::Move { limit, .. } = self { limit } else { None }
    }
}

/// The run's secret, from which each record's key and checks follow.
#[derive(Clone, Copy)]
pub struct Keys(pub u64);

impl Keys {
    #[inline]
    fn of(self, id: u64) -> Word {
        Wrapping(mix(id ^ self.0))
    }

    pub fn build(self, id: u64, contents: Contents) -> Record {
        let Contents { label, weight, total, count, balance } = contents;
        let key = self.of(id);
        let (parent, degree, arrivals) = (id, 1 + key.0 % 1000, mix(key.0));
        let mut record = Record([label, total, count, balance, parent, weight, 0, 0, 0, degree, arrivals, 0]);
        [record.0[6], record.0[7], record.0[8], record.0[11]] = checks(key, &record);
        record
    }

    /// Whether all twelve words belong to one state of this record.
    #[inline]
    pub fn is_whole(self, id: u64, record: &Record) -> bool {
        // Comparing them as arrays would wait for the stores that make those.
        let ([label, total, balance, seal], words) = (checks(self.of(id), record), &record.0);
        (label ^ words[6]) | (total ^ words[7]) | (balance ^ words[8]) | (seal ^ words[11]) == 0
    }

    /// A record's term in the table's fingerprint, which is the sum of these.
    pub fn fingerprint(self, id: u64, record: &Record) -> Word {
        let key = self.of(id);
        label_check(key, record.label()) + key * (Wrapping(record.total()) + Wrapping(record.balance()))
    }

    /// What a change adds to the table's fingerprint if it commits.
    #[inline]
    pub fn effect(self, change: Change) -> Word {
        let shift = |from, to, amount| (self.of(to) - self.of(from)) * Wrapping(amount);
        match change {
            Change::Move { vertex, weight, from, to, .. } => {
                let key = self.of(vertex);
                label_check(key, to) - label_check(key, from) + shift(from, to, weight)
            }
            Change::Transfer { from, to, amount, .. } => shift(from, to, amount),
            Change::Ticket { to } => self.of(to),
        }
    }

    /// What a record claims as a community, less what it gives to its own as a vertex. Over all
    /// vertices this adds up to zero if every total and count agrees with the labels.
    pub fn imbalance(self, id: u64, record: &Record) -> Word {
        self.of(id) * holding(record.total(), record.count())
            - self.of(record.label()) * holding(record.weight(), 1)
    }
}

#[inline]
fn label_check(key: Word, label: u64) -> Word {
    Wrapping(mix(key.0 ^ label))
}

#[inline]
fn holding(total: u64, count: u64) -> Word {
    Wrapping(total) * TOTAL_FACTOR + Wrapping(count) * COUNT_FACTOR
}

/// What `label_check`, `total_check`, `balance_check` and `seal` must be.
#[inline]
fn checks(key: Word, record: &Record) -> [u64; 4] {
    let [label, total, count, balance, parent, weight, _, _, _, degree, arrivals, _] = record.0;
    let seal = key + holding(parent, weight) + holding(degree, 0) * TOTAL_FACTOR * TOTAL_FACTOR;
    let total_check = key + holding(total, count) + Wrapping(arrivals) * ARRIVAL_FACTOR;
    [label_check(key, label).0, total_check.0, (key + holding(balance, 0)).0, seal.0]
}

pub fn schema(workload: Workload) -> Schema {
    // No condition can test an ordinary counter.
    let balance = |schema: Schema, name| match workload {
        Workload::Contended => schema.plain(name, Type::U64),
        Workload::Tickets if name == "balance" => schema.bounded(name, Type::U64),
        _ => schema.counter(name, Type::U64),
    };
    let schema = Schema::new().plain("label", Type::U64).counter("total", Type::U64);
    let schema = match workload {
        Workload::Bounded => schema.bounded("count", Type::U64),
        _ => schema.counter("count", Type::U64),
    };
    let schema = balance(schema, "balance").plain("parent", Type::U64).plain("weight", Type::U64);
    let schema = schema.plain("label_check", Type::U64).counter("total_check", Type::U64);
    balance(schema, "balance_check")
        .plain("degree", Type::U64)
        .counter("arrivals", Type::U64)
        .plain("seal", Type::U64)
}

/// The table of records, and its fields that change.
pub struct RecordTable {
    pub table: Table,
    keys: Keys,
    label: Field<u64>,
    label_check: Field<u64>,
    total: Field<u64>,
    count: Field<u64>,
    arrivals: Field<u64>,
    total_check: Field<u64>,
    balance: Field<u64>,
    balance_check: Field<u64>,
}

impl RecordTable {
    pub fn new(table: Table, keys: Keys) -> farline::Result<Self> {
        Ok(Self {
            keys,
            label: table.field("label")?,
            label_check: table.field("label_check")?,
            total: table.field("total")?,
            count: table.field("count")?,
            arrivals: table.field("arrivals")?,
            total_check: table.field("total_check")?,
            balance: table.field("balance")?,
            balance_check: table.field("balance_check")?,
            table,
        })
    }

    /// The changes must all be [of one form](Change::form), here and below.
    pub fn add_conditions(&self, updates: &mut Updates, changes: &[Change]) {
        let from = column(changes, |it| it.shift().from);
        match changes[0] {
            Change::Move { limit, .. } => {
                updates.require(column(changes, Change::vertex), self.label, Comparison::Equal, from);
                if limit.is_some() {
                    let limits = column(changes, |it| it.limit().unwrap_or_default());
                    updates.require(
                        column(changes, |it| it.shift().to),
                        self.count,
                        Comparison::Less,
                        limits,
                    );
                }
            }
            Change::Transfer { guarded: true, .. } => {
                let amounts = column(changes, |it| it.shift().amount);
                updates.require(from, self.balance, Comparison::GreaterOrEqual, amounts);
            }
            Change::Transfer { guarded: false, .. } | Change::Ticket { .. } => {}
        }
    }

    /// Returns where the fetched values will be, if there are any.
    pub fn add_writes(&self, updates: &mut Updates, changes: &[Change]) -> Option<Receipts<u64>> {
        let (from, to) = (column(changes, |it| it.shift().from), column(changes, |it| it.shift().to));
        let amounts = || changes.iter().map(|it| Wrapping(it.shift().amount));
        // The source loses `factor` times the amount, and `term`. The target gains that, and `bonus`.
        let mut shift = |field, [factor, term, bonus]: [Word; 3]| {
            updates.add(
                from.clone(),
                field,
                Column::from_iter(amounts().map(|it| (-(factor * it + term)).0)),
            );
            updates.add(
                to.clone(),
                field,
                Column::from_iter(amounts().map(|it| (factor * it + term + bonus).0)),
            );
        };
        let [zero, one] = [0, 1].map(Wrapping);
        match changes[0] {
            Change::Move { limit, .. } => {
                shift(self.total, [one, zero, zero]);
                shift(self.count, [zero, one, zero]);
                shift(self.total_check, [TOTAL_FACTOR, COUNT_FACTOR, limit.map_or(zero, |_| ARRIVAL_FACTOR)]);
                if limit.is_some() {
                    updates.add(to.clone(), self.arrivals, 1);
                }
                let vertices = column(changes, Change::vertex);
                let checks = column(changes, |it| label_check(self.keys.of(it.vertex()), it.shift().to).0);
                updates.set(vertices.clone(), self.label, to).set(vertices, self.label_check, checks);
            }
            Change::Transfer { .. } => {
                shift(self.balance, [one, zero, zero]);
                shift(self.balance_check, [TOTAL_FACTOR, zero, zero]);
            }
            Change::Ticket { .. } => {
                return Some(updates.add(to.clone(), self.balance_check, TOTAL_FACTOR.0).fetch_add(
                    to,
                    self.balance,
                    1,
                ));
            }
        }
        None
    }
}

#[inline]
fn column(changes: &[Change], item: impl Fn(Change) -> u64) -> Column<'static, u64> {
    changes.iter().copied().map(item).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_fails_its_check_if_any_bit_is_wrong_or_it_is_anothers() {
        let keys = Keys(7);
        let record = keys.build(5, Contents { label: 3, weight: 9, total: 40, count: 2, balance: 100 });
        assert!(keys.is_whole(5, &record));
        assert!(!keys.is_whole(6, &record));
        for bit in 0..WORDS * 64 {
            let mut wrong = record;
            wrong.0[bit / 64] ^= 1 << (bit % 64);
            assert!(!keys.is_whole(5, &wrong), "bit {bit}");
        }
    }
}
