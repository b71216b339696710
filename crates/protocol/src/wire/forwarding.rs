//! Whole updates on their way from a writer to the combiner, and the outcomes that come back.
//!
//! ```text
//! update   request id (32 bits), steps (32)
//! step     offset (48), record bytes (16);  table (32), shard (12), span (15), action (5);  operand
//! outcome  request id (32), 0 if committed or else one more than the condition that failed (32)
//! ```

use crate::model::ids::{RequestId, ShardId, TableId};
use crate::model::session_outcome::RequestOutcome;
use crate::model::table::Place;
use crate::model::update::{Action, Change, Collation, Comparison, Outcome, Span, Step};

pub(crate) const STEP_WORDS: usize = 3;

const COLLATIONS: [Collation; 4] =
    [Collation::Unsigned, Collation::Signed, Collation::Float, Collation::Bytes];

fn action_code(action: Action) -> u64 {
    match action {
        Action::Test(comparison, collation) => 4 * comparison as u64 + collation as u64,
        Action::Plain(change) => 24 + change as u64,
        Action::Counter(change) => 27 + change as u64,
        Action::TestPrefix => 30,
    }
}

/// By code. Looking one up takes no branch.
const ACTIONS: [Action; 32] = {
    let (mut actions, mut code) = ([Action::TestPrefix; 32], 0);
    while code < 30 {
        actions[code] = match code {
            0..24 => Action::Test(Comparison::ALL[code / 4], COLLATIONS[code % 4]),
            24..27 => Action::Plain(Change::ALL[code - 24]),
            _ => Action::Counter(Change::ALL[code - 27]),
        };
        code += 1;
    }
    actions
};

/// Adds an update to a list of forwarded updates.
pub(crate) fn push(
    forwarding: &mut Vec<u64>,
    request_id: RequestId,
    steps: impl ExactSizeIterator<Item = Step>,
) {
    forwarding.push(u64::from(request_id.0) << 32 | steps.len() as u64);
    for Step { place, operand, span, action } in steps {
        let rest = u64::from(place.shard.0) << 20 | u64::from(span.0) << 5 | action_code(action);
        forwarding.extend([
            place.offset << 16 | u64::from(place.record_bytes),
            u64::from(place.table.0) << 32 | rest,
            operand,
        ]);
    }
}

/// Reads the first update in a list of forwarded updates into `steps`, unless it is cut short, and returns
/// its request id and how many words it took. Its places have not been checked.
#[inline]
pub(crate) fn first_update(forwarding: &[u64], steps: &mut Vec<Step>) -> Option<(RequestId, usize)> {
    let (&heading, rest) = forwarding.split_first()?;
    let words = rest.get(..heading as u32 as usize * STEP_WORDS)?;
    steps.clear();
    steps.extend(words.as_chunks().0.iter().map(|&[first, second, operand]| Step {
        place: Place {
            offset: first >> 16,
            table: TableId((second >> 32) as u32),
            shard: ShardId((second >> 20) as u16 & 0xFFF),
            record_bytes: first as u16,
        },
        operand,
        span: Span((second >> 5) as u16 & 0x7FFF),
        action: ACTIONS[second as usize & 31],
    }));
    Some((RequestId((heading >> 32) as u32), 1 + words.len()))
}

impl RequestOutcome {
    pub(crate) fn to_word(self) -> u64 {
        u64::from(self.request_id.0) << 32
            | match self.outcome {
                Outcome::Committed => 0,
                Outcome::Refused { condition } => condition as u64 + 1,
            }
    }

    pub(crate) fn from_word(word: u64) -> RequestOutcome {
        let outcome = (word as u32 as usize)
            .checked_sub(1)
            .map_or(Outcome::Committed, |condition| Outcome::Refused { condition });
        RequestOutcome { request_id: RequestId((word >> 32) as u32), outcome }
    }
}
