//! What faults do to links and to the frames on them.

use super::Network;
use super::link::{Homeward, LinkId, Purpose};
use crate::diary::Detail;
use crate::faults::script::LinkPart;
use crate::stage::{Health, ProcessId, Stage};
use farline_protocol::Time;
use std::net::SocketAddr;
use std::time::Duration;

/// While links flap, one frame in so many has its link reset behind it.
const FLAPPING_RESET_ONE_IN: u32 = 40;
/// A link to a relay never leaves its machine, and is reset so many times more seldom.
const LOCAL_RESET_ONE_IN: u32 = 20;
/// While links fray, one of a worker's frames in so many starts a burst of resets on its queue.
const FRAYING_BURST_ONE_IN: u32 = 30;
/// Twice as many resets in one batch as make a writer join again.
const BURST_RESETS_MAX: u32 = 10;

/// What the peers of a process that ends get to hear.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Farewell {
    /// Its machine closes its links, and refuses new ones.
    Reset,
    /// Its machine has gone too.
    Silence,
}

impl Network {
    /// To be called behind every frame that is sent.
    pub(super) fn reset_if_unsteady(&mut self, stage: &mut Stage, id: LinkId) {
        let is_local = self.links[id].purpose == Purpose::ToRelay;
        if self.flaps(stage) && (!is_local || stage.dice.one_in(LOCAL_RESET_ONE_IN)) {
            self.reset(stage, id);
        } else if self.fraying > 0 && !is_local {
            self.fray(stage, id);
        }
    }

    pub(super) fn flaps(&self, stage: &mut Stage) -> bool {
        self.flapping > 0 && stage.dice.one_in(FLAPPING_RESET_ONE_IN)
    }

    /// A burst makes a writer join again while an earlier batch is on its way into a cut (R8). And the agent
    /// sits on what it had taken for so long that the writer has come round to that place in its inbox (R1).
    fn fray(&mut self, stage: &mut Stage, id: LinkId) {
        let link = &self.links[id];
        let is_for_workers = stage[link.caller].is_worker() || link.purpose == Purpose::Uplink;
        let resets_left = self.bursts.entry((link.caller, link.address)).or_default();
        if *resets_left == 0 && is_for_workers && stage.dice.one_in(FRAYING_BURST_ONE_IN) {
            *resets_left = stage.dice.u32(1..=BURST_RESETS_MAX);
        }
        if *resets_left > 0 {
            *resets_left -= 1;
            self.reset(stage, id);
            self.hold_up(id, stage.now + lingering(stage));
        }
    }

    /// An open link, which for a worker may be its relay's uplink. Of several, the one that owes an answer.
    pub fn link_between(&self, caller: ProcessId, address: SocketAddr) -> Option<LinkId> {
        let own = self
            .links
            .ids()
            .filter(|&id| self.links[id].caller == caller && self.links[id].purpose == Purpose::Direct);
        let queues = self.queues.iter().filter(|queue| queue.caller == caller && !queue.is_broken);
        let is_open = |&id: &LinkId| self.links[id].address == address && !self.links[id].is_broken;
        queues
            .filter_map(|queue| queue.uplink)
            .chain(own)
            .filter(is_open)
            .min_by_key(|&id| !self.owes_response(id))
    }

    /// Stops the agent's work on all that has come by a link.
    fn hold_up(&mut self, id: LinkId, until: Time) {
        for &queue in self.links[id].queues.iter().filter(|_| self.links[id].purpose != Purpose::ToRelay) {
            self.queues[queue].service.hold_up(until);
        }
    }

    /// Loses all but a first part of the frames that are on their way out, and now and then everything.
    pub(super) fn lose_suffix(&mut self, stage: &mut Stage, id: LinkId) {
        let link = &mut self.links[id];
        link.outward.truncate(stage.dice.usize(..=link.outward.len()));
        if stage.dice.one_in(3) {
            link.outward.clear();
            // What a relay has taken goes on without its endpoint.
            if link.purpose != Purpose::ToRelay {
                link.queues.clone().into_iter().for_each(|it| self.queues[it].lose_on(&mut self.links, id));
            }
        }
    }

    /// Holds up one link: its requests, the agent's work on it, or its answers.
    pub fn lag(&mut self, stage: &mut Stage, id: LinkId, part: LinkPart, until: Time) {
        let link = &mut self.links[id];
        stage
            .tell(Detail::Faults, format_args!("{:?} to {} lags until {until:?}", link.caller, link.address));
        match (part, link.outward.front_mut(), link.homeward.front_mut()) {
            (LinkPart::Requests, Some((arrival, _)), _) | (LinkPart::Answers, _, Some((arrival, _))) => {
                *arrival = until.max(*arrival)
            }
            _ => {
                link.unread_until = link.unread_until.max(until);
                self.hold_up(id, until);
            }
        }
    }

    /// Breaks a link. The endpoint learns of it at once, and a first part of its frames may yet land.
    pub fn reset(&mut self, stage: &mut Stage, id: LinkId) {
        let link = &mut self.links[id];
        stage.tell(Detail::Faults, format_args!("{:?} to {} is reset", link.caller, link.address));
        stage.diary.count("fabric: link reset");
        self.fail(stage, id, "reset");
        self.lose_suffix(stage, id);
        if stage.dice.bool() {
            self.hold_up(id, stage.now + stage.dice.time(stage.weather.latency, 30 * stage.weather.latency));
        }
    }

    /// A process stops in the middle of sending, so some of its frames leave only when it wakes.
    pub fn interrupt(&mut self, stage: &mut Stage, process: ProcessId, until: Time) {
        for link in self.links.opened_by(process) {
            let sent = stage.dice.usize(..=link.outward.len());
            link.outward.range_mut(sent..).for_each(|(arrival, _)| *arrival = until.max(*arrival));
        }
    }

    /// The agents take what a process has sent, but each leaves it undone until some moment after `until`.
    pub fn strand(&mut self, stage: &mut Stage, process: ProcessId, until: Time) {
        for queue in self.queues.iter_mut().filter(|queue| queue.caller == process) {
            queue.service.hold_up(until + lingering(stage));
        }
    }

    /// Ends a process. A first part of what it had sent still arrives.
    pub fn bury(&mut self, stage: &mut Stage, process: ProcessId, farewell: Farewell) {
        stage[process].health = Health::Dead;
        for id in self.links.ids() {
            let link = &mut self.links[id];
            if link.caller == process {
                link.is_broken = true;
                self.lose_suffix(stage, id);
            } else if link.callee == Some(process) && !link.is_broken {
                link.homeward.truncate(stage.dice.usize(..=link.homeward.len()));
                if farewell == Farewell::Reset {
                    self.reply(stage, id, Homeward::Reset);
                }
            }
        }
        if farewell == Farewell::Reset {
            self.lose_bridges(stage, process);
        }
        self.listeners.retain(|_, &mut listener| listener != process || farewell == Farewell::Reset);
        self.try_parked(stage);
    }
}

/// As long as a busy writer takes for a few batches, or for a few dozen.
fn lingering(stage: &mut Stage) -> Duration {
    stage.dice.time(10 * stage.weather.latency, 300 * stage.weather.latency)
}
