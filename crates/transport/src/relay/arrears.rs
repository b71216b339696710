//! Which agents are behind with a relay's writes.
//!
//! A slow machine is short of packets, and each further write only lengthens its queue. So what is meant for it is *held*,
//! and leaves as one write when it has answered. The [`cadence`](super::cadence) says for how long at most.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// An agent that owes answers to so many writes is behind,
const WRITES_OWED_MAX: usize = 3;
/// unless the first left less than so many of the relay's usual round trips ago. A burst owes as many on any network.
const ROUND_TRIPS_OWED_MIN: u32 = 2;

/// One of an uplink's writes that have requests, counted from its first.
#[derive(Clone, Copy, Debug, Default)]
pub struct WriteNumber(u64);

/// The writes on one uplink that its agent has not begun to answer.
#[derive(Debug, Default)]
pub struct Arrears {
    /// When each left, and the number of the first.
    owed: VecDeque<Instant>,
    first: WriteNumber,
    /// Whether the next write has a request.
    has_request: bool,
    is_held: bool,
}

impl Arrears {
    /// Notes a request that the agent itself will answer, and returns the write that it will leave in.
    pub fn add_request(&mut self) -> WriteNumber {
        self.has_request = true;
        WriteNumber(self.first.0 + self.owed.len() as u64)
    }

    pub(super) fn write(&mut self, now: Instant) {
        self.owed.extend(std::mem::take(&mut self.has_request).then_some(now));
    }

    /// Notes an answer to that write. The agent has then come past all earlier ones, though some queue there may still wait.
    pub fn answer(&mut self, WriteNumber(number): WriteNumber) {
        while self.first.0 <= number && self.owed.pop_front().is_some() {
            self.first.0 += 1;
        }
    }

    /// As the last [`choose_held`] found.
    pub fn is_held(&self) -> bool {
        self.is_held
    }

    fn is_behind(&self, round_trip: Duration, now: Instant) -> bool {
        self.owed.len() >= WRITES_OWED_MAX && now >= self.owed[0] + ROUND_TRIPS_OWED_MIN * round_trip
    }
}

/// Decides which of a relay's `uplinks` are held. If more are behind than the `lagging_max` that the cluster can go round,
/// some of them are waited for, and a hold would only lengthen that wait (journal/held-writes.md).
pub fn choose_held<'a>(
    uplinks: impl Iterator<Item = &'a mut Arrears>,
    lagging_max: usize,
    round_trip: Option<Duration>,
    now: Instant,
) {
    let mut behind = Vec::new();
    for arrears in uplinks {
        arrears.is_held = false;
        if round_trip.is_some_and(|it| arrears.is_behind(it, now)) {
            behind.push(arrears);
        }
    }
    if behind.len() <= lagging_max {
        behind.into_iter().for_each(|arrears| arrears.is_held = true);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRIP: Duration = Duration::from_millis(2);

    fn owing(writes: usize, since: Instant) -> Arrears {
        let mut arrears = Arrears::default();
        for _ in 0..writes {
            arrears.add_request();
            arrears.write(since);
        }
        arrears
    }

    /// How many of 64 uplinks are held, if some have each owed so many `writes` for so long.
    fn held(lagging_max: usize, (slow, writes): (usize, usize), waited: Duration) -> usize {
        let start = Instant::now();
        let mut all = Vec::from_iter((0..64).map(|it| owing(if it < slow { writes } else { 0 }, start)));
        choose_held(all.iter_mut(), lagging_max, Some(TRIP), start + waited);
        all.iter().filter(|it| it.is_held()).count()
    }

    #[test]
    fn an_agent_is_held_once_it_has_owed_three_writes_for_two_round_trips() {
        assert_eq!(held(8, (1, 3), 2 * TRIP), 1);
        assert_eq!(held(8, (1, 2), 100 * TRIP), 0);
        assert_eq!(held(8, (1, 100), TRIP), 0);
    }

    #[test]
    fn none_is_held_if_more_are_behind_than_may_lag() {
        assert_eq!(held(0, (1, 3), 100 * TRIP), 0);
        assert_eq!(held(21, (21, 3), 100 * TRIP), 21);
        assert_eq!(held(21, (22, 3), 100 * TRIP), 0);
    }

    #[test]
    fn an_answer_clears_its_write_and_all_before_it_and_a_ping_is_owed_nothing() {
        let now = Instant::now();
        let mut arrears = owing(5, now);
        let [sixth, same] = [(); 2].map(|()| arrears.add_request());
        (0..3).for_each(|_| arrears.write(now));
        assert_eq!(arrears.owed.len(), 6);
        arrears.answer(WriteNumber(1));
        assert_eq!(arrears.owed.len(), 4);
        arrears.answer(sixth);
        arrears.add_request();
        arrears.write(now);
        [same, WriteNumber(0)].into_iter().for_each(|late| arrears.answer(late));
        assert_eq!(arrears.owed.len(), 1);
    }
}
