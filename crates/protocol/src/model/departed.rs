//! The accounts of evicted writers, kept until each has come back to learn its own.
//!
//! Some never come back, so there is a budget. It has room for the fullest account of every seat at once.
//! Every node keeps all this, and a newcomer is sent it in one message, so a verdict takes about a byte.

use crate::model::account::{Account, Verdict};
use crate::model::ids::{BatchNumber, Incarnation, Ticket};
use crate::model::limits::{FORWARDED_MAX, FORWARDED_STEPS_MAX, SEATS};
use crate::model::update::Outcome;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;

const BUDGET_BYTES: usize = 26 << 20;
/// What an account costs besides its verdicts.
const ACCOUNT_BYTES: usize = 128;
/// A verdict's first byte has room for its outcome, if that is numbered below this.
const SHORT_OUTCOMES: u64 = 7;

// Only an update with at least seven steps can have a long outcome, which takes a second byte.
const FULLEST_BYTES: usize = ACCOUNT_BYTES + FORWARDED_MAX + FORWARDED_STEPS_MAX / SHORT_OUTCOMES as usize;
const _: () = assert!(SEATS * FULLEST_BYTES + 40_000 * ACCOUNT_BYTES <= BUDGET_BYTES);
const _: () = assert!(BUDGET_BYTES < 8 * farline_verbs::BODY_WORDS_MAX);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Packed {
    writer: Incarnation,
    last_batch: BatchNumber,
    /// See [`pack`].
    verdicts: Arc<[u8]>,
}

impl Packed {
    fn bytes(&self) -> usize {
        ACCOUNT_BYTES + self.verdicts.len()
    }
}

/// What has become of the updates of evicted writers.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Vec<Packed>", into = "Vec<Packed>")]
pub struct Departed {
    /// In the order in which they left, which is also the order in which they are forgotten.
    accounts: BTreeMap<u64, Packed>,
    positions: BTreeMap<Incarnation, u64>,
    bytes: usize,
}

impl Departed {
    /// A writer's account, unless that has been forgotten.
    pub fn account(&self, writer: Incarnation) -> Option<Account> {
        let Packed { last_batch, verdicts, .. } = &self.accounts[self.positions.get(&writer)?];
        Some(Account { last_batch: *last_batch, verdicts_taken: 0, verdicts: unpack(verdicts).into() })
    }

    pub(crate) fn insert(&mut self, writer: Incarnation, account: Account) {
        self.push(Packed { writer, last_batch: account.last_batch, verdicts: pack(account.verdicts.into()) });
    }

    /// Adds verdicts that were on their way to a cut when the writer was evicted.
    pub(crate) fn extend(&mut self, writer: Incarnation, verdicts: &[Verdict]) {
        if let Some(mut account) = self.account(writer) {
            account.verdicts.extend(verdicts);
            self.insert(writer, account);
        }
    }

    pub(crate) fn forget(&mut self, writer: Incarnation) {
        if let Some(packed) = self.positions.remove(&writer).and_then(|at| self.accounts.remove(&at)) {
            self.bytes -= packed.bytes();
        }
    }

    fn push(&mut self, packed: Packed) {
        self.forget(packed.writer);
        let position = self.accounts.last_key_value().map_or(0, |(last, _)| last + 1);
        self.bytes += packed.bytes();
        self.positions.insert(packed.writer, position);
        self.accounts.insert(position, packed);
        while self.bytes > BUDGET_BYTES
            && let Some(oldest) = self.accounts.values().next()
        {
            self.forget(oldest.writer);
        }
    }
}

impl PartialEq for Departed {
    fn eq(&self, other: &Departed) -> bool {
        self.accounts.values().eq(other.accounts.values())
    }
}

impl Eq for Departed {}

impl From<Vec<Packed>> for Departed {
    fn from(accounts: Vec<Packed>) -> Departed {
        let mut departed = Departed::default();
        accounts.into_iter().for_each(|packed| departed.push(packed));
        departed
    }
}

impl From<Departed> for Vec<Packed> {
    fn from(departed: Departed) -> Vec<Packed> {
        departed.accounts.into_values().collect()
    }
}

/// Variable-length numbers, by rising ticket. Each has the distance from the ticket before, and in its low
/// three bits the outcome. If that does not fit, the next number has it.
fn pack(mut verdicts: Vec<Verdict>) -> Arc<[u8]> {
    verdicts.sort_by_key(|verdict| verdict.ticket);
    let (mut numbers, mut last) = (Vec::with_capacity(verdicts.len()), 0);
    for Verdict { ticket, outcome } in verdicts {
        let outcome = match outcome {
            Outcome::Committed => 0,
            Outcome::Refused { condition } => (condition as u64).saturating_add(1),
        };
        numbers.push(u64::from(ticket.0 - last) << 3 | outcome.min(SHORT_OUTCOMES));
        numbers.extend((outcome >= SHORT_OUTCOMES).then_some(outcome));
        last = ticket.0;
    }
    postcard::to_stdvec(&numbers).expect("numbers are plain data").into()
}

fn unpack(bytes: &[u8]) -> Vec<Verdict> {
    let mut numbers = postcard::from_bytes::<Vec<u64>>(bytes).unwrap_or_default().into_iter();
    let (mut verdicts, mut ticket) = (Vec::new(), 0u32);
    while let Some(number) = numbers.next() {
        ticket = ticket.wrapping_add((number >> 3) as u32);
        let outcome = if number & 7 < SHORT_OUTCOMES { Some(number & 7) } else { numbers.next() };
        verdicts.extend(outcome.map(|outcome| Verdict {
            ticket: Ticket(ticket),
            outcome: match outcome.checked_sub(1) {
                None => Outcome::Committed,
                Some(condition) => Outcome::Refused { condition: condition as usize },
            },
        }));
    }
    verdicts
}
