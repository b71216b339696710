//! Locks that are taken beside a read, for the update that its caller means to make. That update then needs no trip for them.
//!
//! A *reservation* is only a hint. It is dropped whenever it does not suit, and the update then takes its lock as usual.

use super::holds::{HoldIndex, Holds};
use super::policy::{CREDIT_MEMORY, RESERVATIONS_MAX, RESERVED_WORDS_MAX, RESTS_AFTER_WASTE, WASTE_MAX};
use crate::Time;
use crate::client::context::Shared;
use crate::client::operation::PREFETCH_AHEAD;
use crate::model::ids::WaveNumber;
use crate::model::lines::Lines;
use crate::model::table::Place;
use std::collections::VecDeque;
use std::time::Duration;

#[derive(Clone, Copy, Debug)]
struct Unsent {
    /// It leaves when so many of the client's reads have.
    reads: u64,
    place: Place,
    lines: Lines,
}

/// Those that one wave has taken.
#[derive(Clone, Copy, Debug)]
struct Sent {
    wave: WaveNumber,
    count: usize,
    /// The size of their copies.
    words: usize,
    lifetime: Duration,
    expiry: Time,
}

#[derive(Debug, Default)]
pub struct Reservations {
    unsent: VecDeque<Unsent>,
    /// How many of the client's reads have left.
    pub reads_begun: u64,
    /// Oldest first, and the holds of them all.
    sent: VecDeque<Sent>,
    holds: VecDeque<HoldIndex>,
    /// By how many the used ones have lately outnumbered the others.
    credit: isize,
    /// None is taken before this.
    resting_until: Time,
    /// A steward's follow no reads of its own, and would each make a wave. So they gather, until this moment or the next wave.
    gathering_until: Option<Time>,
}

impl Reservations {
    /// From now on they are a steward's.
    pub fn gather(&mut self) {
        self.gathering_until.get_or_insert_default();
    }

    pub fn have_gathered(&self, shared: &mut Shared) -> bool {
        !self.unsent.is_empty() && self.gathering_until.is_none_or(|moment| shared.is_due(moment))
    }

    /// They then leave about as often as rounds of reads do.
    pub fn note_wave(&mut self, now: Time, usual_trip: Duration) {
        self.gathering_until = self.gathering_until.map(|_| now + usual_trip / 2);
    }

    /// Adds one, to leave with the last of so many `reads`.
    #[inline]
    pub fn add(&mut self, reads: u64, place: Place, lines: Lines) {
        if self.unsent.len() < RESERVATIONS_MAX {
            self.unsent.push_back(Unsent { reads, place, lines });
        }
    }

    /// Makes holds for `wave` of those whose reads have left, and that `suit`. Returns whether there were any.
    pub fn take_due(
        &mut self,
        holds: &mut Holds,
        wave: WaveNumber,
        (now, lifetime): (Time, Duration),
        suits: impl Fn(Place) -> bool,
    ) -> bool {
        let reads = self.reads_begun;
        if self.unsent.front().is_none_or(|first| first.reads > reads) || now < self.resting_until {
            return false;
        }
        let mut sent = Sent { wave, count: 0, words: 0, lifetime, expiry: now + lifetime };
        let room_words = RESERVED_WORDS_MAX.saturating_sub(self.sent.iter().map(|sent| sent.words).sum());
        while let Some(Unsent { place, lines, .. }) =
            self.unsent.pop_front_if(|it| it.reads <= reads && sent.words < room_words)
        {
            holds.prefetch_bucket(self.unsent.get(4 * PREFETCH_AHEAD).map(|later| later.place));
            if let Some(index) = suits(place).then(|| holds.reserve(place, lines)).flatten() {
                self.holds.push_back(index);
                (sent.count, sent.words) = (sent.count + 1, sent.words + lines.words());
            }
        }
        self.sent.extend((sent.count > 0).then_some(sent));
        sent.count > 0
    }

    /// Drops those that could not leave with their reads.
    pub fn drop_due(&mut self, now: Time) {
        if self.gathering_until.is_some_and(|moment| now < moment) {
            return;
        }
        while self.unsent.pop_front_if(|it| it.reads <= self.reads_begun).is_some() {}
    }

    /// L3: a lock that no update has used after a moment is given back. Meanwhile it has held up others, so a caller that leaves
    /// most of them unused gets none for a while.
    pub fn expire(&mut self, shared: &mut Shared, holds: &mut Holds) {
        while let Some(sent) = self.sent.pop_front_if(|sent| holds.count() == 0 || shared.is_due(sent.expiry))
        {
            let unused = self
                .holds
                .drain(..sent.count)
                .filter(|&index| holds.end_reservation(index, sent.wave))
                .count();
            // One slow round of reads leaves whole waves unused, and says nothing of the caller.
            let kept = self.credit - self.credit.max(0) / CREDIT_MEMORY;
            self.credit = (kept + sent.count as isize - 2 * unused as isize).max(-WASTE_MAX);
            if self.credit == -WASTE_MAX {
                self.resting_until = shared.now + RESTS_AFTER_WASTE * sent.lifetime;
            }
        }
    }

    /// Has them all expire in the next turn.
    pub fn cancel(&mut self) {
        self.unsent.clear();
        self.sent.iter_mut().for_each(|sent| sent.expiry = Time::ZERO);
    }

    /// Their holds have gone with the session.
    pub fn forget_sent(&mut self) {
        self.sent.clear();
        self.holds.clear();
    }
}
