//! Holds the sequence of a book's states against what clients were told, and when.
//!
//! On one machine, time is exact, and an acknowledgement passed between workers carries it to another
//! machine without any clock. Only where neither applies are two clocks compared, with room for skew.

use std::collections::HashMap;

use super::replay::Sequence;
use super::{Book, Report, Violation};
use crate::plan::{GATES, Plan};
use crate::recording::{Answer, Clock, Role};

/// The highest of some values, as a function of time.
struct Highest {
    skew_ns: i64,
    /// By each clock, and under `None` by all: when a new height was reached.
    steps: HashMap<Option<Clock>, Vec<(i64, usize)>>,
}

impl Highest {
    fn new(mut values: Vec<(i64, Clock, usize)>, skew_ns: i64) -> Highest {
        values.sort_unstable_by_key(|&(time, ..)| time);
        let mut steps: HashMap<_, Vec<(i64, usize)>> = HashMap::new();
        for (time, clock, value) in values {
            for key in [None, Some(clock)] {
                let steps = steps.entry(key).or_default();
                if steps.last().is_none_or(|&(_, highest)| value > highest) {
                    steps.push((time, value));
                }
            }
        }
        Highest { skew_ns, steps }
    }

    /// The highest that was surely reached before `time`.
    fn before(&self, clock: Clock, time: i64) -> usize {
        let look = |key, time| {
            let steps = self.steps.get(&key)?;
            steps[..steps.partition_point(|&(at, _)| at < time)].last().map(|&(_, value)| value)
        };
        look(Some(clock), time).max(look(None, time - self.skew_ns)).unwrap_or(0)
    }
}

pub fn check(
    book: &Book,
    sequence: &Sequence,
    complete: &HashMap<u16, bool>,
    skew_ns: i64,
    report: &mut Report,
) {
    // When each state had been `seen` by a read, and when it was `known` by a read or an acknowledgement.
    let seen: Vec<_> =
        sequence.reads.iter().map(|&(heading, read, state)| (read.span.to, heading.clock, state)).collect();
    let mut known = seen.clone();
    let committed = book.attempts.iter().filter(|(_, _, attempt)| attempt.answer == Answer::Committed);
    let acknowledged =
        committed.clone().map(|&(lane, clock, attempt)| (lane, attempt.number, clock, attempt.span.to));
    let heard = book.heard.iter().map(|&(clock, news, at)| (news.lane, news.number, clock, at));
    for (lane, number, clock, at) in acknowledged.chain(heard) {
        match sequence.first_state_with(lane, number) {
            Some(state) => known.push((at, clock, state)),
            None => report
                .violate(Violation::Lost, format!("update {number} of lane {lane}, acknowledged by {at}")),
        }
    }
    let (seen, known) = (Highest::new(seen, skew_ns), Highest::new(known, skew_ns));

    for &(lane, clock, attempt) in committed {
        let Some(state) = sequence.first_state_with(lane, attempt.number) else { continue };
        if state <= seen.before(clock, attempt.span.from) || state < known.before(clock, attempt.span.from) {
            report.violate(Violation::Early, format!("lane {lane}, {attempt:?}, is in state {state}"));
        }
    }
    let refused = check_refusals(book, sequence, skew_ns, report);
    let mut snapshots = HashMap::new();
    for &(heading, read, state) in &sequence.reads {
        let (clock, role) = (heading.clock, heading.role);
        let least = known.before(clock, read.span.from);
        if state < least {
            report.violate(Violation::Stale, format!("{role:?} read state {state}, not {least}: {read:?}"));
        } else if state < refused.before(clock, read.span.from) {
            report.violate(Violation::WronglyRefused, format!("{role:?} still saw it hold: {read:?}"));
        }
        if let (Role::Worker { lane, .. }, Some(snapshot)) = (role, read.snapshot)
            && *snapshots.entry((lane, snapshot)).or_insert(state) != state
        {
            report.violate(Violation::SnapshotMoved, format!("{role:?} read {read:?}"));
        }
    }
    check_for_phantoms(book, sequence, complete, report);
}

/// A refusal needs enough updates of its gate to have been sent by then. It also tells of a state.
fn check_refusals(book: &Book, sequence: &Sequence, skew_ns: i64, report: &mut Report) -> Highest {
    let mut sent_at = HashMap::new();
    for &(lane, _, attempt) in
        book.attempts.iter().filter(|(_, _, attempt)| attempt.answer == Answer::Committed)
    {
        sent_at.insert((lane, attempt.number), attempt.span.from);
    }
    let mut raised: [Vec<i64>; GATES] = Default::default();
    for lane in 0..book.shape.lanes() as u16 {
        // Where the recording is lost, an update was at least sent after the one before it.
        let mut sent = 0;
        for number in 1..=sequence.final_count(lane) {
            sent = sent_at.get(&(lane, number)).copied().unwrap_or(sent);
            if let Some(&gate) = Plan::new(&book.shape, book.number, lane, number).gates.first() {
                raised[gate].push(sent);
            }
        }
    }
    raised.iter_mut().for_each(|times| times.sort_unstable());
    let mut implied = Vec::new();
    for &(lane, clock, attempt) in &book.attempts {
        let Answer::Refused(condition) = attempt.answer else { continue };
        let gates = Plan::new(&book.shape, book.number, lane, attempt.number).gates;
        let tested = gates.into_iter().zip(attempt.bounds).nth(condition.into());
        let could_fail = |&(gate, bound): &(usize, u32)| {
            raised[gate].get(bound as usize).is_some_and(|&sent| sent <= attempt.span.to + skew_ns)
        };
        if let Some((gate, bound)) = tested.filter(could_fail) {
            implied.push((
                attempt.span.to,
                clock,
                sequence.gates.partition_point(|gates| gates[gate] <= bound.into()),
            ));
        } else {
            report.violate(Violation::WronglyRefused, format!("lane {lane}, {attempt:?}"));
        }
    }
    Highest::new(implied, skew_ns)
}

/// A complete recording has every update of its lane.
fn check_for_phantoms(book: &Book, sequence: &Sequence, complete: &HashMap<u16, bool>, report: &mut Report) {
    let mut possible = vec![0; book.shape.lanes()];
    for &(lane, _, attempt) in &book.attempts {
        // One that was left in doubt and did not happen must not stand in for an earlier one that was denied.
        let may_have_happened =
            attempt.answer == Answer::InDoubt && attempt.number <= sequence.final_count(lane);
        possible[usize::from(lane)] += u32::from(attempt.answer == Answer::Committed || may_have_happened);
    }
    for (lane, possible) in (0..).zip(possible) {
        let more = sequence.final_count(lane).saturating_sub(possible);
        if more > 0 && complete.get(&lane) == Some(&true) {
            report.violate(
                Violation::Phantom,
                format!("lane {lane} has {more} more than its {possible} updates"),
            );
        } else {
            report.count("updates_that_outlived_their_worker", more as usize);
        }
    }
}
