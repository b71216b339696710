//! The session outcomes of evicted writers, kept until each has come back to learn its own.
//!
//! Some never come back, so there is a budget. It has room for the fullest session outcome of every writer id at once.
//! Every node keeps all this, and a newcomer is sent it in one message, so an outcome takes about a byte.

use crate::model::bounded::Ruling;
use crate::model::ids::{BatchNumber, Incarnation, RequestId, WriterId};
use crate::model::limits::{FORWARDED_STEPS_MAX, WRITERS_MAX, forwarded_max};
use crate::model::session_outcome::{Answer, RequestOutcome, SessionOutcome};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;

pub(crate) const BUDGET_BYTES: usize = 26 << 20;
/// What a session outcome costs besides its outcomes.
const SESSION_BYTES: usize = 128;
/// An outcome numbered below this fits in the first byte of its entry.
const SHORT_OUTCOMES: u64 = 7;

/// Only an update with at least seven steps can have a long outcome, which takes a second byte.
const LONG_OUTCOMES_MAX: usize = FORWARDED_STEPS_MAX / SHORT_OUTCOMES as usize;
const _: () = {
    let (mut bytes, mut id) = (40_000 * SESSION_BYTES, 0);
    while id < WRITERS_MAX {
        let outcomes = forwarded_max(WriterId(id as u16));
        bytes += SESSION_BYTES
            + outcomes
            + if outcomes < LONG_OUTCOMES_MAX { outcomes } else { LONG_OUTCOMES_MAX };
        id += 1;
    }
    assert!(bytes <= BUDGET_BYTES);
};
const _: () = assert!(BUDGET_BYTES < 8 * farline_verbs::BODY_WORDS_MAX);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Packed {
    writer: Incarnation,
    last_batch: BatchNumber,
    /// See [`pack`].
    outcomes: Arc<[u8]>,
    rulings: Vec<Ruling>,
}

impl Packed {
    fn bytes(&self) -> usize {
        SESSION_BYTES + self.outcomes.len() + self.rulings.iter().map(Ruling::bytes_max).sum::<usize>()
    }
}

/// What has become of the updates of evicted writers.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Vec<Packed>", into = "Vec<Packed>")]
pub struct Departed {
    /// In the order in which they left, which is also the order in which they are forgotten.
    session_outcomes: BTreeMap<u64, Packed>,
    positions: BTreeMap<Incarnation, u64>,
    bytes: usize,
}

impl Departed {
    /// A writer's session outcome, unless that has been forgotten.
    pub fn session_outcome(&self, writer: Incarnation) -> Option<SessionOutcome> {
        let Packed { last_batch, outcomes, rulings, .. } =
            &self.session_outcomes[self.positions.get(&writer)?];
        Some(SessionOutcome {
            last_batch: *last_batch,
            outcomes_taken: 0,
            outcomes: unpack(outcomes).into(),
            rulings: rulings.clone(),
            ..SessionOutcome::default()
        })
    }

    /// Only the last batch of that.
    pub(crate) fn last_batch(&self, writer: Incarnation) -> Option<BatchNumber> {
        Some(self.session_outcomes[self.positions.get(&writer)?].last_batch)
    }

    pub(crate) fn insert(&mut self, writer: Incarnation, session_outcome: SessionOutcome) {
        self.push(Packed {
            writer,
            last_batch: session_outcome.last_batch,
            outcomes: pack(session_outcome.outcomes.into()),
            rulings: session_outcome.rulings,
        });
    }

    /// Adds outcomes that were on their way to a cut when the writer was evicted.
    pub(crate) fn extend(&mut self, writer: Incarnation, outcomes: &[RequestOutcome]) {
        if let Some(mut session_outcome) = self.session_outcome(writer) {
            session_outcome.outcomes.extend(outcomes);
            self.insert(writer, session_outcome);
        }
    }

    pub(crate) fn forget(&mut self, writer: Incarnation) {
        if let Some(packed) = self.positions.remove(&writer).and_then(|at| self.session_outcomes.remove(&at))
        {
            self.bytes -= packed.bytes();
        }
    }

    fn push(&mut self, packed: Packed) {
        self.forget(packed.writer);
        let position = self.session_outcomes.last_key_value().map_or(0, |(last, _)| last + 1);
        self.bytes += packed.bytes();
        self.positions.insert(packed.writer, position);
        self.session_outcomes.insert(position, packed);
        while self.bytes > BUDGET_BYTES
            && let Some(oldest) = self.session_outcomes.values().next()
        {
            self.forget(oldest.writer);
        }
        assert_eq!(
            self.positions.len(),
            self.session_outcomes.len(),
            "each evicted writer has one session outcome"
        );
    }
}

impl PartialEq for Departed {
    fn eq(&self, other: &Departed) -> bool {
        self.session_outcomes.values().eq(other.session_outcomes.values())
    }
}

impl Eq for Departed {}

impl From<Vec<Packed>> for Departed {
    fn from(session_outcomes: Vec<Packed>) -> Departed {
        let mut departed = Departed::default();
        session_outcomes.into_iter().for_each(|packed| departed.push(packed));
        departed
    }
}

impl From<Departed> for Vec<Packed> {
    fn from(departed: Departed) -> Vec<Packed> {
        departed.session_outcomes.into_values().collect()
    }
}

/// Variable-length numbers, by rising request id. Each has the distance from the request id before, and in its low
/// three bits the outcome. If that does not fit, the next number has it.
fn pack(mut outcomes: Vec<RequestOutcome>) -> Arc<[u8]> {
    outcomes.sort_by_key(|request_outcome| request_outcome.request_id);
    let (mut numbers, mut last) = (Vec::with_capacity(outcomes.len()), 0);
    for RequestOutcome { request_id, answer } in outcomes {
        let outcome = u64::from(answer.0);
        numbers.push(u64::from(request_id.0 - last) << 3 | outcome.min(SHORT_OUTCOMES));
        numbers.extend((outcome >= SHORT_OUTCOMES).then_some(outcome));
        last = request_id.0;
    }
    postcard::to_stdvec(&numbers).expect("numbers are plain data").into()
}

fn unpack(bytes: &[u8]) -> Vec<RequestOutcome> {
    let mut numbers = postcard::from_bytes::<Vec<u64>>(bytes).unwrap_or_default().into_iter();
    let (mut outcomes, mut request_id) = (Vec::new(), 0u32);
    while let Some(number) = numbers.next() {
        request_id = request_id.wrapping_add((number >> 3) as u32);
        let outcome = if number & 7 < SHORT_OUTCOMES { Some(number & 7) } else { numbers.next() };
        outcomes.extend(outcome.map(|outcome| RequestOutcome {
            request_id: RequestId(request_id),
            answer: Answer(outcome as u32),
        }));
    }
    outcomes
}
