//! Crashes that wait for one step of a change of map.

use super::Struck;
use super::script::{ChangeStep, Extent, Span, Victim};
use crate::Violation;
use crate::dice::millis;
use crate::host::Host;
use crate::stage::Input;
use crate::world::World;
use farline_protocol::model::ids::Epoch;
use farline_protocol::wire::message::{self, Request};
use farline_protocol::wire::tail::TailRequest;
use std::time::Duration;

/// By then, whatever has called for a new map has been noticed.
const CHANGE_WITHIN: Duration = millis(4000);

impl ChangeStep {
    fn mark(self) -> &'static str {
        match self {
            ChangeStep::Claimed => "fault: crash when an epoch has been claimed",
            ChangeStep::Sealing => "fault: crash as the first seal arrives",
            ChangeStep::HalfSealed => "fault: crash when half the members are sealed",
            ChangeStep::Settling => "fault: crash as a member is being settled",
            ChangeStep::Levelling => "fault: crash as a member is sent the tail",
            ChangeStep::Copying => "fault: crash as the tail is being copied",
            ChangeStep::Drawn => "fault: crash while a map is on its way to the register",
            ChangeStep::Recorded => "fault: crash when a map has just been recorded",
            ChangeStep::HalfOpened => "fault: crash when half the members have opened a map",
            ChangeStep::Serving => "fault: crash as a map's first cut is made",
        }
    }
}

impl World {
    pub(super) fn crash_during_change(
        &mut self,
        step: ChangeStep,
        victims: &[Victim],
        extent: Extent,
        lasts: Span,
    ) -> Result<Struck, Violation> {
        let Some(old) = self.config_store.holds.map().map(|map| map.epoch) else { return Ok(None) };
        if !self.run_until(CHANGE_WITHIN, |world| world.has_come_to(step, old))? {
            return Ok(None);
        }
        let crashes = victims.iter().filter_map(|&victim| self.crash(victim, extent, lasts)).count();
        Ok((crashes > 0).then(|| self.note(step.mark())))
    }

    /// Whether a change of the map of the epoch `old`, or of a later one, is at this step.
    fn has_come_to(&self, step: ChangeStep, old: Epoch) -> bool {
        let Some(map) = self.config_store.holds.map() else { return false };
        let (is_claimed, is_new) = (self.config_store.holds.proposed > map.epoch, map.epoch > old);
        let is_half = |is_so: &dyn Fn(&Host) -> bool| {
            2 * self.hosts.values().filter(|it| is_so(it)).count() >= self.hosts.len()
        };
        let is_arriving = |is_meant: fn(&Request) -> bool| {
            let mut inputs = self.hosts.keys().flat_map(|&id| &self.stage[id].inputs);
            inputs.any(|input| matches!(input, Input::Rpc(_, words) if message::decode(words).is_ok_and(|it| is_meant(&it))))
        };
        let serves = |host: &Host| host.serves(&self.stage, map);
        match step {
            ChangeStep::Claimed => is_claimed,
            ChangeStep::Sealing => is_claimed && is_arriving(|it| matches!(it, Request::Seal { .. })),
            ChangeStep::HalfSealed => is_claimed && is_half(&|host| !serves(host)),
            ChangeStep::Settling => is_claimed && is_arriving(|it| matches!(it, Request::Settle { .. })),
            ChangeStep::Levelling => is_arriving(|it| matches!(it, Request::Tail(TailRequest::Take { .. }))),
            ChangeStep::Copying => self.hosts.values().any(|host| host.gave_tail_at == Some(self.stage.now)),
            ChangeStep::Drawn => {
                self.hosts.values().any(|host| host.drawn == self.config_store.holds.proposed) && is_claimed
            }
            ChangeStep::Recorded => is_new,
            ChangeStep::HalfOpened => is_new && is_half(&|host| host.node.epoch() == Some(map.epoch)),
            ChangeStep::Serving => {
                is_new
                    && self
                        .hosts
                        .values()
                        .any(|host| serves(host) && host.node.latest_cut() > Some(map.began))
            }
        }
    }
}
