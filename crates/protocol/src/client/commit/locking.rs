//! The updates that wait for their locks, and all that the writer has under way for them.

use super::column::{Boxed, Column};
use super::copies::Need;
use super::holds::{Chore, Holds, State};
use super::hot::HotRecords;
use super::queue::Queue;
use super::releases::Releases;
use super::request::Sender;
use super::stale::Stale;
use super::waves::Waves;
use crate::Time;
use crate::client::context::Shared;
use crate::client::operation::PREFETCH_AHEAD;
use crate::model::slot::Lock;
use crate::model::table::Place;

#[derive(Debug, Default)]
pub struct Locking {
    /// In the order in which they were admitted.
    pub updates: Queue,
    pub load_bytes: usize,
    /// About how many of them may have come to have enough answers since they were last looked at. It is zero only if none has.
    pub news: usize,
    pub holds: Holds,
    pub waves: Waves,
    pub releases: Releases,
    /// Whether the next wave is for some update that has missed a lock.
    pub has_losers: bool,
    /// The records that the column in hand locks. It is kept for its capacity.
    wanted: Vec<Place>,
}

impl Locking {
    pub fn is_idle(&self) -> bool {
        self.updates.is_empty()
            && self.holds.count() == 0
            && self.holds.chores.is_empty()
            && self.waves.is_idle()
            && self.releases.is_idle()
    }

    /// When its oldest unanswered request was sent.
    pub fn oldest_sent(&self) -> Option<Time> {
        self.waves.oldest_sent().into_iter().chain(self.releases.oldest_sent()).min()
    }

    /// Gives each update a hold for each lock that it needs. The new ones wait for [`send_wave`](Self::send_wave).
    #[inline]
    pub fn admit(&mut self, now: Time, mut column: Boxed) {
        let Column { terms, form, places, holds: indexes, .. } = &mut *column;
        let (locked, holds) = (form.locked(), &mut self.holds);
        locked.iter().for_each(|it| holds.note_need(form.table(it.record as usize), it.read_words));
        self.wanted.clear();
        for row in places.chunks_exact(form.records().max(1)).filter(|_| !locked.is_empty()) {
            self.wanted.extend(locked.iter().map(|it| row[it.record as usize]));
        }
        indexes.clear();
        indexes.reserve(self.wanted.len());
        for (at, (&place, locked)) in self.wanted.iter().zip(locked.iter().cycle()).enumerate() {
            holds.prefetch_bucket(self.wanted.get(at + 4 * PREFETCH_AHEAD).copied());
            holds.prefetch_for(self.wanted.get(at + 2 * PREFETCH_AHEAD).copied());
            indexes.push(holds.join(place, Need { lines: locked.lines, read_words: locked.read_words }));
        }
        terms.tried = now;
        terms.wave = if terms.losses == 0 { self.waves.next_number() } else { terms.wave };
        self.has_losers |= terms.losses > 0;
        let has_all = |&row: &usize| column.holds_of(row).iter().all(|&it| holds[it].state == State::Won);
        self.news += (0..column.updates()).filter(has_all).count();
        self.load_bytes += column.updates() * column.form.load_bytes();
        self.updates.push_back(column);
    }

    /// Returns how many users its holds have.
    pub fn send_wave(&mut self, shared: &mut Shared, sender: &mut Sender, assured_until: Time) -> usize {
        self.waves.send(shared, sender, &mut self.holds, assured_until, std::mem::take(&mut self.has_losers))
    }

    /// Drops the updates that are not to be kept. They have sent nothing but CASes.
    pub fn retain(&mut self, mut keep: impl FnMut(&mut Column) -> bool) {
        self.updates.retain(|column| {
            keep(column) || {
                self.load_bytes -= column.updates() * column.form.load_bytes();
                self.holds.leave_all(&column.holds);
                false
            }
        });
    }

    /// Frees the words that are needless or stale, and notes which records the combiner has.
    pub fn tidy_up(&mut self, shared: &mut Shared, sender: &mut Sender, stale: &Stale, hot: &mut HotRecords) {
        for (place, chore) in self.holds.chores.drain(..) {
            match chore {
                Chore::GiveBack(wave, words) => {
                    self.releases.add(place, words, Lock::held_by(sender.session.incarnation, wave))
                }
                Chore::Found(found, word) if stale.has(found.holder()) => {
                    self.releases.add(place, word, found)
                }
                Chore::LostTo(found) if stale.is_combiners(found) => hot.note(place),
                Chore::Found(..) | Chore::LostTo(_) => {}
            }
        }
        self.releases.send(shared, sender);
    }

    /// L3: no hold outlives its session. Returns the updates.
    pub fn abandon(&mut self) -> Queue {
        self.waves.abandon();
        let waves = std::mem::take(&mut self.waves);
        std::mem::replace(self, Locking { waves, ..Locking::default() }).updates
    }
}
