//! Pauses that the writer's own clock does not show, as when a hypervisor stops its whole machine.
//!
//! A node's clock does show them: it gets further ahead of the writer's than drift explains. That does not say when
//! the pause was, so it ends all the updates in hand. It takes an earlier reading of the same node's clock, so a
//! client reads those of all the witnesses as soon as it knows them. One of those outlives any two crashes.
//! Drift wears a reading out, so even an idle client takes new ones, every minute or two.

use crate::Time;
use crate::client::context::{Shared, View, purpose};
use crate::model::ids::NodeId;
use crate::timing::{DRIFT_ONE_IN, HEARTBEAT_INTERVAL, PAUSE_MIN};
use crate::wire::message::{self, Request, Response};
use crate::wire::tags::{self, Label};
use farline_verbs::{Fault, Outbox, Peer};
use std::time::Duration;

/// Drift could hide 10 ms in this time.
const COMPARISON_LIFETIME: Duration = Duration::from_secs(10);
/// And up to twice this in an idle client, where it could hide 120 ms. Each witness of 8,192 idle clients is then asked
/// 90 times a second.
const IDLE_COMPARISON_LIFETIME: Duration = Duration::from_secs(60);
const QUESTION_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub struct HiddenPauses {
    clocks: Vec<NodeClock>,
    /// Whose readings the heartbeats bring.
    sequencer: Option<NodeId>,
}

impl HiddenPauses {
    /// The writer has `asked` to join, and `sequencer` has let it when its clock had `shown` this.
    pub fn note_join(&mut self, sequencer: NodeId, asked: Time, shown: Time) {
        self.sequencer = Some(sequencer);
        let clock = self.clock_of(sequencer);
        (clock.fresh, clock.question) = (Some((asked, shown)), None);
        clock.rest(asked);
    }

    /// A clock that is new cannot show a pause that is over, so the others are then read again.
    fn clock_of(&mut self, node: NodeId) -> &mut NodeClock {
        let index = self.clocks.iter().position(|clock| clock.node == node).unwrap_or_else(|| {
            for known in self.clocks.iter_mut().filter(|clock| clock.comparison.is_some()) {
                (known.question, known.next_question, known.is_awaited) = (None, Time::ZERO, true);
            }
            self.clocks.push(NodeClock::new(node));
            self.clocks.len() - 1
        });
        &mut self.clocks[index]
    }

    pub fn on_response(&mut self, label: Label, result: Result<&[u64], Fault>) {
        let shown = match result.map(message::decode) {
            Ok(Ok(Response::Clock(milliseconds))) => Some(Time::from_millis(milliseconds)),
            _ => None,
        };
        for clock in &mut self.clocks {
            if let Some((_, asked)) = clock.question.take_if(|(serial, _)| *serial == label.serial) {
                clock.fresh = shown.map(|shown| (asked, shown));
                clock.is_awaited &= shown.is_some();
            }
        }
    }

    /// Takes what a heartbeat has brought. That may be old, and so can show a pause but makes no comparison.
    pub fn note_reading(&mut self, reading: Time) {
        if let Some(clock) = self.clocks.iter_mut().find(|clock| Some(clock.node) == self.sequencer) {
            clock.reached = clock.reached.max(reading);
        }
    }

    /// Whether the responses until `now` show a pause that has not been reported yet.
    pub fn find(&mut self, now: Time) -> bool {
        let is_found = self.clocks.iter().any(|clock| clock.has_outrun(now));
        if is_found {
            // Any reading that was asked for until now could show the same pause once more.
            self.clocks.clear();
        } else if self.clocks.iter().any(|clock| clock.is_awaited && clock.fresh.is_some()) {
            self.clocks.iter_mut().for_each(|clock| clock.is_awaited = false);
        }
        self.clocks.iter_mut().for_each(|clock| clock.compare(now));
        is_found
    }

    /// Whether updates wait until an earlier witness has told the time. They could not commit without it anyway.
    pub fn is_in_doubt(&self, now: Time) -> bool {
        let mut questions =
            self.clocks.iter().filter(|clock| clock.is_awaited).filter_map(|clock| clock.question);
        questions.any(|(_, asked)| now < asked + QUESTION_INTERVAL)
    }

