//! The requests for locks. Those that leave together are a *wave*, and several waves may be under way.
//!
//! A request CASes some lock words at their primary, and fetches what is needed of each record behind that (L1).
//! It never waits for a lock.

use super::copies::Fetch;
use super::holds::{HoldIndex, Holds, State};
use super::policy::{STRAGGLERS_ONE_IN, STRAGGLING_MARGIN, USUAL_TRIPS_AWAITED, WAVES_MAX};
use super::request::{Kind, Sender};
use super::usual::Usual;
use crate::Time;
use crate::client::context::{Shared, purpose};
use crate::client::operation::PREFETCH_AHEAD;
use crate::model::ids::WaveNumber;
use crate::model::slot::{LOCK_OFFSET, Lock};
use crate::wire::fanout::{Fanout, Part};
use crate::wire::layout;

#[derive(Debug, Default)]
struct Wave {
    number: WaveNumber,
    serial: u32,
    sent: Time,
    /// What it puts in a lock word.
    lock: Lock,
    is_assured: bool,
    fanout: Fanout,
    /// For each of its parts.
    fetches: Vec<Fetch>,
    unanswered: usize,
    /// Whether its trip has been timed.
    is_timed: bool,
}

/// The last wave that left for updates, while it has requests out.
#[derive(Clone, Copy, Debug)]
pub struct Awaited {
    number: WaveNumber,
    /// How many updates its holds had, counting each once for every hold.
    pub users: usize,
    /// From then on, only those wait for it.
    pub late_at: Time,
}

#[derive(Debug, Default)]
pub struct Waves {
    last: WaveNumber,
    /// Oldest first.
    under_way: Vec<Wave>,
    spare: Vec<Wave>,
    pub awaited: Option<Awaited>,
    /// How long all but the stragglers of a wave take.
    usual_trip: Usual,
}

impl Waves {
    pub fn next_number(&self) -> WaveNumber {
        self.last.next()
    }

    pub fn has_room(&self) -> bool {
        self.under_way.len() < WAVES_MAX
    }

    pub fn oldest_sent(&self) -> Option<Time> {
        self.under_way.first().map(|wave| wave.sent)
    }

    pub fn has(&self, serial: u32) -> bool {
        self.under_way.iter().any(|wave| wave.serial == serial)
    }

    /// Asks for the unsent holds.
    pub fn send(&mut self, shared: &mut Shared, sender: &mut Sender, holds: &mut Holds, assured_until: Time) {
        if holds.unsent.is_empty() {
            return;
        }
        self.last = self.last.next();
        let (mut wave, view, mut users) = (self.spare.pop().unwrap_or_default(), sender.view, 0);
        (wave.number, wave.serial, wave.sent) = (self.last, shared.serials.take(purpose::BATCH), shared.now);
        (wave.is_assured, wave.is_timed) = (shared.now < assured_until, false);
        wave.lock = Lock::held_by(sender.session.incarnation, wave.number);
        wave.fanout.clear();
        let mut unsent = std::mem::take(&mut holds.unsent);
        for index in unsent.drain(..) {
            let hold = &mut holds[index];
            (hold.state, hold.wave) = (State::Asked, wave.number);
            users += hold.users as usize;
            wave.fanout.push(view.map().primary(hold.place.shard), hold.place, hold.place.offset, index.0);
        }
        holds.unsent = unsent;
        let read_words =
            |part: &Part| part.items.iter().fold(0, |all, &item| all | holds[HoldIndex(item)].read_words);
        wave.fetches.clear();
        wave.fetches.extend(wave.fanout.parts().iter().map(|part| Fetch::of(read_words(part))));
        wave.unanswered = wave.fanout.parts().len();
        (0..wave.unanswered).for_each(|index| wave.request(sender, holds, index));
        if users > 0 {
            let late_at = shared.now + USUAL_TRIPS_AWAITED * self.usual_trip.get() + STRAGGLING_MARGIN;
            self.awaited = Some(Awaited { number: wave.number, users, late_at });
        }
        self.under_way.push(wave);
    }

    pub fn repeat(&self, sender: &mut Sender, holds: &Holds, serial: u32, index: usize) {
        self.under_way
            .iter()
            .filter(|wave| wave.serial == serial)
            .for_each(|wave| wave.request(sender, holds, index));
    }

    /// Returns how many users the holds have that this answers.
    pub fn on_response(&mut self, holds: &mut Holds, serial: u32, index: usize, words: &[u64]) -> usize {
        let Some(wave) = self.under_way.iter_mut().rfind(|wave| wave.serial == serial) else { return 0 };
        assert!(wave.unanswered > 0, "a wave got more responses than it made requests");
        wave.unanswered -= 1;
        wave.take_answers(holds, index, words)
    }

    /// To be called in each turn, since a response is taken before the clock is read.
    pub fn note_progress(&mut self, now: Time) {
        for wave in &mut self.under_way {
            let has_only_stragglers = wave.unanswered * STRAGGLERS_ONE_IN <= wave.fanout.parts().len();
            if has_only_stragglers && !std::mem::replace(&mut wave.is_timed, true) {
                self.usual_trip.note(now - wave.sent);
                if let Some(awaited) = self.awaited.as_mut().filter(|awaited| awaited.number == wave.number) {
                    awaited.late_at = awaited.late_at.min(now + STRAGGLING_MARGIN);
                }
            }
        }
        for wave in self.under_way.extract_if(.., |wave| wave.unanswered == 0) {
            self.awaited.take_if(|awaited| awaited.number == wave.number);
            self.spare.push(wave);
        }
    }

    /// The session has ended, so no response to these is of use.
    pub fn abandon(&mut self) {
        self.spare.append(&mut self.under_way);
        self.awaited = None;
    }
}

impl Wave {
    #[inline]
    fn request(&self, sender: &mut Sender, holds: &Holds, index: usize) {
        let part = &self.fanout.parts()[index];
        let (region, mut request) = (
            layout::table_region(part.place.table),
            sender.request(part.member, self.serial, Kind::Lock(index)),
        );
        let offsets = part.offsets.iter().map(|offset| offset + LOCK_OFFSET);
        request.compare_and_swap(region, Lock::FREE.0, self.lock.0, offsets);
        self.fetches[index].request(
            &mut request,
            region,
            part.items.iter().map(|&item| &holds[HoldIndex(item)]),
        );
    }

    fn take_answers(&mut self, holds: &mut Holds, index: usize, words: &[u64]) -> usize {
        let part = &self.fanout.parts()[index];
        let fetch = self.fetches[index];
        let (found, mut rest) = words.split_at(part.items.len());
        let mut users = 0;
        let mut later = part.items.iter().copied().map(HoldIndex).skip(2 * PREFETCH_AHEAD);
        for (index, &found) in part.items.iter().copied().map(HoldIndex).zip(found) {
            holds.prefetch(later.next());
            let hold = &mut holds[index];
            assert_eq!(
                (hold.state, hold.wave),
                (State::Asked, self.number),
                "a hold lasts until it is answered"
            );
            let is_untorn = fetch.take(hold, &mut rest);
            // A CAS that is repeated may find that the first one had landed. By L2, no other puts that word there.
            if Lock(found) == Lock::FREE || Lock(found).wanted() == self.lock.wanted() {
                hold.state = State::Won;
            } else {
                (hold.state, hold.is_assured) = (State::Lost(Lock(found)), self.is_assured);
                hold.is_untorn = is_untorn;
            }
            users += hold.users as usize;
            holds.end_if_unused(index);
        }
        users
    }
}
