//! The history of a few small communities that trade members, under a limit on their sizes.
//!
//! Sizes fall as well as rise, so no value says what came before it. Instead each move takes a *ticket* by fetch-and-add, and
//! fetches every size. The tickets then give the serial order, and the state between any two moves.

use farline_protocol::Time;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// How many there are. Every member starts in the first, which has no limit.
pub const COMMUNITIES: usize = 4;
/// The most members of any other.
pub const SIZE_LIMIT: i64 = 2;

/// The communities, after so many moves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct State {
    /// The next ticket.
    pub moves: u64,
    /// The arrivals at each, less the departures.
    pub sizes: [i64; COMMUNITIES],
}

/// What clients have learnt of the communities. Each operation comes with the time from its request to its reply.
#[derive(Debug, Default)]
pub struct Trades {
    sightings: Vec<(Range<Time>, State)>,
    tickets: BTreeSet<u64>,
    /// The targets of the moves that were refused for want of room.
    refusals: Vec<(Range<Time>, usize)>,
    /// The moves that have been sent and have not ended.
    unknown: u64,
}

impl Trades {
    /// Records that a move has been sent.
    pub fn begin_move(&mut self) {
        self.unknown += 1;
    }

    /// Records that one has ended, in whatever way.
    pub fn end_move(&mut self) {
        self.unknown -= 1;
    }

    /// Records a state that was read.
    pub fn saw(&mut self, during: Range<Time>, state: State) -> Result<(), String> {
        self.sightings.push((during, state));
        let is_within = state.sizes[1..].iter().all(|size| (0..=SIZE_LIMIT).contains(size));
        if is_within { Ok(()) } else { Err(violation(format!("a limit is passed in {state:?}"))) }
    }

    /// Records a move that has committed, and what it fetched.
    pub fn moved(
        &mut self,
        during: Range<Time>,
        before: State,
        [from, to]: [usize; 2],
    ) -> Result<(), String> {
        if !self.tickets.insert(before.moves) {
            return Err(violation(format!("ticket {} was given twice", before.moves)));
        }
        let mut after = State { moves: before.moves + 1, ..before };
        after.sizes[from] -= 1;
        after.sizes[to] += 1;
        self.saw(during.clone(), before).and(self.saw(during, after))
    }

    /// Records a move that was refused because its `target` was full.
    pub fn refused(&mut self, during: Range<Time>, target: usize) {
        self.refusals.push((during, target));
    }

    /// Says why the order of the tickets does not explain all this, unless it does.
    pub fn check(&self) -> Result<(), String> {
        let mut states = BTreeMap::from([(0, State::default())]);
        for (during, state) in &self.sightings {
            let known = states.entry(state.moves).or_insert(*state);
            if known != state {
                return Err(violation(format!("both {known:?} and {state:?} were seen")));
            }
            if state.moves < self.possible_moves(during).start {
                return Err(violation(format!("{state:?} was stale during {during:?}")));
            }
        }
        if let Some((&moves, _)) = states.last_key_value().filter(|&(&moves, _)| moves > self.moves_max()) {
            return Err(violation(format!(
                "{moves} tickets are gone, after at most {} moves",
                self.moves_max()
            )));
        }
        for (during, target) in &self.refusals {
            // Each move whose writer never learnt of it may have been an arrival.
            let may_be_full = |moves| {
                let last_known = states.range(..=moves).next_back().map(|(_, state)| state);
                last_known.is_some_and(|it| it.sizes[*target] + (moves - it.moves) as i64 >= SIZE_LIMIT)
            };
            if !self.possible_moves(during).any(may_be_full) {
                return Err(violation(format!(
                    "community {target} refused a move, but had room throughout {during:?}"
                )));
            }
        }
        Ok(())
    }

    fn moves_max(&self) -> u64 {
        self.tickets.len() as u64 + self.unknown
    }

    /// How many moves there can have been at some instant of this time.
    fn possible_moves(&self, during: &Range<Time>) -> Range<u64> {
        let earlier = self.sightings.iter().filter(|(other, _)| other.end < during.start);
        let later = self.sightings.iter().filter(|(other, _)| other.start > during.end);
        let most = later.map(|(_, state)| state.moves).min().unwrap_or(self.moves_max());
        earlier.map(|(_, state)| state.moves).max().unwrap_or(0)..most + 1
    }
}

fn violation(what: String) -> String {
    format!("no serial order explains the communities: {what}")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(second: u64) -> Range<Time> {
        Time::from_secs(second)..Time::from_secs(second) + Time::from_millis(1)
    }

    fn state(moves: u64, size: i64) -> State {
        State { moves, sizes: [-size, size, 0, 0] }
    }

    /// Community 1 is full from the fourth second to the sixth.
    fn verdict_with(more: impl FnOnce(&mut Trades) -> Result<(), String>) -> String {
        let mut trades = Trades::default();
        for (moves, ends) in (0..).zip([[0, 1], [0, 1], [1, 0]]) {
            trades.moved(at(2 + 2 * moves), state(moves, moves as i64), ends).unwrap();
        }
        more(&mut trades).and_then(|()| trades.check()).err().unwrap_or_default()
    }

    #[test]
    fn a_refusal_passes_only_if_its_target_was_full_at_some_instant_of_it() {
        for (second, had_room) in [(3, true), (5, false), (7, true)] {
            let verdict = verdict_with(|trades| {
                trades.refused(at(second), 1);
                Ok(())
            });
            assert_eq!(verdict.contains("had room"), had_room, "{verdict}");
        }
    }

    #[test]
    fn each_kind_of_wrong_value_is_found() {
        assert_eq!(verdict_with(|it| it.saw(at(5), state(2, 2))), "");
        assert!(verdict_with(|it| it.moved(at(6), state(2, 2), [1, 0])).contains("twice"));
        assert!(verdict_with(|it| it.moved(at(8), state(4, 1), [1, 0])).contains("are gone"));
        assert!(verdict_with(|it| it.saw(at(5), state(2, 3))).contains("a limit is passed"));
        assert!(verdict_with(|it| it.saw(at(5), state(2, 1))).contains("were seen"));
        assert!(verdict_with(|it| it.saw(at(7), state(2, 2))).contains("stale"));
    }
}
