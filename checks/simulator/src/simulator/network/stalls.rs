//! How an endpoint gives up a link that says nothing: after a long silence, or sooner by the fabric's own vigil.

use super::link::{Link, LinkId, Outward};
use super::{LinkEvent, Network};
use crate::simulator::diary::Detail;
use crate::simulator::stage::{Event, Health, Stage};
use farline_transport::vigil::{Step, Vigil};
use farline_transport::{SILENCE_LIMIT, WATCH_INTERVAL};

/// A real scout connects, shakes hands, may set TLS up, and is pinged. Here each of those trips is a ping.
const SCOUT_TRIPS: u32 = 5;

impl Network {
    pub(super) fn check_silence(&mut self, stage: &mut Stage, id: LinkId) -> bool {
        let link = &mut self.links[id];
        // A process that was itself away does not blame the link.
        let limit = link.silent_since.max(stage[link.caller].woke) + SILENCE_LIMIT;
        if !link.owes_answer() || stage[link.caller].health == Health::Dead {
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
    pub(super) fn keep_vigil(&mut self, stage: &mut Stage, id: LinkId) -> bool {
        let link = &mut self.links[id];
        let caller = link.caller;
        link.is_watched = link.owes_answer() && stage[caller].health != Health::Dead;
        let is_watched = link.is_watched;
        if let Some(scout) = link.scout.take_if(|_| !is_watched || link.vigil.is_none()) {
            self.links[scout].is_broken = true;
            self.links[scout].revoke();
        }
        if !is_watched {
            return true;
        }
        if !stage[caller].thread_runs() {
            return false;
        }
        let next = stage.now + WATCH_INTERVAL + stage.drag(caller);
        stage.schedule(next, Event::Link(LinkEvent::KeepVigil(id)));
        self.turn_scout(stage, id);
        let link = &mut self.links[id];
        let address = link.address;
        match link.vigil.get_or_insert(Vigil::begin(stage.now)).step(stage.now) {
            None => {}
            Some(Step::Ping) => self.ping(stage, id),
            Some(Step::Scout) => {
                stage.diary.count("fabric: scout opened");
                let scout = self.links.add(Link::new(caller, address, Vec::new()));
                self.links[id].scout = Some(scout);
                self.ping_scout(stage, scout);
            }
            // The scout need not be kept, since a new link costs nothing here.
            Some(Step::Replace) => {
                stage.tell(Detail::Faults, format_args!("{caller:?} to {address} is replaced"));
                stage.diary.count("fabric: stalled link replaced");
                link.fail(stage, "stalled");
                link.lose_suffix(stage);
            }
        }
        true
    }

    fn turn_scout(&mut self, stage: &mut Stage, id: LinkId) {
        let Some(scout) = self.links[id].scout else { return };
        let Link { pings, pongs, is_broken, .. } = self.links[scout];
        if is_broken {
            self.links[id].scout = None;
            self.links[id].vigil.iter_mut().for_each(|vigil| vigil.lose_scout(stage.now));
        } else if pongs == SCOUT_TRIPS {
            self.links[id].vigil.iter_mut().for_each(|vigil| vigil.hear_scout(stage.now));
        } else if pongs == pings {
            self.ping_scout(stage, scout);
        }
    }

    fn ping_scout(&mut self, stage: &mut Stage, scout: LinkId) {
        self.ping(stage, scout);
        if self.flaps(stage) {
            self.reset(stage, scout);
        }
    }

    fn ping(&mut self, stage: &mut Stage, id: LinkId) {
        self.links[id].pings += 1;
        self.dispatch(stage, id, Outward::Ping);
    }
}
