//! Whole updates on their way from a writer to the combiner, and the outcomes that come back.
//!
//! ```text
//! update   request id (32 bits), errand (2), steps (30)
//! step     line (40), action (8), record bytes (16);  table (32), shard (16), span (16);  operand
//! outcome  request id (32), answer (32)
//! ```

use crate::model::ids::{RequestId, ShardId, TableId};
use crate::model::session_outcome::{Answer, RequestOutcome};
use crate::model::table::Place;
use crate::model::update::{Action, Change, Collation, Comparison, STEPS_MAX, Span, Step};
use farline_verbs::LINE_BYTES;

pub(crate) const STEP_WORDS: usize = 3;
const STEP_COUNT_BITS: u32 = 30;

/// What a writer wants of the combiner. A *turn* is a time in which no other writer changes some records.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Errand {
    /// To run the steps.
    Update,
    /// To run them, which ends the writer's turn.
    UpdateInTurn,
    /// To answer when the writer's turn at the steps' records has come. They are not run.
    AwaitTurn,
    /// To end the writer's turn, or its wait for one.
    LeaveTurn,
}

impl Errand {
    const ALL: [Errand; 4] = [Self::Update, Self::UpdateInTurn, Self::AwaitTurn, Self::LeaveTurn];

    /// Whether it may change a record.
    pub fn is_update(self) -> bool {
        matches!(self, Errand::Update | Errand::UpdateInTurn)
    }
}

/// The answer to an errand that is no update. No update has so many conditions.
pub(crate) const NOTED: Answer = Answer(STEPS_MAX as u32 + 1);

const COLLATIONS: [Collation; 4] =
    [Collation::Unsigned, Collation::Signed, Collation::Float, Collation::Bytes];

/// Each kind of action has so many codes.
const CODES_PER_KIND: usize = 32;

fn action_code(action: Action) -> u64 {
    let (kind, variety) = match action {
        Action::Test(comparison, collation) => (0, 4 * comparison as usize + collation as usize),
        Action::Bound(comparison, collation) => (1, 4 * comparison as usize + collation as usize),
        Action::Plain(change) => (2, change as usize),
        Action::Counter(change) => (3, change as usize),
        Action::Bounded(change) => (4, change as usize),
        Action::Fetch(change) => (5, change as usize),
        Action::TestPrefix => (6, 0),
    };
    (kind * CODES_PER_KIND + variety) as u64
}

/// By code. Looking one up takes no branch.
const ACTIONS: [Action; 256] = {
    let (mut actions, mut code) = ([Action::TestPrefix; 256], 0);
    while code < 6 * CODES_PER_KIND {
        let variety = code % CODES_PER_KIND;
        let (comparison, collation) =
            (Comparison::ALL[variety / 4 % Comparison::ALL.len()], COLLATIONS[variety % 4]);
        let change = Change::ALL[variety % Change::ALL.len()];
        actions[code] = match code / CODES_PER_KIND {
            0 => Action::Test(comparison, collation),
            1 => Action::Bound(comparison, collation),
            2 => Action::Plain(change),
            3 => Action::Counter(change),
            4 => Action::Bounded(change),
            _ => Action::Fetch(change),
        };
        code += 1;
    }
    actions
};

/// Adds an update to a list of forwarded updates.
pub(crate) fn push(
    forwarding: &mut Vec<u64>,
    request_id: RequestId,
    errand: Errand,
    steps: impl ExactSizeIterator<Item = Step>,
) {
    forwarding.push(u64::from(request_id.0) << 32 | (errand as u64) << STEP_COUNT_BITS | steps.len() as u64);
    for Step { place, operand, span, action } in steps {
        let rest = u64::from(place.shard.0) << 16 | u64::from(span.0);
        forwarding.extend([
            (place.offset / LINE_BYTES) << 24 | action_code(action) << 16 | u64::from(place.record_bytes),
            u64::from(place.table.0) << 32 | rest,
            operand,
        ]);
    }
}

/// The request id and the errand of the first update in a list of forwarded updates, and the words of its steps, unless it is
/// cut short. It takes one word more than those.
#[inline]
pub(crate) fn first_update(forwarding: &[u64]) -> Option<(RequestId, Errand, &[u64])> {
    let (&heading, rest) = forwarding.split_first()?;
    let words = rest.get(..heading as usize % (1 << STEP_COUNT_BITS) * STEP_WORDS)?;
    let errand = Errand::ALL[(heading as u32 >> STEP_COUNT_BITS) as usize];
    Some((RequestId((heading >> 32) as u32), errand, words))
}

/// The steps in those words. Their places have not been checked.
#[inline]
pub(crate) fn steps(words: &[u64]) -> impl ExactSizeIterator<Item = Step> {
    words.as_chunks().0.iter().map(|&[first, second, operand]| Step {
        place: Place {
            offset: (first >> 24) * LINE_BYTES,
            table: TableId((second >> 32) as u32),
            shard: ShardId((second >> 16) as u16),
            record_bytes: first as u16,
        },
        operand,
        span: Span(second as u16 & 0x7FFF),
        action: ACTIONS[usize::from((first >> 16) as u8)],
    })
}

/// The request ids in a list of forwarded updates that this process has made.
pub(crate) fn request_ids(mut forwarding: &[u64]) -> impl Iterator<Item = RequestId> {
    std::iter::from_fn(move || {
        let heading = *forwarding.first()?;
        forwarding = &forwarding[1 + heading as usize % (1 << STEP_COUNT_BITS) * STEP_WORDS..];
        Some(RequestId((heading >> 32) as u32))
    })
}

impl RequestOutcome {
    pub(crate) fn to_word(self) -> u64 {
        u64::from(self.request_id.0) << 32 | u64::from(self.answer.0)
    }

    pub(crate) fn from_word(word: u64) -> RequestOutcome {
        RequestOutcome { request_id: RequestId((word >> 32) as u32), answer: Answer(word as u32) }
    }
}
