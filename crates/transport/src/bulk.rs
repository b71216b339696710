//! The pace at which an agent serves [bulk](farline_verbs::WorkRequest::bulk) requests, which follows the delay that they add.
//!
//! The queue that they build is in the network, where nothing can pass them. So while they flow, the relay has other
//! members echo a word. Now and then they all *rest*, and the echoes of that time show how long a trip takes without
//! them. They get more bytes while a trip takes hardly longer than that, and fewer while it does.

use std::time::{Duration, Instant};

/// A shorter response is never held.
const HELD_BYTES_MIN: usize = 4 << 10;
/// Nor is any, unless other requests have come so often in that time. An export makes a few of its own as it begins.
const COMPANY_MIN: u32 = 8;
const COUNTING_TIME: Duration = Duration::from_secs(1);
/// How often an echo leaves.
pub const ECHO_INTERVAL: Duration = Duration::from_millis(2);
/// They may lengthen a trip by this, or by one part in so many.
const ADDED_MAX: Duration = Duration::from_micros(400);
const ADDED_PARTS: u32 = 4;
/// Bytes a second. At the least, hundreds of exports still have their turns before a link counts as silent.
const RATE_MIN: f64 = 8e6;
const RATE_MAX: f64 = 1e10;
const FIRST_RATE: f64 = 32e6;
/// What a prompt echo does to the rate, until it has first fallen and then.
const FIRST_RISE: f64 = 1.1;
const RISE: f64 = 1.01;
/// What so many late ones in a row do. Trips that merely vary seldom make such a row.
const FALL: f64 = 0.8;
const LATE_ECHOES: u32 = 4;
/// A thread that wakes late may make up for so long.
const SLACK: Duration = Duration::from_micros(300);
const FIRST_REST_AFTER: Duration = Duration::from_millis(100);
const REST_INTERVAL: Duration = Duration::from_millis(500);
/// A rest lasts until the queue has emptied, and so much longer.
const TIMED_REST: Duration = ECHO_INTERVAL.saturating_mul(5);
const EMPTYING_MAX: Duration = Duration::from_millis(50);
/// Echoes end so long after the last request.
const IDLE_AFTER: Duration = Duration::from_millis(100);

/// One agent's, for all its links.
#[derive(Debug)]
pub struct Meter {
    /// How often other requests have come between two of these, since when, and whether that was enough the last time.
    others_served: u32,
    counted_from: Instant,
    had_company: bool,
    rate: f64,
    rise: f64,
    late_echoes: u32,
    /// When the next request may be served, and whether any has had to wait since the last echo.
    free_at: Option<Instant>,
    has_held: bool,
    /// How long a trip has lately taken, and how long one takes in a rest.
    lately: Duration,
    at_rest: Option<Duration>,
    next_rest: Instant,
    /// The part of the last rest in which the queue was empty, and the trips that began then.
    timed: (Instant, Instant),
    timed_trips: Vec<Duration>,
}

impl Meter {
    pub fn new(now: Instant) -> Meter {
        Meter {
            others_served: 0,
            counted_from: now,
            had_company: false,
            rate: FIRST_RATE,
            rise: FIRST_RISE,
            late_echoes: 0,
            free_at: None,
            has_held: false,
            lately: Duration::ZERO,
            at_rest: None,
            next_rest: now,
            timed: (now, now),
            timed_trips: Vec::new(),
        }
    }

    /// Whether a response of so many bytes must take a turn, given whether the agent `has_served_others` since the last.
    pub fn holds(&mut self, bytes: usize, has_served_others: bool, now: Instant) -> bool {
        if has_served_others {
            self.others_served += 1;
        }
        if now >= self.counted_from + COUNTING_TIME {
            self.had_company = std::mem::take(&mut self.others_served) >= COMPANY_MIN
                && now < self.counted_from + 2 * COUNTING_TIME;
            self.counted_from = now;
        }
        bytes >= HELD_BYTES_MIN && (self.had_company || self.others_served >= COMPANY_MIN)
    }

    pub fn needs_echoes(&self, now: Instant) -> bool {
        self.free_at.is_some_and(|it| now < it + IDLE_AFTER)
    }

    /// Gives a response of so many bytes its turn, and returns when that is.
    pub fn take_turn(&mut self, bytes: usize, now: Instant) -> Instant {
        if !self.needs_echoes(now) {
            (self.next_rest, self.at_rest, self.rise) = (now + FIRST_REST_AFTER, None, FIRST_RISE);
            self.timed_trips.clear();
        }
        let earliest = now.checked_sub(SLACK).unwrap_or(now);
        let mut turn = self.free_at.map_or(earliest, |it| it.max(earliest));
        if turn >= self.next_rest {
            let emptied = turn + self.lately.min(EMPTYING_MAX);
            turn = emptied + TIMED_REST;
            (self.timed, self.next_rest) = ((emptied, turn), turn + REST_INTERVAL);
        }
        self.has_held |= turn > now;
        self.free_at = Some(turn + Duration::from_secs_f64(bytes as f64 / self.rate));
        turn
    }

