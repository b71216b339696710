//! The requests for locks. Those that leave together are a *wave*, and several waves may be under way.
//!
//! A request CASes some lock words at their primary, and fetches what is needed of each record behind that (L1).
//! It never waits for a lock.

mod floors;

pub use floors::Floors;

use super::copies::Fetch;
use super::holds::{HoldIndex, Holds, State};
use super::policy::{STRAGGLERS_ONE_IN, STRAGGLING_MARGIN, USUAL_TRIPS_AWAITED, WAVES_MAX};
use super::request::{Kind, Sender};
use super::usual::Usual;
use crate::Time;
use crate::client::closed_bound::ClosedBound;
use crate::client::context::{Shared, purpose};
use crate::client::operation::PREFETCH_AHEAD;
use crate::model::ids::{CutNumber, MemberIndex, WaveNumber};
use crate::model::slot::{LOCK_OFFSET, Lock};
use crate::wire::fanout::{Fanout, Part};
use crate::wire::layout::{self, CONTROL, control};
use farline_verbs::rules::Rule;

#[derive(Debug, Default)]
struct Wave {
    number: WaveNumber,
    serial: u32,
    sent: Time,
    /// What it puts in a lock word.
    lock: Lock,
    is_assured: bool,
    /// D4: where members may lag, the sequencer, and a cut with all that was acknowledged before the wave left.
    lagging: Option<(MemberIndex, ClosedBound)>,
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
    /// Of the waves that were assured.
    pub floors: Floors,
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

    /// Asks for the unsent holds. `has_losers` says whether some are for updates that have missed a lock before.
    pub fn send(
        &mut self,
        shared: &mut Shared,
        sender: &mut Sender,
        holds: &mut Holds,
        assured_until: Time,
        has_losers: bool,
    ) {
        if holds.unsent.is_empty() {
            return;
        }
        self.last = self.last.next();
        let (mut wave, view, mut users) = (self.spare.pop().unwrap_or_default(), sender.view, 0);
        (wave.number, wave.serial, wave.sent) = (self.last, shared.serials.take(purpose::BATCH), shared.now);
        (wave.is_assured, wave.is_timed) = (shared.now < assured_until, false);
        wave.lock = Lock::held_by(sender.session.incarnation, wave.number);
        let may_lag = view.lagging_max > 0 && Rule::D4.holds();
        wave.lagging = may_lag.then(|| (view.map().sequencer(), ClosedBound::new(view.lagging_max)));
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
        // The primaries may be too few to show how far they should be. That matters only once a lock has been missed.
        if may_lag && has_losers && wave.unanswered <= view.lagging_max {
            wave.request(sender, holds, wave.unanswered);
            wave.unanswered += 1;
        }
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
        let mut users = 0;
        if index < wave.fanout.parts().len() {
            users = wave.take_answers(holds, index, words);
        } else if let Some((_, bound)) = &mut wave.lagging {
            bound.note_closed(CutNumber(words[0]));
        }
        if wave.is_assured {
            self.floors
                .note(wave.number, wave.lagging.as_ref().map_or(CutNumber(0), |(_, bound)| bound.get()));
        }
        users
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
        (self.awaited, self.floors) = Default::default();
    }
}

impl Wave {
    /// The request after the last part asks the sequencer which cut has closed.
    #[inline]
    fn request(&self, sender: &mut Sender, holds: &Holds, index: usize) {
        let kind = Kind::Lock(index);
        let Some(part) = self.fanout.parts().get(index) else {
            let sequencer = sender.view.map().sequencer();
            sender.request(sequencer, self.serial, kind).read(CONTROL, 1, [control::CLOSED]);
            return;
        };
        let (region, mut request) =
            (layout::table_region(part.place.table), sender.request(part.member, self.serial, kind));
        let offsets = part.offsets.iter().map(|offset| offset + LOCK_OFFSET);
        request.compare_and_swap(region, Lock::FREE.0, self.lock.0, offsets);
        if self.lagging.is_some() {
            request.read(CONTROL, 2, [control::APPLIED]).fence();
        }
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
        let (mut applied, mut users) = (CutNumber::END, 0);
        if let Some((sequencer, bound)) = &mut self.lagging {
            applied = CutNumber(rest[0]);
            bound.note_applied(part.member, applied);
            if part.member == *sequencer {
                bound.note_closed(CutNumber(rest[1]));
            }
            rest = &rest[2..];
        }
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
                hold.applied = is_untorn.then_some(applied);
            }
            users += hold.users as usize;
            holds.end_if_unused(index);
        }
        users
    }
}
