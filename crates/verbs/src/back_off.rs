//! One back-off for all the clients of a machine, so that what they send in vain does not grow with their number.
//!
//! It is a table of words that their processes share. Each *subject*, such as calling one node, hashes to a word, and
//! every change is one compare-and-swap. So a client that stops or dies holds nobody up. The words only decide when to
//! try: whatever they hold, they delay a try by [`HORIZON`] at most. Time is an argument, and all users count it from
//! one moment.

use crate::region::{Region, WORD_BYTES};
use foldhash::quality::FixedState;
use std::cell::Cell;
use std::hash::{BuildHasher, Hash};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// So many tries in a row may be in vain before the next has to wait.
const BURST: u8 = 32;
/// After that, the gap grows by its least length in so many tries, up to [`GROWTH_MAX`] times that length.
const TRIES_PER_GROWTH: u32 = 16;
const GROWTH_MAX: u32 = 4;
/// A try that succeeds within this time lets three more go, so a crowd gets through in a few round trips. A slower one
/// shows a queue, and lets only one take its place.
const PROMPT: Duration = Duration::from_millis(250);
/// A word whose time is further from the present than this counts as empty.
const HORIZON: Duration = Duration::from_secs(2);
/// So many clients may hold a seat for one subject.
const SEATS: u64 = 16;
const TIME_BITS: u32 = 40;

/// A handle on the table.
#[derive(Clone, Debug)]
pub struct BackOff {
    table: Arc<Region>,
    scope: FixedState,
    origin: Duration,
}

/// One word of the table. Two subjects that meet in one overwrite each other, which only lets more tries go.
#[derive(Clone, Copy, Debug)]
struct Entry {
    /// A part of the subject's hash, or the holder of a seat, or a count.
    owner: u16,
    tries_in_vain: u8,
    until: Duration,
}

impl Entry {
    fn decode(word: u64, now: Duration) -> Option<Entry> {
        let until = Duration::from_millis(word % (1 << TIME_BITS));
        let entry = Entry { owner: (word >> 48) as u16, tries_in_vain: (word >> TIME_BITS) as u8, until };
        (until.abs_diff(now) <= HORIZON).then_some(entry)
    }

    fn encode(self) -> u64 {
        let until_ms = self.until.as_millis() as u64 % (1 << TIME_BITS);
        u64::from(self.owner) << 48 | u64::from(self.tries_in_vain) << TIME_BITS | until_ms
    }
}

impl BackOff {
    /// The size of a table in which subjects seldom meet.
    pub const TABLE_BYTES: u64 = 256 << 10;

    /// Those who give the same `table` and `scope` back off together.
    pub fn new(table: Arc<Region>, scope: u64) -> BackOff {
        BackOff { table, scope: FixedState::with_seed(scope), origin: Duration::ZERO }
    }

    /// The same for a user whose clock showed zero when the table's showed `origin`.
    #[must_use]
    pub fn counting_from(self, origin: Duration) -> BackOff {
        BackOff { origin, ..self }
    }

    /// Says whether a try may go now, and if so counts it as in vain until it [succeeds](Self::succeed). Beyond the first
    /// few, tries are `least_gap` apart, then up to four times that, each gap give or take a half.
    pub fn take_turn(&self, subject: impl Hash, least_gap: Duration, now: Duration) -> bool {
        let (hash, now) = (self.scope.hash_one(subject), self.origin + now);
        self.change(hash, now, |entry| {
            let Entry { owner, tries_in_vain, until } = own(entry, hash, now);
            let beyond = u32::from(tries_in_vain.saturating_sub(BURST));
            let gap = (least_gap + least_gap * beyond / TRIES_PER_GROWTH).min(GROWTH_MAX * least_gap);
            let jittered = gap / 2 + gap * u32::from(self.scope.hash_one((hash, now)) as u8) / 256;
            let next = Entry { owner, tries_in_vain: tries_in_vain.saturating_add(1), until: now + jittered };
            (tries_in_vain < BURST || now >= until).then_some(next)
        })
    }

    /// Notes that a try has succeeded, and how long it `took`.
    pub fn succeed(&self, subject: impl Hash, took: Duration, now: Duration) {
        let (hash, now) = (self.scope.hash_one(subject), self.origin + now);
        self.change(hash, now, |entry| {
            let entry = own(entry, hash, now);
            let earned = if took <= PROMPT { 3 } else { 1 };
            Some(Entry { tries_in_vain: entry.tries_in_vain.min(BURST).saturating_sub(earned), ..entry })
        });
    }

