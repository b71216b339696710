//! Tells a stop of the process from a wait for a core, which every busy machine has.
//!
//! The kernel counts how often a thread gives up its core other than by being preempted. A sleep does so once, however
//! late it ends. A stop by a signal, a debugger or a freezer does so once more. So the [watcher](crate::attendant)
//! counts, and takes back the short gaps in any time for which its count is right.
//!
//! A [fork](crate::forks) blocks it too, once and for as long as the copying takes, so that much is allowed for.

use crate::forks::Forks;
use crate::stops::Stops;
use farline_protocol::Time;
use farline_protocol::timing::{CORE_WAIT_MAX, EXPIRY_INTERVAL, GAP_MIN};
use nix::sys::resource::{UsageWho, getrusage};

/// A shorter fork makes no gap, and must not hide a stop.
const BLOCKING_FORK_MIN: Time = GAP_MIN.saturating_sub(EXPIRY_INTERVAL);

/// To be used by one thread alone.
pub(crate) struct Lookout<'a, C> {
    stops: &'a Stops,
    clock: C,
    /// When it last gave a verdict.
    last_look: Time,
    /// The thread's switches just before that, and its sleeps since.
    expected_switches: u64,
    forks: Option<Forks>,
    /// From when it is known not to have been stopped.
    unstopped_since: Time,
}

impl<'a, C: Fn() -> Time> Lookout<'a, C> {
    pub fn new(stops: &'a Stops, clock: C) -> Self {
        let (forks, expected_switches, now) = (Forks::so_far(), switches(), clock());
        Lookout { stops, clock, last_look: now, expected_switches, forks, unstopped_since: now }
    }

    /// Notes that the process runs before and after `sleep`, which blocks only once. Returns the time.
    pub fn around(&mut self, sleep: impl FnOnce()) -> Time {
        self.look();
        sleep();
        self.expected_switches += 1;
        self.look()
    }

    /// A stop or a fork may begin between a count and the reading of the clock, so it is counted on both sides of that.
    fn look(&mut self) -> Time {
        let (forks_before, before, now) = (Forks::so_far(), switches(), (self.clock)());
        let (after, forks_after) = (switches(), Forks::so_far());
        self.stops.note(now);
        // The verdict waits until a fork's length is known.
        let Some(forks_after) = forks_before.and(forks_after) else { return now };
        let (forks, work) = forks_after.since(self.forks.unwrap_or(forks_after));
        let blocks = forks.min(work.div_duration_f64(BLOCKING_FORK_MIN) as u64);
        // Some sandboxes count nothing, and there every gap stays a stop.
        if after == 0 || after > self.expected_switches + blocks {
            self.unstopped_since = now;
        } else {
            self.stops.take_back(self.unstopped_since, self.last_look..=now, CORE_WAIT_MAX + work);
        }
        (self.last_look, self.expected_switches, self.forks) = (now, before, forks_before);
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
        is_a_stop_after(|| Time::from_millis(length_ms), blocks)
    }

    /// `work` says how long the gap is.
    fn is_a_stop_after(work: impl FnOnce() -> Time, blocks: u64) -> bool {
        let (stops, now) = (Stops::default(), Cell::new(Time::ZERO));
        Lookout::new(&stops, || now.get()).around(|| {
            let enough = switches() + blocks;
            now.set(work());
            while switches() < enough {
                std::thread::sleep(Time::from_millis(1));
            }
        });
        stops.since(Time::ZERO, |gaps| !gaps.is_empty())
    }

    #[test]
    fn a_late_waking_is_a_stop_only_if_it_is_very_late_or_the_thread_was_blocked_again() {
        assert!(is_a_stop(300, 1));
        // A try in which a page fault or another test's fork falls may go either way.
        assert!((0..10).any(|_| is_a_stop(40, 2)) && (0..10).any(|_| !is_a_stop(200, 1)));
    }

    #[test]
    fn a_page_fault_hides_no_stop() {
        let touch_new_pages = || {
            std::hint::black_box(vec![1u8; 1 << 20]).leak();
            Time::from_millis(40)
        };
        assert!((0..10).any(|_| is_a_stop_after(touch_new_pages, 2)));
    }

    /// Forks, and returns for how long that ran.
    #[expect(unsafe_code, reason = "a `Command` need not fork")]
    fn fork() -> Time {
        let before = Forks::so_far().unwrap();
        // SAFETY: the child does nothing but end.
        unsafe { (nix::libc::fork() == 0).then(|| nix::libc::_exit(0)) };
        Forks::so_far().unwrap().since(before).1
    }

    /// Returns the memory that makes them so.
    fn make_forks_long() -> Vec<Vec<u8>> {
        // Huge pages would take all the memory before a fork was slow.
        rustix::thread::disable_transparent_huge_pages(true).unwrap();
        let mut heap = Vec::new();
        while fork().min(fork()) < 2 * BLOCKING_FORK_MIN {
            heap.extend((0..2048).map(|_| vec![1u8; 64 << 10]));
        }
        heap
    }

    #[test]
    fn only_a_long_fork_excuses_one_block_and_its_own_length() {
        assert!((0..10).any(|_| is_a_stop_after(|| Time::from_millis(40) + fork(), 2)));
        let _heap = make_forks_long();
        assert!((0..10).any(|_| !is_a_stop_after(|| CORE_WAIT_MAX + fork(), 2)));
        assert!(is_a_stop_after(|| CORE_WAIT_MAX + fork(), 3));
        assert!(is_a_stop_after(|| CORE_WAIT_MAX + fork() + Time::from_nanos(1), 2));
    }

    #[test]
    #[ignore = "a known issue: a fork that has not blocked the watcher still excuses one block"]
    fn a_brief_stop_just_after_a_long_fork_is_a_stop() {
        let _heap = make_forks_long();
        let fork_and_stop = || {
            fork();
            Time::from_millis(100)
        };
        // One block is the sleep, and the other is the stop.
        assert!((0..10).all(|_| is_a_stop_after(fork_and_stop, 2)));
    }
}