    /// Takes the time of an echo that was `sent` then.
    pub fn note_trip(&mut self, sent: Instant, trip: Duration) {
        self.lately = (7 * self.lately + trip) / 8;
        if (self.timed.0..self.timed.1).contains(&sent) {
            return self.timed_trips.push(trip);
        }
        // The slower trips of a rest end after some that began later.
        if sent >= self.timed.1 + 2 * self.lately && !self.timed_trips.is_empty() {
            self.timed_trips.sort_unstable();
            let median = self.timed_trips[self.timed_trips.len() / 2];
            self.at_rest = Some((self.at_rest.unwrap_or(median) + median) / 2);
            self.timed_trips.clear();
        }
        let at_rest = *self.at_rest.get_or_insert(trip);
        if trip > at_rest + ADDED_MAX.max(at_rest / ADDED_PARTS) {
            self.late_echoes += 1;
            if self.late_echoes.is_multiple_of(LATE_ECHOES) {
                (self.rate, self.rise) = ((self.rate * FALL).max(RATE_MIN), RISE);
            }
        } else {
            self.late_echoes = 0;
            let rise = if std::mem::take(&mut self.has_held) { self.rise } else { 1.0 };
            self.rate = (self.rate * rise).min(RATE_MAX);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Eight clients ask without end, for 10 s, over a link of so many bytes a second whose trips take `other` without them.
    /// Returns the share of the link that they get, and the median time for which it has a queue.
    fn share(capacity: f64, mut other: impl FnMut() -> Duration) -> (f64, Duration) {
        const BYTES: usize = 32 << 10;
        let (start, step) = (Instant::now(), Duration::from_micros(20));
        let (mut meter, mut empty_at, mut sent_bytes) = (Meter::new(start), start, 0);
        let (mut turns, mut echoes, mut queues) = ([start; 8], Vec::new(), Vec::new());
        for now in (0..500_000).map(|count| start + count * step) {
            for turn in &mut turns {
                // A socket takes only so much.
                if *turn <= now && empty_at < now + Duration::from_millis(20) {
                    empty_at = empty_at.max(now) + Duration::from_secs_f64(BYTES as f64 / capacity);
                    (*turn, sent_bytes) = (meter.take_turn(BYTES, now), sent_bytes + BYTES);
                }
            }
            if (now - start).as_nanos().is_multiple_of(ECHO_INTERVAL.as_nanos()) {
                queues.push(empty_at.saturating_duration_since(now));
                echoes.push((now, queues[queues.len() - 1] + other()));
            }
            let back = echoes.extract_if(.., |(sent, trip)| *sent + *trip <= now);
            back.for_each(|(sent, trip)| meter.note_trip(sent, trip));
        }
        queues.sort_unstable();
        (sent_bytes as f64 / 10.0 / capacity, queues[queues.len() / 2])
    }

    #[test]
    fn only_long_responses_are_held_and_only_while_others_keep_coming() {
        let start = Instant::now();
        let mut meter = Meter::new(start);
        let mut holds = |bytes, has_served_others, ms| {
            meter.holds(bytes, has_served_others, start + Duration::from_millis(ms))
        };
        assert!((0..3000).all(|ms| !holds(32 << 10, ms % 500 == 0, ms)));
        assert_eq!((3000..6000).filter(|&ms| !holds(32 << 10, ms % 10 == 0, ms)).max(), Some(3079));
        assert!(!holds(100, true, 6000) && holds(32 << 10, false, 6001) && !holds(32 << 10, false, 9000));
    }

    #[test]
    fn bulk_gets_most_of_a_link_and_keeps_its_queue_short() {
        for capacity in [50e6, 1e9] {
            let (share, queue) = share(capacity, || Duration::from_micros(100));
            assert!(share > 0.8 && queue < Duration::from_millis(1), "{capacity}: {share}, {queue:?}");
        }
    }

    #[test]
    fn long_and_uneven_trips_that_are_not_its_doing_do_not_starve_it() {
        let mut random = fastrand::Rng::with_seed(1);
        let (share, queue) =
            share(100e6, || Duration::from_secs_f64(0.003 - 0.008 * (1.0 - random.f64()).ln()));
        assert!(share > 0.5 && queue < Duration::from_millis(10), "{share}, {queue:?}");
    }
}
