//! The check that `tickets` is given no value twice, and that none is skipped.
//!
//! Each value adds the step between its hash and the next value's to a sum. Those steps cancel out only if the values are
//! exactly the ones that the counter has passed, each once.

use std::num::Wrapping;
use std::ops::Range;

use crate::dataset::FIRST_BALANCE;
use crate::record::Word;
use crate::scramble::mix;
use crate::tally::{Count, Tally, Violation};

/// The record whose balance is the counter.
pub const COUNTER: u64 = 0;

fn steps(values: Range<u64>) -> Word {
    Wrapping(mix(values.end)) - Wrapping(mix(values.start))
}

/// Takes a value that was fetched.
#[inline]
pub fn take(tally: &mut Tally, value: u64) {
    tally[Count::TicketsTaken] += 1;
    tally.ticket_steps += steps(value..value.wrapping_add(1));
}

/// Takes what the counter was left with.
pub fn inspect(tally: &mut Tally, last: u64) {
    tally[Count::TicketsIssued] += last.wrapping_sub(FIRST_BALANCE);
    tally.ticket_steps -= steps(FIRST_BALANCE..last);
}

/// How many values the sum speaks for. It says nothing if some went with a worker, or with an unknown outcome.
pub fn checked(tally: &Tally) -> u64 {
    if tally[Count::TicketsTaken] < tally[Count::TicketsIssued] { 0 } else { tally[Count::TicketsTaken] }
}

pub fn close(tally: &mut Tally) {
    if checked(tally) > 0 && tally.ticket_steps.0 != 0 {
        tally.find(Violation::WrongTicket, "a fetched value was given twice, or skipped".to_owned());
    }
}
