//! Looks for a serial order that explains all the answers on one page, and keeps to real time.
//!
//! This is the search of Wing and Gong, with two things that a general checker lacks. Reads and refusals change nothing, so
//! each is placed as soon as it fits, and only the few updates branch. And an update of unknown outcome may be left out.

use crate::model::{Sight, State, commit};
use crate::record::{Answer, Intent, Time};
use foldhash::HashSet;
use std::ops::Range;

#[derive(Clone, Debug)]
pub enum Deed {
    Read { sight: Sight, tickets: Option<u64> },
    Update(Intent, Answer),
}

#[derive(Clone, Debug)]
pub struct Operation {
    /// A place among the record's files.
    pub process: usize,
    pub span: Range<Time>,
    /// For an update whose writer stopped: when it had to have appeared, if ever.
    pub due: Time,
    pub deed: Deed,
}

impl Operation {
    pub fn ticket(&self) -> Option<u64> {
        if let Deed::Update(_, Answer::Committed { ticket, .. }) = self.deed { ticket } else { None }
    }

    /// Whether this read has that update, if its marks tell.
    fn has(&self, update: &Operation) -> Option<bool> {
        let (Deed::Read { sight, .. }, Deed::Update(intent, _)) = (&self.deed, &update.deed) else {
            return None;
        };
        sight.has(intent.number, &intent.steps)
    }

    /// Whether it may come in this state, and change nothing.
    fn fits(&self, state: &State) -> bool {
        match &self.deed {
            Deed::Read { sight, .. } => sight.shows(state),
            Deed::Update(intent, Answer::Refused(condition)) => {
                intent.steps.get(*condition).is_some_and(|step| !step.holds(state))
            }
            Deed::Update(..) => false,
        }
    }
}

/// The latest read of a page, which is of all its fields.
pub fn last_sight(page: &[Operation]) -> Option<&Sight> {
    let Deed::Read { sight, .. } = &page.iter().max_by_key(|operation| operation.span.start)?.deed else {
        return None;
    };
    Some(sight)
}

/// With `is_timed`, a stopped writer's updates must also have appeared when they were due.
pub fn is_legal(page: &[Operation], is_timed: bool) -> bool {
    let Some(last) = last_sight(page) else { return page.is_empty() };
    let counts = |operation: &&Operation| match &operation.deed {
        Deed::Update(intent, Answer::Unknown) => last.has(intent.number, &intent.steps) == Some(true),
        Deed::Update(_, answer) => *answer != Answer::Nothing,
        Deed::Read { .. } => true,
    };
    let operations: Vec<_> = page.iter().filter(counts).collect();
    let left = (0..operations.len()).collect();
    let missed_by = operations.iter().map(|update| {
        (0..operations.len()).filter(|&read| operations[read].has(update) == Some(false)).collect()
    });
    Search { missed_by: missed_by.collect(), operations, is_timed, tried: HashSet::default() }
        .goes_on(left, State::default())
}

struct Search<'a> {
    operations: Vec<&'a Operation>,
    /// For each update, the reads whose marks show that they come before it.
    missed_by: Vec<Vec<usize>>,
    is_timed: bool,
    tried: HashSet<(Vec<usize>, State)>,
}

impl Search<'_> {
    /// Nothing that begins later can come next.
    fn first_end(&self, left: &[usize]) -> Time {
        let end = |operation: &Operation| {
            operation.span.end.min(if self.is_timed { operation.due } else { Time::MAX })
        };
        left.iter().map(|&index| end(self.operations[index])).min().unwrap_or(Time::MAX)
    }

    fn goes_on(&mut self, mut left: Vec<usize>, state: State) -> bool {
        let horizon = loop {
            let (count, horizon) = (left.len(), self.first_end(&left));
            left.retain(|&index| {
                self.operations[index].span.start > horizon || !self.operations[index].fits(&state)
            });
            if left.len() == count {
                break horizon;
            }
        };
        if left.is_empty() || !self.tried.insert((left.clone(), state)) {
            return left.is_empty();
        }
        let next_ticket = left.iter().filter_map(|&index| self.operations[index].ticket()).min();
        left.iter().any(|&index| {
            let operation = self.operations[index];
            let Deed::Update(intent, answer) = &operation.deed else { return false };
            let is_next = operation.span.start <= horizon
                && !self.missed_by[index].iter().any(|read| left.contains(read))
                && operation.ticket().or(next_ticket) == next_ticket;
            let Some((after, values)) = commit(&intent.steps, state).filter(|_| is_next) else {
                return false;
            };
            (matches!(answer, Answer::Committed { fetched, .. } if *fetched == values)
                || *answer == Answer::Unknown)
                && self.goes_on(left.iter().copied().filter(|&other| other != index).collect(), after)
        })
    }
}