    /// Counts one more try, and returns how many there have been since the last [answer](Self::end_misses). They are
    /// forgotten after 3.5 s without another, which is longer than one try may take.
    pub fn count_miss(&self, subject: impl Hash, now: Duration) -> u8 {
        let before = self.change_misses(subject, now, |misses| misses.saturating_add(1));
        before.saturating_add(1)
    }

    /// Notes an answer, and returns how many tries there had been since the last.
    pub fn end_misses(&self, subject: impl Hash, now: Duration) -> u8 {
        self.change_misses(subject, now, |_| 0)
    }

    fn change_misses(&self, subject: impl Hash, now: Duration, next: impl Fn(u8) -> u8) -> u8 {
        let (hash, now) = (self.scope.hash_one(("misses", subject)), self.origin + now);
        let before = Cell::new(0);
        self.change(hash, now, |entry| {
            let entry = own(entry, hash, now);
            before.set(entry.tries_in_vain);
            Some(Entry { tries_in_vain: next(entry.tries_in_vain), until: now + HORIZON * 3 / 4, ..entry })
        });
        before.get()
    }

    /// For work that takes one client many tries: says whether `holder` is among the few who do it for all, for the
    /// next `lease`. One who asks again within that time keeps its seat.
    pub fn take_seat(&self, subject: impl Hash, holder: u16, lease: Duration, now: Duration) -> bool {
        self.take_one_of(SEATS, subject, holder, lease, now)
    }

    /// The same, where there are only so many `seats`.
    pub fn take_one_of(
        &self,
        seats: u64,
        subject: impl Hash,
        holder: u16,
        lease: Duration,
        now: Duration,
    ) -> bool {
        let (hash, now) = (self.scope.hash_one(subject), self.origin + now);
        let take_any = |may_take: &dyn Fn(Option<Entry>) -> bool| {
            let taken = Entry { owner: holder, tries_in_vain: 0, until: now + lease };
            (0..seats)
                .any(|seat| self.change(hash.wrapping_add(seat), now, |it| may_take(it).then_some(taken)))
        };
        take_any(&|seat| seat.is_some_and(|it| it.owner == holder))
            || take_any(&|seat| seat.is_none_or(|it| now >= it.until))
    }

    /// Frees the seat that `holder` has, if its lease has not gone to another.
    pub fn leave_seat(&self, subject: impl Hash, holder: u16, now: Duration) {
        let (hash, now) = (self.scope.hash_one(subject), self.origin + now);
        for seat in 0..SEATS {
            self.change(hash.wrapping_add(seat), now, |entry| {
                entry.filter(|it| it.owner == holder).map(|it| Entry { until: now, ..it })
            });
        }
    }

    /// Lets the others know of something, for the next `lifetime`.
    pub fn announce(&self, subject: impl Hash, lifetime: Duration, now: Duration) {
        let (hash, now) = (self.scope.hash_one(subject), self.origin + now);
        self.change(hash, now, |_| Some(Entry { until: now + lifetime, ..own(None, hash, now) }));
    }

    /// Whether somebody has lately [announced](Self::announce) it.
    pub fn is_announced(&self, subject: impl Hash, now: Duration) -> bool {
        let (hash, now) = (self.scope.hash_one(subject), self.origin + now);
        now < own(Entry::decode(self.word(hash).load(Relaxed), now), hash, now).until
    }

    /// How many have [counted themselves](Self::count_in) in this `period` or the last, whichever is more.
    pub fn count(&self, subject: impl Hash, period: Duration, now: Duration) -> u16 {
        let now = self.origin + now;
        let count_at = |moment| {
            let (hash, until) = self.tally(&subject, period, moment);
            Entry::decode(self.word(hash).load(Relaxed), now)
                .filter(|it| it.until == until)
                .map_or(0, |it| it.owner)
        };
        count_at(now).max(count_at(now.saturating_sub(period)))
    }

    /// Adds one to the count of this `period`, and returns when that ends.
    pub fn count_in(&self, subject: impl Hash, period: Duration, now: Duration) -> Duration {
        let now = self.origin + now;
        let (hash, until) = self.tally(subject, period, now);
        self.change(hash, now, |entry| {
            let count = entry.filter(|it| it.until == until).map_or(0, |it| it.owner);
            Some(Entry { owner: count.saturating_add(1), tries_in_vain: 0, until })
        });
        until - self.origin
    }

    /// The hash of a count, and the end of its period, which tells it from other entries.
    fn tally(&self, subject: impl Hash, period: Duration, moment: Duration) -> (u64, Duration) {
        let (period_ms, moment_ms) = (period.as_millis() as u64, moment.as_millis() as u64);
        let index = moment_ms / period_ms;
        (self.scope.hash_one((subject, index % 2)), Duration::from_millis((index + 1) * period_ms))
    }

