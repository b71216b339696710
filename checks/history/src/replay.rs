//! Replays assertions one at a time on plain memory, so a history passes only if an order was really found.
//!
//! There is no search. Cells only grow, so an update can go next exactly when every sighting of its
//! cells that is still to come includes it, and then going next never hurts another assertion. When no
//! assertion can go next, following what each waits for leads round the cycle that is the violation.

use super::assertions::Assertion;
use super::{Cell, Condition};
use std::collections::BTreeMap;

/// The most assertions that an explanation names.
const EXPLAINED_MAX: usize = 12;

/// Why an assertion cannot go next.
#[derive(Clone, Copy, Debug)]
enum Obstacle {
    /// It saw another value than the cell has.
    Differs(Cell, u64),
    /// A condition is not yet as it says.
    Condition(Condition, bool),
    /// The cell has yet to be seen with this value, which lacks the assertion's bit.
    Unseen(Cell, u64),
}

/// A cell, as far as the replay has come.
#[derive(Clone, Default)]
struct Content {
    value: u64,
    /// How many assertions have yet to see each value. The least is the next.
    awaited: BTreeMap<u64, u32>,
}

struct Replay<'a> {
    assertions: &'a [Assertion],
    placed: Vec<bool>,
    cells: Vec<Content>,
}

/// `assertions` are in the order in which they started.
pub fn find_order(assertions: &[Assertion]) -> Result<(), String> {
    let mut replay = Replay::new(assertions);
    let mut by_end: Vec<usize> = (0..assertions.len()).collect();
    by_end.sort_by_key(|&index| assertions[index].ended);
    let (mut concurrent, mut admitted) = (Vec::new(), 0);
    for due in by_end {
        while assertions.get(admitted).is_some_and(|assertion| assertion.started < assertions[due].ended) {
            concurrent.push(admitted);
            admitted += 1;
        }
        // The others are tried only when the one that is due needs them.
        while !replay.placed[due] && replay.place(due).is_err() {
            let before = concurrent.len();
            concurrent.retain(|&index| !replay.placed[index] && replay.place(index).is_err());
            if concurrent.len() == before {
                return Err(replay.explain(due));
            }
        }
    }
    Ok(())
}

impl Replay<'_> {
    fn new(assertions: &[Assertion]) -> Replay<'_> {
        let cells = assertions.iter().flat_map(|assertion| {
            let tested = assertion.lasting.iter().map(|(condition, _)| condition.cell());
            assertion.sightings.iter().chain(&assertion.additions).map(|&(cell, _)| cell).chain(tested)
        });
        let cells = vec![Content::default(); cells.max().map_or(0, |Cell(last)| last as usize + 1)];
        let mut replay = Replay { assertions, placed: vec![false; assertions.len()], cells };
        assertions.iter().for_each(|assertion| replay.await_sightings(assertion));
        replay
    }

    fn content(&mut self, Cell(cell): Cell) -> &mut Content {
        &mut self.cells[cell as usize]
    }

    fn await_sightings(&mut self, assertion: &Assertion) {
        for &(cell, value) in &assertion.sightings {
            *self.content(cell).awaited.entry(value).or_default() += 1;
        }
    }

    /// Puts an assertion next in the order, if it can go there.
    fn place(&mut self, index: usize) -> Result<(), Obstacle> {
        let assertion = &self.assertions[index];
        for &(cell, value) in &assertion.sightings {
            if self.content(cell).value != value {
                return Err(Obstacle::Differs(cell, value));
            }
        }
        for &(condition, holds) in &assertion.lasting {
            if condition.accepts(self.content(condition.cell()).value) != holds {
                return Err(Obstacle::Condition(condition, holds));
            }
        }
        // Its own sightings come before its additions, so they are no obstacle to those.
        for &(cell, value) in &assertion.sightings {
            let awaited = &mut self.content(cell).awaited;
            match awaited.get_mut(&value) {
                Some(count @ 2..) => *count -= 1,
                _ => drop(awaited.remove(&value)),
            }
        }
        for &(cell, bit) in &assertion.additions {
            if let Some(&next) = self.content(cell).awaited.keys().next().filter(|&next| next & bit == 0) {
                self.await_sightings(assertion);
                return Err(Obstacle::Unseen(cell, next));
            }
        }
        assertion.additions.iter().for_each(|&(cell, bit)| self.content(cell).value |= bit);
        self.placed[index] = true;
        Ok(())
    }

    /// Follows what each waits for, from the one that is `due`.
    fn explain(&mut self, due: usize) -> String {
        let (mut lines, mut named) = (vec!["no serial order explains the replies:".to_string()], Vec::new());
        let mut next = Some(due);
        while let Some(index) = next.filter(|index| !named.contains(index) && named.len() < EXPLAINED_MAX) {
            named.push(index);
            let Assertion { id, kind, started, ended, .. } = self.assertions[index];
            let why;
            (why, next) = if started > self.assertions[due].ended {
                ("began after the first of these had to be over".into(), None)
            } else {
                let obstacle = self.place(index).expect_err("nothing can go next");
                self.blame(index, obstacle)
            };
            let end =
                if ended == farline_protocol::Time::MAX { "never".into() } else { format!("{ended:?}") };
            let waits =
                next.map_or(String::new(), |next| format!(", so it follows {}", self.assertions[next].id.0));
            lines.push(format!("  {kind} {} ({started:?} to {end}) {why}{waits}", id.0));
        }
        lines.join("\n")
    }

    /// Words for an obstacle, and an assertion that would have to go first.
    fn blame(&self, index: usize, obstacle: Obstacle) -> (String, Option<usize>) {
        let value = |Cell(cell): Cell| self.cells[cell as usize].value;
        let find = |fits: &dyn Fn(&Assertion) -> bool| {
            (0..self.assertions.len())
                .find(|&other| other != index && !self.placed[other] && fits(&self.assertions[other]))
        };
        let adds = |cell, bits: u64| {
            find(&|assertion| assertion.additions.iter().any(|add| add.0 == cell && add.1 & bits != 0))
        };
        match obstacle {
            Obstacle::Differs(cell, seen) => {
                (format!("saw {seen:#x} in cell {}, which has {:#x}", cell.0, value(cell)), adds(cell, seen))
            }
            Obstacle::Condition(condition, holds) => (
                format!("found {condition:?} {holds}, but the cell has {}", value(condition.cell())),
                adds(condition.cell(), u64::MAX),
            ),
            Obstacle::Unseen(cell, seen) => (
                format!("is missing from {seen:#x} in cell {}", cell.0),
                find(&|assertion| assertion.sightings.contains(&(cell, seen))),
            ),
        }
    }
}
