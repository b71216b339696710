//! How a link notices that it is silent, has stalled or crawls.

use super::{Link, broken};
use crate::frame;
use crate::machine::Call;
use crate::paths::Trial;
use crate::paths::stall_detector::{StallDetector, Step};
use crate::paths::timing::HASTE_AGAIN_AFTER;
use crate::waker::wait_for;
use farline_verbs::Fault;
use std::time::{Duration, Instant};

impl Link {
    /// Fails if the link has been silent for over `limit`, or has [stalled](crate::stall_detector). `looked` is
    /// a time before the socket was last found empty, so a process that was itself paused does not blame the link.
    pub fn watch(&mut self, limit: Duration, owes_response: bool, looked: Instant) -> Result<(), Fault> {
        self.time_silence(limit, owes_response, looked)?;
        if !owes_response {
            self.end_stall_detection();
            self.crawl_detector.reset();
            return Ok(());
        }
        let is_crawling = self.crawl_detector.needs_ping(looked);
        self.step_stall_detection(looked, is_crawling)
    }

    /// Fails only if the link has stalled. On its own, this watches a link that is sent nothing but pings.
    pub fn detect_stalls(&mut self, looked: Instant) -> Result<(), Fault> {
        self.step_stall_detection(looked, false)
    }

    /// If it `needs_ping` for another reason too, one does for both.
    fn step_stall_detection(&mut self, looked: Instant, mut needs_ping: bool) -> Result<(), Fault> {
        self.turn_standby();
        let is_hasty = self.hasty_from.is_some_and(|from| looked >= from) && self.is_established();
        let begin = if is_hasty { StallDetector::begin_in_haste } else { StallDetector::begin };
        let looked = looked.saturating_duration_since(self.opened);
        // Starting from `looked` may ping early, but saves every busy link a look at the clock.
        match self.stall_detector.get_or_insert(begin(looked)).step(looked) {
            None => {}
            Some(Step::Ping) => needs_ping = true,
            Some(Step::Standby) => {
                self.hasty_from = self.hasty_from.map(|_| self.opened + looked + HASTE_AGAIN_AFTER);
                if !self.is_held && self.pacer.take_trial(Call::Direct(self.address)) {
                    let standby = Link::open(self.address, &self.secret, self.purpose);
                    self.standby = standby.ok().map(|standby| Box::new(standby.paced_by(&self.pacer)));
                }
                self.standby.iter_mut().for_each(|standby| standby.begin_trial());
                self.turn_standby();
            }
            Some(Step::Replace) => {
                return Err(broken(self.address, "stalled, while a new link was answered"));
            }
        }
        if needs_ping {
            self.ping();
        }
        Ok(())
    }

    /// Notes that its peer is judged by it. One that has taken another's place gets no haste for a while.
    pub fn mark_as_judging(&mut self) {
        self.hasty_from.get_or_insert(self.opened + HASTE_AGAIN_AFTER * u32::from(self.has_echoed));
    }

    /// Whether it should be watched at the [`HASTY_WATCH_INTERVAL`](crate::paths::timing::HASTY_WATCH_INTERVAL).
    pub fn is_racing(&self, looked: Instant) -> bool {
        self.stall_detector.is_some_and(|it| it.is_racing(looked.saturating_duration_since(self.opened)))
    }

    /// The link to go on with after this one has failed, if a standby has found the agent well.
    pub fn into_successor(self) -> Option<Link> {
        self.standby.filter(|standby| standby.has_echoed).map(|standby| *standby)
    }

    /// For how long it had owed a response at `looked`, with no byte moving.
    pub fn quiet_for(&self, looked: Instant) -> Duration {
        self.stall_detector.map_or(Duration::ZERO, |stall_detector| {
            stall_detector.quiet_for(looked.saturating_duration_since(self.opened))
        })
    }

    /// For how long it had been [crawling](crate::paths::crawl_detector) at `looked`.
    pub fn crawling_for(&self, looked: Instant) -> Duration {
        self.crawl_detector.crawling_for(looked)
    }

    pub fn ping(&mut self) {
        self.connection.outbound.push(frame::header(frame::PING, 0, 0), &[]);
    }

    pub(super) fn end_stall_detection(&mut self) {
        self.stall_detector = None;
        self.standby = None;
    }

    /// Nobody waits on a standby's socket. It moves on whenever the link is watched.
    fn turn_standby(&mut self) {
        let Some(stall_detector) =
            self.stall_detector.as_mut().filter(|stall_detector| stall_detector.has_standby())
        else {
            return;
        };
        self.standby.take_if(|standby| {
            let readiness =
                wait_for([standby.interest()].into_iter(), Duration::ZERO).next().unwrap_or_default();
            standby.turn_on_trial(Trial::Packet, readiness).is_err()
        });
        match &self.standby {
            None => stall_detector.lose_standby(self.opened.elapsed()),
            Some(standby) if standby.has_echoed => stall_detector.hear_standby(self.opened.elapsed()),
            Some(_) => {}
        }
    }

    fn time_silence(&mut self, limit: Duration, owes_response: bool, looked: Instant) -> Result<(), Fault> {
        match self.silent_since {
            _ if !owes_response => self.silent_since = None,
            None if !self.can_send() => self.silent_since = Some(Instant::now()),
            Some(since) if looked.saturating_duration_since(since) > limit => {
                return Err(broken(self.address, format_args!("silent for {limit:?}")));
            }
            _ => {}
        }
        Ok(())
    }
}