    fn word(&self, hash: u64) -> &AtomicU64 {
        self.table.lone_word(hash % (self.table.bytes() / WORD_BYTES) * WORD_BYTES)
    }

    /// Says whether `next` gave a new entry.
    fn change(&self, hash: u64, now: Duration, next: impl Fn(Option<Entry>) -> Option<Entry>) -> bool {
        let next = |word| next(Entry::decode(word, now)).map(Entry::encode);
        self.word(hash).fetch_update(Relaxed, Relaxed, next).is_ok()
    }
}

/// The entry if it is that of the subject with this hash, and otherwise a fresh one.
fn own(entry: Option<Entry>, hash: u64, now: Duration) -> Entry {
    let owner = (hash >> 48) as u16;
    entry.filter(|it| it.owner == owner).unwrap_or(Entry { owner, tries_in_vain: 0, until: now })
}

#[cfg(test)]
mod tests {
    use super::*;

    const GAP: Duration = Duration::from_millis(25);

    fn back_off() -> BackOff {
        BackOff::new(Arc::new(Region::new(BackOff::TABLE_BYTES).unwrap()), 7)
    }

    fn at(now_ms: u64) -> Duration {
        Duration::from_millis(1_000_000 + now_ms)
    }

    /// How many of so many clients may try at one moment.
    fn turns(back_off: &BackOff, clients: usize, now_ms: u64) -> usize {
        (0..clients).filter(|_| back_off.take_turn("node", GAP, at(now_ms))).count()
    }

    #[test]
    fn tries_in_vain_thin_out_with_jitter_however_many_clients_make_them() {
        for clients in [1, 10, 1000] {
            let back_off = back_off();
            let times: Vec<_> = (0..10_000).filter(|&now_ms| turns(&back_off, clients, now_ms) > 0).collect();
            let late: Vec<_> = times.windows(2).filter(|it| it[0] >= 5000).map(|it| it[1] - it[0]).collect();
            assert!((40..60).contains(&late.len()), "{late:?}");
            assert!(late.iter().all(|gap| (50..=150).contains(gap)), "{late:?}");
            assert!(late.iter().any(|&gap| gap < 75) && late.iter().any(|&gap| gap > 125), "{late:?}");
        }
    }

    #[test]
    fn prompt_successes_let_a_crowd_through_and_slow_ones_lengthen_no_queue() {
        let back_off = back_off();
        assert_eq!(turns(&back_off, 1000, 0), 32);
        let after = |took| {
            back_off.succeed("node", took, at(0));
            turns(&back_off, 1000, 0)
        };
        assert_eq!([PROMPT, 2 * PROMPT].map(after), [3, 1]);
        assert!(back_off.take_turn("another node", GAP, at(0)));
        assert_eq!(turns(&back_off, 1000, 3000), 32, "old failures are forgotten");
    }

    #[test]
    fn a_seat_is_kept_while_it_is_used_and_free_soon_after() {
        let back_off = back_off();
        let seated = |holders: std::ops::Range<u16>, now_ms| {
            Vec::from_iter(holders.filter(|&it| back_off.take_seat("map", it, 4 * GAP, at(now_ms))))
        };
        assert_eq!(seated(10..100, 0), Vec::from_iter(10..26));
        assert_eq!(seated(0..25, 90), Vec::from_iter(10..25));
        assert_eq!(seated(50..100, 110), [50]);
        [10, 11, 99].into_iter().for_each(|holder| back_off.leave_seat("map", holder, at(120)));
        assert_eq!(seated(60..100, 120), [60, 61]);
    }

    #[test]
    fn an_announcement_reaches_a_user_with_another_clock_and_runs_out() {
        let back_off = back_off();
        back_off.announce("news", 4 * GAP, at(0));
        let other = back_off.counting_from(at(0));
        assert_eq!([3 * GAP, 4 * GAP].map(|now| other.is_announced("news", now)), [true, false]);
        assert!(!other.is_announced("other news", GAP));
    }

    #[test]
    fn a_count_lasts_for_its_period_and_the_next() {
        let back_off = back_off();
        (0..1000).for_each(|_| assert_eq!(back_off.count_in("waiting", 4 * GAP, at(10)), at(100)));
        back_off.count_in("waiting", 4 * GAP, at(110));
        let counts = [10, 110, 210, 310].map(|now_ms| back_off.count("waiting", 4 * GAP, at(now_ms)));
        assert_eq!(counts, [1000, 1000, 1, 0]);
    }

    #[test]
    fn a_time_from_a_clock_that_is_far_ahead_holds_nobody_up() {
        let back_off = back_off();
        assert_eq!([60_000, 0].map(|now_ms| turns(&back_off, 1000, now_ms)), [32, 32]);
    }
}
