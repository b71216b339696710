//! What has become of a writer's updates.

use crate::model::bounded::{FETCHES_MAX, Ruling, UNTAKEN_RULING_BYTES_MAX};
use crate::model::ids::{BatchNumber, CutNumber, RequestId};
use crate::model::update::Outcome;
use farline_verbs::rules::Rule;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// A fetched value travels in so many answers, of so many bits each.
pub const PIECES: usize = 3;
const PIECE_BITS: usize = 22;
const FIRST_PIECE_CODE: u32 = 1 << PIECE_BITS;
const _: () = assert!(PIECES * FETCHES_MAX < 1 << (32 - PIECE_BITS));

/// What the combiner says about an update. Before it says that one has committed, it gives the values that it fetched.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer(pub u32);

impl From<Outcome> for Answer {
    #[inline]
    fn from(outcome: Outcome) -> Answer {
        match outcome {
            Outcome::Committed => Answer(0),
            Outcome::Refused { condition } => Answer(condition as u32 + 1),
        }
    }
}

impl Answer {
    /// How the update ended, unless this is a piece of a value.
    #[inline]
    pub fn outcome(self) -> Option<Outcome> {
        let refusal = self.0.checked_sub(1).map(|it| Outcome::Refused { condition: it as usize });
        (self.0 < FIRST_PIECE_CODE).then(|| refusal.unwrap_or(Outcome::Committed))
    }

    /// The answers that give an update's values. Each has its number, since a session outcome may repeat any of them.
    pub(crate) fn pieces_of(values: &[u64]) -> impl Iterator<Item = Answer> {
        (0..PIECES * values.len()).map(|number| {
            let bits = (values[number / PIECES] >> (number % PIECES * PIECE_BITS)) as u32 % FIRST_PIECE_CODE;
            Answer((number as u32 + 1) << PIECE_BITS | bits)
        })
    }

    /// The reverse.
    pub(crate) fn values_of(pieces: &[Answer]) -> [u64; FETCHES_MAX] {
        let mut values = [0; FETCHES_MAX];
        for piece in pieces {
            let number = (piece.0 >> PIECE_BITS) as usize - 1;
            values[number / PIECES % FETCHES_MAX] |=
                u64::from(piece.0 % FIRST_PIECE_CODE) << (number % PIECES * PIECE_BITS);
        }
        values
    }
}

/// One answer of the combiner's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestOutcome {
    /// The writer's number for the update.
    pub request_id: RequestId,
    /// What it says.
    pub answer: Answer,
}

/// What has become of one incarnation's updates.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionOutcome {
    /// Its last batch that is in a cut.
    pub last_batch: BatchNumber,
    /// How many outcomes it is known to have fetched.
    pub outcomes_taken: u64,
    /// The outcomes after those.
    pub outcomes: VecDeque<RequestOutcome>,
    /// B6: the rulings on its batches that it may have yet to report, oldest first.
    pub rulings: Vec<Ruling>,
    /// P15: none of that has changed a record after this cut. It is set only as the writer is told.
    pub last_change: CutNumber,
}

impl SessionOutcome {
    /// The most that its rulings take, up to that on `batch`.
    pub(crate) fn ruling_bytes(&self, batch: BatchNumber) -> usize {
        self.rulings.iter().filter(|it| it.batch <= batch).map(Ruling::bytes_max).sum()
    }

    /// Keeps a ruling, in place of those that the writer has shown to have taken.
    pub(crate) fn keep(&mut self, ruling: &Ruling) {
        let oldest = ruling.batch.0.saturating_sub(ruling.unreported.into());
        self.rulings.retain(|kept| kept.batch.0 >= oldest);
        self.rulings.extend(Rule::B6.holds().then(|| ruling.clone()));
        // Only a broken writer leaves more untaken.
        while self.ruling_bytes(BatchNumber(u64::MAX)) > UNTAKEN_RULING_BYTES_MAX {
            self.rulings.remove(0);
        }
    }
}
