//! Tells a stop of the process from a wait for a core, which every busy machine has.
//!
//! The kernel counts how often a thread gives up its core other than by being preempted. A sleep does so once, however
//! late it ends. A stop by a signal, a debugger or a freezer does so once more. So the [watcher](crate::attendant)
//! counts, and takes back the short gaps in any time for which its count is right.

use crate::stops::Stops;
use farline_protocol::Time;
use nix::sys::resource::{UsageWho, getrusage};

/// To be used by one thread alone.
pub(crate) struct Lookout<'a, C> {
    stops: &'a Stops,
    clock: C,
    last_look: Time,
    /// The thread's count just before that.
    switches: u64,
    /// From when it is known not to have been stopped.
    unstopped_since: Time,
}

impl<'a, C: Fn() -> Time> Lookout<'a, C> {
    pub fn new(stops: &'a Stops, clock: C) -> Self {
        let (switches, now) = (switches(), clock());
        Lookout { stops, clock, last_look: now, switches, unstopped_since: now }
    }

    /// Notes that the process runs before and after `sleep`, which blocks only once. Returns the time.
    pub fn around(&mut self, sleep: impl FnOnce()) -> Time {
        self.look(0);
        sleep();
        self.look(1)
    }

    /// A stop may begin between a count and the reading of the clock, so it is counted on both sides of that.
    fn look(&mut self, sleeps: u64) -> Time {
        let (before, now, after) = (switches(), (self.clock)(), switches());
        self.stops.note(now);
        // Some sandboxes count nothing, and there every gap stays a stop.
        if after == 0 || after > self.switches + sleeps {
            self.unstopped_since = now;
        } else {
            self.stops.take_back(self.unstopped_since, self.last_look..=now);
        }
        (self.last_look, self.switches) = (now, before);
        now
    }
}

fn switches() -> u64 {
    getrusage(UsageWho::RUSAGE_THREAD).map_or(0, |usage| usage.voluntary_context_switches() as u64)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::cell::Cell;

    /// Whether a gap stays a stop, if the thread has blocked at least so often in it.
    fn is_a_stop(length_ms: u64, blocks: u64) -> bool {
        let (stops, now) = (Stops::default(), Cell::new(Time::ZERO));
        Lookout::new(&stops, || now.get()).around(|| {
            let enough = switches() + blocks;
            while switches() < enough {
                std::thread::sleep(Time::from_millis(1));
            }
            now.set(Time::from_millis(length_ms));
        });
        stops.since(Time::ZERO, |gaps| !gaps.is_empty())
    }

    #[test]
    fn a_late_waking_is_a_stop_only_if_it_is_very_late_or_the_thread_was_blocked_again() {
        assert!(is_a_stop(40, 2) && is_a_stop(300, 1));
        // A page fault may block the thread too.
        assert!((0..10).any(|_| !is_a_stop(200, 1)));
    }
}
