//! Nodes stand still for a moment, again and again, as those on shared machines do.
//!
//! That is weather, and no illness. A node that stalls counts as healthy, so it is not among the two failures that the
//! data must survive, it may not be taken for lost, and it excuses no wait.

use super::script::{Span, Victim};
use super::{Remedy, Struck};
use crate::dice::millis;
use crate::stage::{Event, Health, ProcessId};
use crate::world::World;
use farline_protocol::Time;
use std::time::Duration;

/// The shortest stall and the longest.
pub const STALLS: [Duration; 2] = [millis(5), millis(200)];
/// The steadiest node runs so many times as long between its stalls as the worst.
const STEADINESS_MAX: u64 = 16;

#[derive(Clone, Copy, Debug)]
pub enum Hiccup {
    /// Of the node that has this number by then.
    Begins(usize, Duration),
    Ends(ProcessId),
}

impl World {
    /// Puts the stalls of a whole spell on the agenda. The traffic has no say in them.
    pub(super) fn begin_hiccups(&mut self, step: usize, gap: Span, lasts: Span) -> Struck {
        let mut dice = crate::dice::Dice::for_purpose(self.seed, &format!("hiccups {step}"));
        for node in 0..self.numbered_nodes.len() {
            let (mean_gap, mut time) = (gap.0 * dice.spread(1, STEADINESS_MAX) as u32, Time::ZERO);
            loop {
                let (begins, stall) = (time + dice.up_to(2 * mean_gap), dice.time(STALLS[0], STALLS[1]));
                time = begins + stall;
                if time > lasts.0 {
                    break;
                }
                self.stage.schedule(self.stage.now + begins, Event::Hiccup(Hiccup::Begins(node, stall)));
            }
        }
        self.disturb_for("fault: nodes have hiccups", lasts.0, Remedy::EndLag)
    }

    /// One stall, at once. A node that stands still already is left as it is.
    pub(super) fn stall(&mut self, victim: Victim, lasts: Span) -> Struck {
        self.begin_stall(self.find(victim)?, lasts.0);
        self.disturb_for("fault: node stalls", lasts.0, Remedy::EndLag)
    }

    pub fn hiccup(&mut self, hiccup: Hiccup) {
        match hiccup {
            Hiccup::Begins(node, lasts) => {
                self.find(Victim::Node(node)).into_iter().for_each(|node| self.begin_stall(node, lasts))
            }
            Hiccup::Ends(node) if self.stage[node].health == Health::Stalled => {
                (self.stage[node].health, self.stage[node].woke) = (Health::Running, self.stage.now);
                self.stage.rouse(node);
                self.network.try_parked(&mut self.stage);
            }
            Hiccup::Ends(_) => {}
        }
    }

    fn begin_stall(&mut self, node: ProcessId, lasts: Duration) {
        if self.stage[node].health == Health::Running {
            self.stage.diary.count("weather: a node stalls");
            self.stage[node].health = Health::Stalled;
            self.stage.schedule(self.stage.now + lasts, Event::Hiccup(Hiccup::Ends(node)));
        }
    }

    /// To be called as a node crashes.
    pub(super) fn count_stalls_beside(&mut self, crashing: ProcessId) {
        let is_stalled = |&id: &ProcessId| id != crashing && self.stage[id].health == Health::Stalled;
        let is_beside_a_stall = self.hosts.keys().any(is_stalled);
        self.stage.diary.add("fault: a node crashes while others stall", is_beside_a_stall.into());
    }
}
