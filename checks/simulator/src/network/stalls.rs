//! How an endpoint gives up a link that says nothing: after a long silence, or sooner by the fabric's own stall detector.

use super::link::{Link, LinkId, Outward};
use super::{LinkEvent, Network};
use crate::diary::Detail;
use crate::stage::{Event, Health, Stage};
use farline_transport::stall_detector::{StallDetector, Step};
use farline_transport::{SILENCE_LIMIT, WATCH_INTERVAL};

/// A real standby connects, shakes hands, may set TLS up, and is pinged. Here each of those trips is a ping.
const STANDBY_TRIPS: u32 = 5;

impl Network {
    pub(super) fn check_silence(&mut self, stage: &mut Stage, id: LinkId) -> bool {
        let link = &mut self.links[id];
        // A process that was itself away does not blame the link.
        let limit = link.silent_since.max(stage[link.caller].woke) + SILENCE_LIMIT;
        if !link.owes_response() || stage[link.caller].health == Health::Dead {
            link.is_timed = false;
        } else if !stage[link.caller].thread_runs() {
            return false;
        } else if limit > stage.now {
            stage.schedule(limit, Event::Link(LinkEvent::CheckSilence(id)));
        } else {
            stage.diary.count("fabric: link broken by silence");
            link.fail(stage, "silent");
            link.lose_suffix(stage);
        }
        true
    }

    /// Looks as seldom as a real endpoint may, and a slow one less often still.
    pub(super) fn detect_stalls(&mut self, stage: &mut Stage, id: LinkId) -> bool {
        let link = &mut self.links[id];
        let caller = link.caller;
        link.is_watched = link.owes_response() && stage[caller].health != Health::Dead;
        let is_watched = link.is_watched;
        if let Some(standby) = link.standby.take_if(|_| !is_watched || link.stall_detector.is_none()) {
            self.links[standby].is_broken = true;
            self.links[standby].revoke();
        }
        if !is_watched {
            return true;
        }
        if !stage[caller].thread_runs() {
            return false;
        }
        let next = stage.now + WATCH_INTERVAL + stage.drag(caller);
        stage.schedule(next, Event::Link(LinkEvent::DetectStalls(id)));
        self.turn_standby(stage, id);
        let link = &mut self.links[id];
        let address = link.address;
        match link.stall_detector.get_or_insert(StallDetector::begin(stage.now)).step(stage.now) {
            None => {}
            Some(Step::Ping) => self.ping(stage, id),
            Some(Step::Standby) => {
                stage.diary.count("fabric: standby opened");
                let standby = self.links.add(Link::new(caller, address, Vec::new()));
                self.links[id].standby = Some(standby);
                self.ping_standby(stage, standby);
            }
            // The standby need not be kept, since a new link costs nothing here.
            Some(Step::Replace) => {
                stage.tell(Detail::Faults, format_args!("{caller:?} to {address} is replaced"));
                stage.diary.count("fabric: stalled link replaced");
                link.fail(stage, "stalled");
                link.lose_suffix(stage);
            }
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
        } else if pongs == STANDBY_TRIPS {
            self.links[id]
                .stall_detector
                .iter_mut()
                .for_each(|stall_detector| stall_detector.hear_standby(stage.now));
        } else if pongs == pings {
            self.ping_standby(stage, standby);
        }
    }

    fn ping_standby(&mut self, stage: &mut Stage, standby: LinkId) {
        self.ping(stage, standby);
        if self.flaps(stage) {
            self.reset(stage, standby);
        }
    }

    fn ping(&mut self, stage: &mut Stage, id: LinkId) {
        self.links[id].pings += 1;
        self.dispatch(stage, id, Outward::Ping);
    }
}
