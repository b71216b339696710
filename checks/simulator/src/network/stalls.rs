//! How an endpoint or a relay gives up a link that says nothing: after a long silence, or sooner by the fabric's own stall detector.

use super::link::{Link, LinkId, Outward, Purpose};
use super::{LinkEvent, Network};
use crate::diary::Detail;
use crate::stage::{Event, Health, Stage};
use farline_transport::stall_detector::{StallDetector, Step};
use farline_transport::{SILENCE_LIMIT, WATCH_INTERVAL};

/// A real standby connects, shakes hands, may set TLS up, and is pinged. Here each of those trips is a ping.
pub const STANDBY_TRIPS: u32 = 5;

impl Network {
    /// To be called before an answer comes to be owed on a link.
    pub(super) fn watch(&mut self, stage: &mut Stage, id: LinkId) {
        let was_idle = !self.owes_response(id);
        let link = &mut self.links[id];
        if was_idle {
            (link.silent_since, link.quiet_since) = (stage.now, stage.now);
        }
        if !std::mem::replace(&mut link.is_timed, true) {
            stage.schedule(stage.now + SILENCE_LIMIT, Event::Link(LinkEvent::CheckSilence(id)));
        }
        if !std::mem::replace(&mut link.is_watched, true) {
            stage.schedule(stage.now + WATCH_INTERVAL, Event::Link(LinkEvent::DetectStalls(id)));
        }
    }

    pub(super) fn owes_request(&self, id: LinkId) -> bool {
        match self.links[id].purpose {
            Purpose::Uplink => self.links[id].forwarded > 0,
            Purpose::Direct | Purpose::ToRelay => self.links[id].owed > 0,
        }
    }

    pub(super) fn owes_response(&self, id: LinkId) -> bool {
        !self.links[id].rpcs.is_empty() || self.owes_request(id)
    }

    fn give_up(&mut self, stage: &mut Stage, id: LinkId, why: &'static str) {
        let Link { caller, address, purpose, .. } = self.links[id];
        stage.tell(Detail::Faults, format_args!("{caller:?} to {address} ({purpose:?}), {why}"));
        stage.diary.count(why);
        self.fail(stage, id, why);
        self.lose_suffix(stage, id);
    }

    pub(super) fn has_answered(&self, standby: LinkId) -> bool {
        self.links[standby].pongs == STANDBY_TRIPS
    }

    pub(super) fn check_silence(&mut self, stage: &mut Stage, id: LinkId) -> bool {
        let owes_response = self.owes_response(id);
        let link = &mut self.links[id];
        // A process that was itself away does not blame the link.
        let limit = link.silent_since.max(stage[link.caller].woke) + SILENCE_LIMIT;
        if !owes_response || stage[link.caller].health == Health::Dead {
            link.is_timed = false;
        } else if !link.is_tended(stage) {
            return false;
        } else if limit > stage.now {
            stage.schedule(limit, Event::Link(LinkEvent::CheckSilence(id)));
        } else {
            self.give_up(stage, id, "fabric: link broken by silence");
        }
        true
    }

    /// Looks as seldom as a real endpoint may, and a slow one less often still.
    pub(super) fn detect_stalls(&mut self, stage: &mut Stage, id: LinkId) -> bool {
        let owes_response = self.owes_response(id);
        let link = &mut self.links[id];
        let (caller, purpose) = (link.caller, link.purpose);
        // A relay is also looked at while it owes nothing, since that is when its lag wears off. A bridged
        // link keeps looking for the direct way.
        link.is_watched = (owes_response || purpose == Purpose::ToRelay || link.bridge.is_some())
            && !link.is_broken
            && stage[caller].health != Health::Dead;
        link.stall_detector.take_if(|_| !owes_response);
        let is_watched = link.is_watched;
        if let Some(standby) = link.standby.take_if(|_| !is_watched || link.stall_detector.is_none()) {
            self.links[standby].is_broken = true;
            self.links[standby].outward.clear();
        }
        if !is_watched {
            return true;
        }
        if !self.links[id].is_tended(stage) {
            return false;
        }
        let next = stage.now + WATCH_INTERVAL + stage.drag(caller);
        stage.schedule(next, Event::Link(LinkEvent::DetectStalls(id)));
        if let Some(why) = self
            .judge_relay(stage, id)
            .or_else(|| self.judge_gateway(stage, id))
            .or_else(|| self.scout(stage, id))
        {
            self.give_up(stage, id, why);
        }
        if !self.owes_response(id) {
            return true;
        }
        self.turn_standby(stage, id);
        let link = &mut self.links[id];
        let address = link.address;
        match link.stall_detector.get_or_insert(StallDetector::begin(stage.now)).step(stage.now) {
            None => {}
            Some(Step::Ping) => self.ping(stage, id),
            Some(Step::Standby) => {
                stage.diary.count("fabric: standby opened");
                let standby = self.links.add(Link::new(purpose, caller, address, stage.now));
                self.links[id].standby = Some(standby);
                self.ping_standby(stage, standby);
            }
            // The standby need not be kept, since a new link costs nothing here.
            Some(Step::Replace) => self.give_up(stage, id, "fabric: stalled link replaced"),
        }
        true
    }

    fn turn_standby(&mut self, stage: &mut Stage, id: LinkId) {
        let Some(standby) = self.links[id].standby else { return };
        let Link { pings, pongs, is_broken, .. } = self.links[standby];
        if is_broken {
            self.links[id].standby = None;
            self.links[id]
                .stall_detector
                .iter_mut()
                .for_each(|stall_detector| stall_detector.lose_standby(stage.now));
        } else if self.has_answered(standby) {
            self.links[id]
                .stall_detector
                .iter_mut()
                .for_each(|stall_detector| stall_detector.hear_standby(stage.now));
        } else if pongs == pings {
            self.ping_standby(stage, standby);
        }
    }

    pub(super) fn ping_standby(&mut self, stage: &mut Stage, standby: LinkId) {
        self.ping(stage, standby);
        if self.flaps(stage) {
            self.reset(stage, standby);
        }
    }

    pub(super) fn ping(&mut self, stage: &mut Stage, id: LinkId) {
        self.links[id].pings += 1;
        self.dispatch(stage, id, Outward::Ping);
    }
}
