//! Tells a stop of the process from a wait for a core, which every busy machine has.
//!
//! The kernel counts how often a thread gives up its core other than by being preempted. A sleep does so once, however
//! late it ends. A stop by a signal, a debugger or a freezer does so once more. So the [watcher](crate::attendant)
//! counts, and takes back the short gaps in any time for which its count is right.
//!
//! A page fault may block it too, as one does while the program forks. That is the program's own work, so each is allowed for.

use crate::stops::Stops;
use farline_protocol::Time;
use nix::sys::resource::{UsageWho, getrusage};

/// To be used by one thread alone.
pub(crate) struct Lookout<'a, C> {
    stops: &'a Stops,
    clock: C,
    last_look: Time,
    /// The thread's counts just before that.
    counts: Counts,
    /// From when it is known not to have been stopped.
    unstopped_since: Time,
}

impl<'a, C: Fn() -> Time> Lookout<'a, C> {
    pub fn new(stops: &'a Stops, clock: C) -> Self {
        let (counts, now) = (counts(), clock());
        Lookout { stops, clock, last_look: now, counts, unstopped_since: now }
    }

    /// Notes that the process runs before and after `sleep`, which blocks only once. Returns the time.
    pub fn around(&mut self, sleep: impl FnOnce()) -> Time {
        self.look(0);
        sleep();
        self.look(1)
    }

    /// A stop may begin between a count and the reading of the clock, so it is counted on both sides of that.
    fn look(&mut self, sleeps: u64) -> Time {
        let (before, now, after) = (counts(), (self.clock)(), counts());
        self.stops.note(now);
        if after.may_show_a_stop(self.counts, sleeps) {
            self.unstopped_since = now;
        } else {
            self.stops.take_back(self.unstopped_since, self.last_look..=now);
        }
        (self.last_look, self.counts) = (now, before);
        now
    }
}

#[derive(Clone, Copy, Default)]
struct Counts {
    switches: u64,
    faults: u64,
}

impl Counts {
    /// Some sandboxes count nothing, and there every gap stays a stop.
    fn may_show_a_stop(self, earlier: Counts, sleeps: u64) -> bool {
        self.switches == 0 || self.switches > earlier.switches + sleeps + (self.faults - earlier.faults)
    }
}

fn counts() -> Counts {
    getrusage(UsageWho::RUSAGE_THREAD).map_or(Counts::default(), |usage| Counts {
        switches: usage.voluntary_context_switches() as u64,
        faults: (usage.minor_page_faults() + usage.major_page_faults()) as u64,
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::cell::Cell;

    /// Whether a gap stays a stop, if the thread has blocked at least so often in it.
    fn is_a_stop(length_ms: u64, blocks: u64) -> bool {
        let (stops, now) = (Stops::default(), Cell::new(Time::ZERO));
        Lookout::new(&stops, || now.get()).around(|| {
            let enough = counts().switches + blocks;
            while counts().switches < enough {
                std::thread::sleep(Time::from_millis(1));
            }
            now.set(Time::from_millis(length_ms));
        });
        stops.since(Time::ZERO, |gaps| !gaps.is_empty())
    }

    #[test]
    fn a_late_waking_is_a_stop_only_if_it_is_very_late_or_the_thread_was_blocked_again() {
        assert!(is_a_stop(300, 1));
        // A try in which a page fault falls may go either way.
        assert!((0..10).any(|_| is_a_stop(40, 2)) && (0..10).any(|_| !is_a_stop(200, 1)));
    }

    #[test]
    fn to_be_blocked_in_a_page_fault_is_no_stop() {
        let shows = |switches, faults| {
            Counts { switches, faults }.may_show_a_stop(Counts { switches: 10, faults: 5 }, 1)
        };
        assert_eq!([shows(11, 5), shows(12, 5), shows(12, 6), shows(13, 6)], [false, true, false, true]);
    }
}