    /// When a client with nothing else to do should next be driven, or `None` while it expects a reading.
    pub fn idle_until(&self, now: Time) -> Option<Time> {
        self.clocks.iter().try_fold(Time::MAX, |earliest, clock| {
            let next = match clock.question {
                Some((_, asked)) if now < asked + QUESTION_INTERVAL => return None,
                Some(_) => now + IDLE_COMPARISON_LIFETIME,
                None => clock.next_idle_question,
            };
            Some(earliest.min(next))
        })
    }

    /// Reads each witness's clock once, and again now and then, more often while the writer `is_busy`.
    pub fn compare_clocks(&mut self, shared: &mut Shared, view: &View, outbox: &mut Outbox, is_busy: bool) {
        let witnesses =
            view.map().witnesses().iter().map(|&it| (view.map().members[it.index()].id, view.peer(it)));
        self.clocks.retain(|clock| witnesses.clone().any(|(node, _)| node == clock.node));
        witnesses.clone().for_each(|(node, _)| _ = self.clock_of(node));
        for (node, peer) in witnesses {
            let clock = self.clock_of(node);
            let is_due = clock.next_question == Time::ZERO
                || shared.now >= if is_busy { clock.next_question } else { clock.next_idle_question };
            if is_due && clock.question.is_none() {
                clock.ask(shared, peer, outbox);
            }
        }
    }
}

/// What is known of one node's clock.
#[derive(Debug)]
struct NodeClock {
    node: NodeId,
    /// When the writer's clock showed the first time, the node's showed no more than the second.
    comparison: Option<(Time, Time)>,
    /// The same of the last response, until the writer's clock has been read after that.
    fresh: Option<(Time, Time)>,
    /// The most that heartbeats have seen it show.
    reached: Time,
    /// The RPC that is under way, and when it was sent.
    question: Option<(u32, Time)>,
    /// Zero if even an idle client should ask.
    next_question: Time,
    next_idle_question: Time,
    /// Whether the witnesses have changed, and no clock from before has been read since.
    is_awaited: bool,
}

impl NodeClock {
    fn new(node: NodeId) -> NodeClock {
        let (reached, next_question) = (Time::ZERO, Time::ZERO);
        NodeClock {
            node,
            comparison: None,
            fresh: None,
            reached,
            question: None,
            next_question,
            next_idle_question: next_question,
            is_awaited: false,
        }
    }

    fn ask(&mut self, shared: &mut Shared, peer: Peer, outbox: &mut Outbox) {
        let serial = shared.serials.take(purpose::HIDDEN_PAUSE);
        let request = message::encode(&Request::ClockOf(self.node));
        outbox.rpc(peer, tags::tag(purpose::HIDDEN_PAUSE, serial, 0), &request);
        self.question = Some((serial, shared.now));
        self.next_question = shared.now + QUESTION_INTERVAL;
        self.rest(shared.now);
    }

    /// The clock's last digits keep clients that began together from asking together.
    fn rest(&mut self, now: Time) {
        let spread = IDLE_COMPARISON_LIFETIME / 1000 * (now.subsec_micros() % 1000);
        self.next_idle_question = now + IDLE_COMPARISON_LIFETIME + spread;
    }

    fn has_outrun(&self, now: Time) -> bool {
        let reached = self.fresh.map_or(self.reached, |(_, shown)| shown.max(self.reached));
        self.comparison.is_some_and(|(asked, shown)| {
            let since = now - asked;
            reached > shown + since + since / DRIFT_ONE_IN + PAUSE_MIN
        })
    }

    /// Keeps the last response for a comparison, unless an earlier one is better.
    fn compare(&mut self, now: Time) {
        let Some(fresh @ (asked, shown)) = self.fresh.take() else { return };
        // A pause could hide in the time that a slow trip took.
        let is_prompt = now < asked + HEARTBEAT_INTERVAL;
        let is_better = |&(earlier, shown_earlier): &(Time, Time)| {
            !is_prompt && now < earlier + 2 * COMPARISON_LIFETIME && shown_earlier + asked < shown + earlier
        };
        self.next_question = match (is_prompt, self.comparison) {
            (true, _) => now + COMPARISON_LIFETIME,
            (false, Some(_)) => now + QUESTION_INTERVAL,
            // The writer may have no work left in a moment, and would keep this one.
            (false, None) => Time::ZERO,
        };
        self.comparison = self.comparison.filter(is_better).or(Some(fresh));
    }
}
