//! The requests for locks. Those that leave together are a `wave`, and several waves may be under way.
//!
//! Where a lock is two words of three, `lockers` says which two are asked for first. A request that takes much longer than
//! its wave's others is *late*, and its holds then ask for their third words (E10).

mod floors;
mod lockers;
mod wave;

pub use floors::Floors;

use super::holds::Holds;
use super::policy::{LATE_RATIO, LATE_WAVES_MAX, STRAGGLERS_ONE_IN, USUAL_TRIPS_AWAITED, WAVES_MAX};
use super::releases::Releases;
use super::request::Sender;
use super::usual::Usual;
use crate::Time;
use crate::client::closed_bound::ClosedBound;
use crate::client::context::{Shared, purpose};
use crate::map::COPIES;
use crate::model::ids::{CutNumber, WaveNumber};
use crate::model::slot::Lock;
use crate::timing::STRAGGLING_MARGIN;
use farline_verbs::rules::Rule;
use lockers::Lockers;
use wave::Wave;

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
    lockers: Lockers,
    /// Where members may lag, the cut that the last wave to be timed has found closed.
    closed: CutNumber,
}

impl Waves {
    pub fn next_number(&self) -> WaveNumber {
        self.last.next()
    }

    /// A replica that stands still takes up no room, or it would stop the locks that can do without it.
    pub fn has_room(&self) -> bool {
        let count = self.under_way.len();
        count < WAVES_MAX
            || (count < LATE_WAVES_MAX
                && self.under_way.iter().filter(|it| it.awaited() > 0).count() < WAVES_MAX)
    }

    pub fn usual_trip(&self) -> Time {
        self.usual_trip.get()
    }

    pub fn is_idle(&self) -> bool {
        self.under_way.is_empty()
    }

    pub fn oldest_sent(&self) -> Option<Time> {
        self.under_way.first().map(|wave| wave.sent)
    }

    pub fn has(&self, serial: u32) -> bool {
        self.under_way.iter().any(|wave| wave.serial == serial)
    }

    /// Asks for the unsent holds, and returns how many users they have. `has_losers` says whether some are for updates that have missed a lock before.
    pub fn send(
        &mut self,
        shared: &mut Shared,
        sender: &mut Sender,
        holds: &mut Holds,
        assured_until: Time,
        has_losers: bool,
    ) -> usize {
        self.last = self.last.next();
        let (mut wave, view) = (self.spare.pop().unwrap_or_default(), sender.view);
        (wave.number, wave.serial, wave.sent) = (self.last, shared.serials.take(purpose::BATCH), shared.now);
        wave.is_assured = shared.now < assured_until;
        wave.lock = Lock::held_by(sender.session.incarnation, wave.number);
        let may_lag = view.lagging_max > 0 && Rule::D4.holds();
        wave.lagging = may_lag.then(|| (view.map().sequencer(), ClosedBound::new(view.lagging_max)));
        wave.closed_before = self.closed.max(shared.seen);
        if view.lagging_max > 0 {
            self.lockers.weigh(view);
        }
        let users = wave.send(sender, holds, &self.lockers);
        // The replicas may be too few to show how far they should be. That matters only once a lock has been missed.
        if may_lag && has_losers && wave.requests() <= view.lagging_max {
            wave.ask_what_has_closed(sender);
        }
        if users > 0 {
            let late_at = shared.now + USUAL_TRIPS_AWAITED * self.usual_trip.get() + STRAGGLING_MARGIN;
            self.awaited = Some(Awaited { number: wave.number, users, late_at });
        }
        self.under_way.push(wave);
        users
    }

    pub fn repeat(&self, sender: &mut Sender, serial: u32, number: usize) {
        self.under_way
            .iter()
            .filter(|wave| wave.serial == serial)
            .for_each(|wave| wave.request(sender, number));
    }

    /// Returns how many users the holds have that this answers.
    pub fn on_response(
        &mut self,
        holds: &mut Holds,
        releases: &mut Releases,
        (serial, number): (u32, usize),
        words: &[u64],
    ) -> usize {
        let Some(wave) = self.under_way.iter_mut().rfind(|wave| wave.serial == serial) else { return 0 };
        let (users, returned) = wave.on_response(holds, releases, number, words);
        returned.into_iter().for_each(|member| self.lockers.note_return(member));
        if wave.is_assured {
            self.floors
                .note(wave.number, wave.lagging.as_ref().map_or(CutNumber(0), |(_, bound)| bound.get()));
        }
        users
    }

    /// To be called in each turn, since a response is taken before the clock is read. Returns how many users the holds have
    /// that have missed for want of a late word.
    pub fn drive(&mut self, shared: &mut Shared, sender: &Sender, holds: &mut Holds) -> usize {
        let (now, lagging_max, mut users) = (shared.now, sender.view.lagging_max, 0);
        for wave in &mut self.under_way {
            if lagging_max > 0 {
                // As many may be late as may lag. If more are, it is the writer or the whole cluster that is slow.
                let may_be_late = lagging_max.max(wave.requests() / COPIES);
                // A hold that takes turns has one request, which may have no other to be measured by.
                let has_waited_alone = wave.takes_turns
                    && wave.patience.is_none()
                    && shared.is_due(wave.sent + USUAL_TRIPS_AWAITED * self.usual_trip.get());
                let can_tell = wave.awaited() < wave.requests() || has_waited_alone;
                if wave.patience.is_none() && wave.awaited() <= may_be_late && can_tell {
                    let trip = self.usual_trip.get().max(now - wave.sent);
                    wave.patience = Some(trip + trip / LATE_RATIO + STRAGGLING_MARGIN);
                }
                let (missed, next_late) = wave.go_round(now, holds, &mut self.lockers);
                shared.wake = shared.wake.min(next_late);
                users += missed;
            }
            let has_only_stragglers = wave.awaited() * STRAGGLERS_ONE_IN <= wave.requests();
            if has_only_stragglers && !std::mem::replace(&mut wave.is_timed, true) {
                self.usual_trip.note(now - wave.sent);
                let found = wave.lagging.as_ref().map(|(_, bound)| bound.get());
                self.closed = found.filter(|&cut| cut < CutNumber::END).unwrap_or(self.closed);
                if let Some(awaited) = self.awaited.as_mut().filter(|awaited| awaited.number == wave.number) {
                    awaited.late_at = awaited.late_at.min(now + STRAGGLING_MARGIN);
                }
            }
            self.awaited.take_if(|awaited| awaited.number == wave.number && wave.awaited() == 0);
        }
        self.spare.extend(self.under_way.extract_if(.., |wave| wave.is_over()));
        self.spare.truncate(WAVES_MAX);
        users
    }

    /// Asks for the further words that are needed.
    pub fn send_further(&mut self, shared: &mut Shared, sender: &mut Sender, holds: &mut Holds) {
        for wave in self.under_way.iter_mut().filter(|wave| wave.has_lacking()) {
            wave.send_further(shared.now, sender, holds);
            // In the next turn it may be over, or be given its patience.
            shared.wake = shared.now;
        }
    }

    /// The session has ended, so no response to these is of use.
    pub fn abandon(&mut self) {
        self.spare.append(&mut self.under_way);
        (self.awaited, self.floors, self.lockers, self.closed) = Default::default();
    }
}
