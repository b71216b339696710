//! The sequencer's part in a [stop](crate::model::stop). While one is in the metadata nobody has a session, so no update
//! can get into a cut.

use crate::Time;
use crate::model::activity::Eviction;
use crate::model::ids::JobId;
use crate::model::metadata::Event;
use crate::model::stop::{Stop, StopStep};
use crate::node::context::{Role, Shared};
use crate::node::sequencer::draft::Draft;
use crate::node::sequencer::sessions::Sessions;
use crate::timing::{RETRY_INTERVAL_MAX, STOP_LEASE};
use crate::wire::message::Rejection;
use std::ops::Range;

const OVERTAKEN: &str = "updates were let in again, or another stop has taken over";

#[derive(Debug, Default)]
pub struct Stopping {
    /// When its command was last heard.
    renewed: Option<Time>,
    /// Under a map that makes no cuts, from when to when the writers are told of it.
    unrecorded: Option<Range<Time>>,
}

impl Stopping {
    pub fn is_under_way(&self, now: Time, draft: &Draft) -> bool {
        draft.metadata.stop.is_some_and(|stop| stop.is_final || self.renewed.is_some())
            || self.unrecorded.as_ref().is_some_and(|time| time.contains(&now))
    }

    /// Returns whether the step is done. If not, it must wait for a later cut.
    pub fn take_step(
        &mut self,
        shared: &mut Shared,
        role: &Role,
        draft: &mut Draft,
        sessions: &mut Sessions,
        (attempt, step): (JobId, StopStep),
    ) -> Result<bool, Rejection> {
        let (stop, own) = (draft.metadata.stop, Some(Stop { attempt, is_final: false, replaces_logs: None }));
        match step {
            _ if stop.is_some_and(|stop| stop.is_final && stop.attempt == attempt) => {}
            _ if stop.is_some_and(|stop| stop.is_final) => return Err(Rejection::Stopping),
            StopStep::Finish(saved, _)
                if stop != own && (role.map.makes_cuts() || draft.metadata.cut > saved) =>
            {
                return Err(Rejection::Invalid(OVERTAKEN.into()));
            }
            // Nothing can be recorded, and nothing changes. Each node decides for itself whether it may end.
            StopStep::CallOff if !role.map.makes_cuts() => self.unrecorded = None,
            StopStep::Renew if !role.map.makes_cuts() && self.unrecorded.is_none() => {}
            _ if !role.map.makes_cuts() => {
                let earlier = self.unrecorded.take().filter(|time| time.contains(&shared.now));
                let began = earlier.map_or(shared.now, |time| time.start);
                self.unrecorded = Some(began..shared.now + STOP_LEASE);
                // No eviction tells the waiting writers, so they get the time to ask again.
                return Ok(shared.is_due(began + 3 * RETRY_INTERVAL_MAX));
            }
            StopStep::Begin => {
                sessions.evict_all(shared, draft, Eviction::Stopping);
                if stop != own {
                    tracing::info!("refusing changes, since the cluster is being stopped");
                    draft.record(Event::Stop(own));
                }
                self.renew(shared);
                // What the combiner has decided still happens, and must be in the checkpoint.
                return Ok(!draft.combiner.owes(|_| true));
            }
            _ if stop != own => {}
            StopStep::Renew => self.renew(shared),
            StopStep::CallOff => draft.record(Event::Stop(None)),
            StopStep::Finish(_, replaces_logs) => {
                draft.record(Event::Stop(Some(Stop { attempt, is_final: true, replaces_logs })))
            }
        }
        Ok(true)
    }

    fn renew(&mut self, shared: &mut Shared) {
        (self.renewed, shared.stop_unheard) = (Some(shared.now), None);
    }

    /// A node that stays the sequencer counts on under the next map. Otherwise a stop would last for as long as maps kept coming.
    pub fn end_if_abandoned(&mut self, shared: &mut Shared, role: &Role, draft: &mut Draft) {
        if draft.metadata.stop.is_none_or(|stop| stop.is_final) || !role.map.makes_cuts() || draft.is_first {
            self.renewed = None;
            return;
        }
        let epoch = role.map.epoch;
        let earlier = shared.stop_unheard.filter(|&(_, last)| last.next() == epoch).unzip().0;
        let renewed = *self.renewed.get_or_insert(shared.now.saturating_sub(earlier.unwrap_or_default()));
        shared.stop_unheard = Some((shared.now - renewed, epoch));
        if shared.is_due(renewed + STOP_LEASE) {
            tracing::warn!(
                "taking changes again, since the command that was stopping the cluster has gone silent"
            );
            draft.record(Event::Stop(None));
        }
    }
}
