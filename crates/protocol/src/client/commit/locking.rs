//! The updates that wait for their locks, and all that the writer has under way for them.

use super::copies::Need;
use super::holds::{Chore, Holds, State};
use super::hot::HotRecords;
use super::pending::Boxed;
use super::releases::Releases;
use super::request::Sender;
use super::stale::Stale;
use super::waves::Waves;
use crate::Time;
use crate::client::context::Shared;
use crate::client::operation::PREFETCH_AHEAD;
use crate::model::slot::Lock;

#[derive(Debug, Default)]
pub struct Locking {
    /// In the order in which they were admitted.
    pub updates: Vec<Boxed>,
    pub load_bytes: usize,
    /// About how many of them have come to have all their answers since they were last looked at. It is zero only if none has.
    pub news: usize,
    pub holds: Holds,
    pub waves: Waves,
    pub releases: Releases,
    /// Whether the next wave is for some update that has missed a lock.
    has_losers: bool,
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

    /// Gives the update a hold for each lock that it needs. [`send_wave`](Self::send_wave) must follow in the same turn.
    #[inline]
    pub fn admit(&mut self, now: Time, mut boxed: Boxed) {
        let (pending, mut is_answered) = (&mut *boxed, true);
        pending.holds.clear();
        let place = |at: usize| pending.form.locked().get(at).map(|it| pending.places[it.record as usize]);
        for (at, locked) in pending.form.locked().iter().enumerate() {
            self.holds.prefetch_bucket(place(at + 2 * PREFETCH_AHEAD));
            self.holds.prefetch_for(place(at + PREFETCH_AHEAD));
            let need = Need { lines: locked.lines, read_words: locked.read_words };
            let index = self.holds.join(pending.places[locked.record as usize], need);
            is_answered &= self.holds[index].state == State::Won;
            pending.holds.push(index);
        }
        pending.tried = now;
        pending.wave = if pending.losses == 0 { self.waves.next_number() } else { pending.wave };
        self.has_losers |= pending.losses > 0;
        self.news += usize::from(is_answered);
        self.load_bytes += pending.form.load_bytes();
        self.updates.push(boxed);
    }

    pub fn send_wave(&mut self, shared: &mut Shared, sender: &mut Sender, assured_until: Time) {
        self.waves.send(shared, sender, &mut self.holds, assured_until, std::mem::take(&mut self.has_losers));
    }

    /// Drops the updates that are not to be kept. They have sent nothing but CASes.
    pub fn retain(&mut self, mut keep: impl FnMut(&Boxed) -> bool) {
        for pending in self.updates.extract_if(.., |pending| !keep(pending)) {
            self.load_bytes -= pending.form.load_bytes();
            pending.holds.iter().for_each(|&index| self.holds.leave(index));
        }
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
    pub fn abandon(&mut self) -> Vec<Boxed> {
        self.waves.abandon();
        let waves = std::mem::take(&mut self.waves);
        std::mem::replace(self, Locking { waves, ..Locking::default() }).updates
    }
}
