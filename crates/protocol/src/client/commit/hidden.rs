//! Pauses that the writer's own clock does not show, as when a hypervisor stops its whole machine.
//!
//! The sequencer's clock does show them: it gets further ahead of the writer's than drift explains. That does not say
//! when the pause was, so it ends all the updates in hand. It takes an earlier reading of the same node's clock.

use crate::Time;
use crate::client::context::{Shared, View, purpose};
use crate::model::ids::NodeId;
use crate::timing::{DRIFT_ONE_IN, HEARTBEAT_INTERVAL, PAUSE_MIN};
use crate::wire::message::{self, Request, Response};
use crate::wire::tags::{self, Label};
use farline_verbs::{Fault, Outbox};
use std::time::Duration;

/// Drift could hide 10 ms in this time.
const COMPARISON_LIFETIME: Duration = Duration::from_secs(10);
const QUESTION_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub struct HiddenPauses {
    /// Whose clock all this is about.
    sequencer: Option<NodeId>,
    /// When the writer's clock showed the first time, the sequencer's showed no more than the second.
    comparison: Option<(Time, Time)>,
    /// The same of the last response, until the writer's clock has been read after that.
    fresh: Option<(Time, Time)>,
    /// The most that the sequencer's clock has been seen to show.
    reached: Time,
    /// The RPC that is under way, and when it was sent.
    question: Option<(u32, Time)>,
    next_question: Time,
}

impl HiddenPauses {
    /// The writer has `asked` to join, and `sequencer` has let it when its clock had `shown` this.
    pub fn note_join(&mut self, sequencer: NodeId, asked: Time, shown: Time) {
        if self.sequencer != Some(sequencer) {
            *self = HiddenPauses { sequencer: Some(sequencer), ..HiddenPauses::default() };
        }
        (self.fresh, self.question) = (Some((asked, shown)), None);
    }

    pub fn on_response(&mut self, label: Label, result: Result<&[u64], Fault>) {
        let Some((_, asked)) = self.question.take_if(|(serial, _)| *serial == label.serial) else { return };
        if let Ok(Ok(Response::Clock(milliseconds))) = result.map(message::decode) {
            self.fresh = Some((asked, Time::from_millis(milliseconds)));
        }
    }

    /// Takes what a heartbeat has brought. That may be old, and so can show a pause but makes no comparison.
    pub fn note_reading(&mut self, reading: Time) {
        self.reached = self.reached.max(reading);
    }

    /// Whether the responses until `now` show a pause that has not been reported yet.
    pub fn find(&mut self, now: Time) -> bool {
        self.note_reading(self.fresh.map_or(Time::ZERO, |(_, shown)| shown));
        let is_outrun = |&mut (asked, shown): &mut (Time, Time)| {
            let since = now - asked;
            self.reached > shown + since + since / DRIFT_ONE_IN + PAUSE_MIN
        };
        let is_found = self.comparison.take_if(is_outrun).is_some();
        if is_found {
            self.next_question = now;
        }
        if let Some(fresh @ (asked, shown)) = self.fresh.take() {
            // A pause could hide in the time that a slow trip took.
            let is_prompt = now < asked + HEARTBEAT_INTERVAL;
            let is_better = |&(earlier, shown_earlier): &(Time, Time)| {
                !is_prompt
                    && now < earlier + 2 * COMPARISON_LIFETIME
                    && shown_earlier + asked < shown + earlier
            };
            self.next_question = match (is_prompt, self.comparison) {
                (true, _) => now + COMPARISON_LIFETIME,
                (false, Some(_)) => now + QUESTION_INTERVAL,
                // The writer may have no work left in a moment, and would keep this one.
                (false, None) => now,
            };
            self.comparison = self.comparison.filter(is_better).or(Some(fresh));
        }
        is_found
    }

    /// To be called while the writer has a session and work.
    pub fn compare_clocks(&mut self, shared: &mut Shared, view: &View, outbox: &mut Outbox) {
        if self.question.is_none() && shared.now >= self.next_question {
            let serial = shared.serials.take(purpose::HIDDEN_PAUSE);
            let request = message::encode(&Request::Clock(view.map().cluster, view.map().epoch));
            outbox.rpc(view.sequencer(), tags::tag(purpose::HIDDEN_PAUSE, serial, 0), &request);
            self.question = Some((serial, shared.now));
            self.next_question = shared.now + QUESTION_INTERVAL;
        }
    }
}
