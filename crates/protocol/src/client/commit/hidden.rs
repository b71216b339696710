//! Pauses that the writer's own clock does not show, as when a hypervisor stops its whole machine.
//!
//! A node's clock does show them: it gets further ahead of the writer's than drift explains. That does not say when
//! the pause was, so a long one ends all the updates in hand, and a brief one may have begun at any time since the last
//! reading. Drift wears a reading out, so even an idle client takes new ones, every minute or two.
//!
//! A clock shows only the pauses since it was first read. So a writer starts batches only under a sequencer whose clock
//! is *trusted*, which means that no pause can lie unseen between a handover and its first reading.
//!
//! - The first clocks are trusted, since a client does not finish connecting until it has read one.
//! - A later one is trusted once a trusted one has been read after it. Any witness may answer for one that has gone
//!   (`node/clocks.rs`).
//! - One that was trusted lately is so again when its node returns as a witness.
//! - If none of them can rule a pause out, the members that trail are asked: a witness that was cut off may never have
//!   read the clocks of those that served meanwhile. If they cannot either, or are silent, that counts as a pause. But
//!   it does not while the map takes no updates, since those wait anyway, for members that may know more.
//! - After a pause all readings are void. It is reported only with the next, so what is sent again has one before it.

use crate::Time;
use crate::client::context::{Shared, View, purpose};
use crate::comparison::{COMPARISON_LIFETIME, Comparison, QUESTION_INTERVAL};
use crate::model::ids::{Epoch, MemberIndex, NodeId};
use crate::timing::{CORE_WAIT_MAX, GAP_MIN, RETRY_INTERVAL_MAX, SILENCE_LIMIT, VIEW_STALE_AFTER};
use crate::wire::message::{self, Response};
use crate::wire::passing::Call;
use crate::wire::tags::{self, Label};
use farline_verbs::{Fault, Outbox};
use std::time::Duration;

/// An idle client's readings last up to twice this, in which drift could hide 120 ms. Each witness of 8,192 idle clients
/// is then asked 90 times a second.
const IDLE_COMPARISON_LIFETIME: Duration = Duration::from_secs(60);

/// What the writer must do about a hidden pause.
#[derive(Clone, Copy, Debug)]
pub enum Finding {
    /// Send nothing more.
    Halt,
    /// End all the updates in hand.
    Report,
    /// Count their 2 s from this moment, after which the writer has stood still briefly.
    Brief(Time),
}

#[derive(Debug, Default)]
pub struct HiddenPauses {
    /// The witnesses' clocks, and while none of those is trusted, the last that were.
    clocks: Vec<NodeClock>,
    /// Trusted clocks that are no longer read. Those who read the others may all be gone when their nodes come back.
    former: Vec<NodeClock>,
    /// That of the map whose witnesses these are.
    epoch: Epoch,
    takes_updates: bool,
    trailing: Vec<MemberIndex>,
    /// Since when no active member of that map is left that could rule a pause out.
    unvouched_since: Option<Time>,
    /// Whose readings the heartbeats bring.
    sequencer: Option<NodeId>,
    /// The RPCs that are under way, by their serials.
    questions: Vec<(u32, Question)>,
    /// What has been shown, if anything, until the writer's clock has been read after that.
    answers: Vec<(Question, Option<Time>)>,
    /// Whether some clock has been read as closely as its link allows. Until then, all that are read are trusted.
    has_baseline: bool,
    /// When the last pause was found. A reading that was asked for before could show it once more.
    found_at: Time,
    is_halted: bool,
    /// When the trusted clocks were last asked for the sake of a new one, unless there has been news since.
    inquired: Option<Time>,
    /// A client with no work has no other reason to learn who has succeeded a witness.
    seeks_view_until: Time,
}

#[derive(Clone, Copy, Debug)]
struct Question {
    about: NodeId,
    to: NodeId,
    asked: Time,
}

impl HiddenPauses {
    /// The writer has `asked` to join, and `sequencer` has let it when its clock had `shown` this.
    pub fn note_join(&mut self, sequencer: NodeId, asked: Time, shown: Time) {
        self.sequencer = Some(sequencer);
        self.include(sequencer);
        self.note_reading(shown);
        if asked >= self.found_at {
            self.answers.push((Question { about: sequencer, to: sequencer, asked }, Some(shown)));
        }
    }

    fn include(&mut self, node: NodeId) {
        if self.clocks.iter().all(|clock| clock.node != node) {
            self.clocks.push(NodeClock::new(node));
        }
    }

    /// Takes a response that has come after `now`.
    pub fn on_response(&mut self, now: Time, label: Label, result: Result<&[u64], Fault>) {
        let Some(index) = self.questions.iter().position(|&(serial, _)| serial == label.serial) else {
            return;
        };
        let (_, question) = self.questions.swap_remove(index);
        let was_read = self.clocks.iter().any(|it| it.node == question.to && it.comparison.is_some());
        match result.map(message::decode) {
            Ok(Ok(Response::Clock(milliseconds))) => {
                let shown = Time::from_millis(milliseconds);
                self.has_baseline |= was_read || Comparison { asked: question.asked, shown }.is_prompt(now);
                self.answers.push((question, Some(shown)));
            }
            // A bound proves no pause. If the node itself was asked, it comes from a successor at the same address.
            Ok(Ok(Response::Clocks(bounds))) if question.to != question.about => {
                self.answers.push((question, bounds.first().map(|bound| Time::from_millis(bound.1))));
            }
            Ok(Ok(Response::Rejected(_))) if question.to != question.about => {
                self.answers.push((question, None))
            }
            _ if was_read => self.seeks_view_until = now + VIEW_STALE_AFTER,
            _ => {}
        }
    }

    /// Takes what a heartbeat has brought. That may be old, and so can show a pause but makes no comparison.
    pub fn note_reading(&mut self, reading: Time) {
        if let Some(clock) = self.clocks.iter_mut().find(|clock| Some(clock.node) == self.sequencer) {
            clock.reached = clock.reached.max(reading);
        }
    }

    /// Whether a pause would be found that began now.
    pub fn has_baseline(&self) -> bool {
        self.has_baseline
    }

    /// Whether any pause before this `moment` has been found, and reported.
    pub fn has_looked_since(&self, moment: Time) -> bool {
        let is_fresh =
            |clock: &NodeClock| clock.is_trusted && clock.comparison.is_some_and(|it| it.asked >= moment);
        !self.is_halted && self.clocks.iter().any(is_fresh)
    }

    /// What follows from the responses until `now`.
    pub fn find(&mut self, now: Time) -> Option<Finding> {
        let mut is_found = self.clocks.iter().any(|clock| clock.is_outrun_by(clock.reached, now));
        let brief_since = self.find_brief(now);
        let is_first = !self.clocks.iter().any(|clock| clock.is_trusted) || !self.has_baseline;
        for (question, shown) in std::mem::take(&mut self.answers) {
            is_found |= self.weigh(question, shown, now);
        }
        if is_first {
            self.clocks.iter_mut().for_each(|clock| clock.is_trusted = clock.comparison.is_some());
        }
        if is_found || (!is_first && self.is_beyond_telling(now)) {
            let sequencer = self.sequencer;
            *self = HiddenPauses { sequencer, found_at: now, is_halted: true, ..HiddenPauses::default() };
            return Some(Finding::Halt);
        }
        (self.has_baseline && std::mem::take(&mut self.is_halted))
            .then_some(Finding::Report)
            .or(brief_since.map(Finding::Brief))
    }

    /// The earliest that a pause may have begun which the nodes' own clocks have newly shown.
    fn find_brief(&mut self, now: Time) -> Option<Time> {
        let since = |clock: &mut NodeClock| {
            let own = self.answers.iter().filter(|(it, _)| it.about == clock.node && it.to == clock.node);
            let shown = own.filter_map(|&(_, shown)| shown).fold(clock.reached, Time::max);
            let comparison = clock.comparison?;
            let lead =
                shown.checked_sub(comparison.at_most(now)).filter(|&lead| lead > clock.lead + GAP_MIN)?;
            clock.lead = lead;
            Some(comparison.asked)
        };
        self.clocks.iter_mut().filter_map(since).min()
    }

    /// Whether nobody is left to wait for who could rule a pause out.
    fn is_beyond_telling(&mut self, now: Time) -> bool {
        let mut tellers =
            self.clocks.iter().filter(|clock| clock.is_trusted).flat_map(|clock| &clock.tellers);
        if tellers.clone().any(|(_, member)| !self.trailing.contains(member)) {
            self.unvouched_since = None;
            return false;
        }
        if self.unvouched_since.is_none() {
            self.inquired = None;
        }
        let since = *self.unvouched_since.get_or_insert(now);
        self.takes_updates && (tellers.next().is_none() || now >= since + SILENCE_LIMIT)
    }

    /// Takes an answer, and returns whether it proves a pause.
    fn weigh(&mut self, Question { about, to, asked }: Question, shown: Option<Time>, now: Time) -> bool {
        let Some(clock) = self.clocks.iter_mut().find(|clock| clock.node == about) else { return false };
        let Some(shown) = shown.filter(|&shown| !clock.is_outrun_by(shown, now)) else {
            // Another node gives only a bound, which a slow trip of its own may have left too high.
            clock.tellers.retain(|&(teller, _)| teller != to);
            return to == about;
        };
        self.inquired = None;
        if to == about {
            clock.compare(Comparison { asked, shown }, now);
        }
        if clock.is_trusted {
            for other in &mut self.clocks {
                other.is_trusted |= other.first_read.is_some_and(|first_read| first_read <= asked);
            }
        }
        false
    }

    /// Whether updates must wait, since a pause could lie before the first reading of the sequencer's clock.
    pub fn is_in_doubt(&self) -> bool {
        self.is_halted
            || !self.clocks.iter().any(|clock| clock.is_trusted && Some(clock.node) == self.sequencer)
    }

    /// When a client with nothing else to do should next be driven, or `None` while it expects an answer.
    pub fn idle_until(&self, now: Time) -> Option<Time> {
        let expects_answer = now < self.seeks_view_until
            || (self.takes_updates && self.unvouched_since.is_some())
            || self.questions.iter().any(|(_, question)| now < question.asked + QUESTION_INTERVAL);
        let next = |clock: &NodeClock| {
            Some(clock.next_idle_question)
                .filter(|&next| next > now)
                .unwrap_or(now + IDLE_COMPARISON_LIFETIME)
        };
        (!expects_answer).then(|| self.clocks.iter().map(next).min().unwrap_or(Time::MAX))
    }

    /// Reads each witness's clock once, and again now and then, more often while the writer `is_busy`.
    pub fn compare_clocks(&mut self, shared: &mut Shared, view: &View, outbox: &mut Outbox, is_busy: bool) {
        if std::mem::replace(&mut self.epoch, view.map().epoch) != view.map().epoch {
            self.follow(shared.now, view);
        }
        let (now, is_urgent) = (shared.now, !self.has_baseline || (is_busy && self.is_in_doubt()));
        let interval = if is_urgent { RETRY_INTERVAL_MAX } else { QUESTION_INTERVAL };
        for witness @ (node, _) in witnesses(view) {
            let Some(clock) = self.clocks.iter_mut().find(|clock| clock.node == node) else { continue };
            let is_eager = is_busy || is_urgent || clock.next_question == Time::ZERO;
            if now >= if is_eager { clock.next_question } else { clock.next_idle_question } {
                clock.rest(now, interval);
                self.ask(shared, view, outbox, node, witness);
            }
        }
        shared.is_view_stale |= now < self.seeks_view_until;
        let untrusted = self.clocks.iter().filter(|clock| !clock.is_trusted);
        if let Some(since) = untrusted.filter_map(|clock| clock.first_read).min() {
            shared.is_view_stale |= is_urgent && now > since + VIEW_STALE_AFTER;
            if self.inquired.is_none_or(|inquired| now >= inquired + interval) {
                self.inquire(shared, view, outbox, is_urgent);
            }
        }
    }

    /// Takes the witnesses of a new map.
    fn follow(&mut self, now: Time, view: &View) {
        let is_witness = |clock: &NodeClock| witnesses(view).any(|(node, _)| node == clock.node);
        let is_recent = |comparison: Comparison| now < comparison.asked + 2 * IDLE_COMPARISON_LIFETIME;
        self.former.retain(|clock| clock.comparison.is_some_and(is_recent));
        if !self.clocks.iter().any(|clock| clock.is_trusted && is_witness(clock)) {
            for returned in self.former.extract_if(.., |clock| is_witness(clock)) {
                self.clocks.retain(|clock| clock.node != returned.node);
                self.clocks.push(NodeClock { next_question: Time::ZERO, ..returned });
            }
        }
        let trusts_a_witness = self.clocks.iter().any(|clock| clock.is_trusted && is_witness(clock));
        let trusted_a_witness = self.clocks.iter().any(|clock| clock.is_trusted && clock.is_witness);
        let is_needed = |clock: &NodeClock| {
            clock.is_trusted && !trusts_a_witness && clock.is_witness == trusted_a_witness
        };
        let unneeded = self.clocks.extract_if(.., |clock| !is_witness(clock) && !is_needed(clock));
        self.former.extend(unneeded.filter(|clock| clock.is_trusted));
        witnesses(view).for_each(|(node, _)| self.include(node));
        let map = view.map();
        self.takes_updates = map.takes_updates();
        self.trailing = map.indexes().filter(|&it| !map.is_active(it)).collect();
        for clock in &mut self.clocks {
            clock.is_witness = is_witness(clock);
            let mut active = map.active().map(|it| teller(view, it));
            let itself = active.find(|&(node, _)| node == clock.node && !clock.is_witness);
            let trailing = self.trailing.iter().map(|&it| teller(view, it));
            clock.tellers = witnesses(view).chain(itself).chain(trailing).collect();
        }
        let clocks = &self.clocks;
        (self.inquired, self.unvouched_since, self.seeks_view_until) = (None, None, Time::ZERO);
        // In a large cluster they may be with a node of this machine that has just been set aside.
        let is_awaited =
            |question: &Question| !view.is_large && clocks.iter().any(|it| it.node == question.about);
        self.questions.retain(|(_, question)| is_awaited(question));
    }

    /// Reads the trusted clocks again. Each is asked itself, and others about it only if that may not do.
    fn inquire(&mut self, shared: &mut Shared, view: &View, outbox: &mut Outbox, is_urgent: bool) {
        self.inquired = Some(shared.now);
        let trusted = self.clocks.iter().filter(|clock| clock.is_trusted);
        let asks_all = is_urgent || !trusted.clone().any(|clock| clock.is_witness);
        let is_due = |&(about, (to, member)): &(NodeId, Teller)| {
            if self.trailing.contains(&member) {
                self.unvouched_since.is_some()
            } else {
                asks_all || to == about
            }
        };
        let pairs = trusted.flat_map(|clock| clock.tellers.iter().map(|&teller| (clock.node, teller)));
        for (about, teller) in Vec::from_iter(pairs.filter(is_due)) {
            self.ask(shared, view, outbox, about, teller);
        }
    }

    /// Sends a question, unless the same is under way.
    fn ask(
        &mut self,
        shared: &mut Shared,
        view: &View,
        outbox: &mut Outbox,
        about: NodeId,
        (to, member): Teller,
    ) {
        if self.questions.iter().all(|(_, question)| (question.about, question.to) != (about, to)) {
            let serial = shared.serials.take(purpose::HIDDEN_PAUSE);
            let tag = tags::tag(purpose::HIDDEN_PAUSE, serial, 0);
            shared.call(view, outbox, member, tag, Call::ClockOf(about));
            self.questions.push((serial, Question { about, to, asked: shared.now }));
        }
    }
}

/// A member that may be asked about a clock.
type Teller = (NodeId, MemberIndex);

fn teller(view: &View, member: MemberIndex) -> Teller {
    (view.map().members[member.index()].id, member)
}

fn witnesses(view: &View) -> impl Iterator<Item = Teller> {
    view.map().witnesses().iter().map(|&it| teller(view, it))
}

/// What is known of one node's clock.
#[derive(Debug)]
struct NodeClock {
    node: NodeId,
    is_witness: bool,
    is_trusted: bool,
    comparison: Option<Comparison>,
    /// By when its first answer had come.
    first_read: Option<Time>,
    /// The most that heartbeats have seen it show.
    reached: Time,
    /// How far it has been found ahead of that comparison, by pauses that have been counted.
    lead: Duration,
    /// Those in the present map that may yet rule out a pause by it.
    tellers: Vec<Teller>,
    /// Zero if even an idle client should ask.
    next_question: Time,
    next_idle_question: Time,
}

impl NodeClock {
    fn new(node: NodeId) -> NodeClock {
        NodeClock {
            node,
            is_witness: true,
            is_trusted: false,
            comparison: None,
            first_read: None,
            reached: Time::ZERO,
            lead: Duration::ZERO,
            tellers: Vec::new(),
            next_question: Time::ZERO,
            next_idle_question: Time::ZERO,
        }
    }

    /// Puts off the next question, for a busy writer by `interval`. The clock's last digits keep idle clients that began
    /// together from asking together.
    fn rest(&mut self, now: Time, interval: Duration) {
        let spread = IDLE_COMPARISON_LIFETIME / 1000 * (now.subsec_micros() % 1000);
        (self.next_question, self.next_idle_question) =
            (now + interval, now + IDLE_COMPARISON_LIFETIME + spread);
    }

    fn is_outrun_by(&self, shown: Time, now: Time) -> bool {
        self.comparison.is_some_and(|comparison| shown > comparison.at_most(now) + CORE_WAIT_MAX)
    }

    /// Keeps a `fresh` comparison, unless the earlier one is better.
    fn compare(&mut self, fresh: Comparison, now: Time) {
        self.rest(now, if fresh.is_prompt(now) { COMPARISON_LIFETIME } else { QUESTION_INTERVAL });
        if !fresh.is_prompt(now) && self.comparison.is_none() {
            // The writer may have no work left in a moment, and would keep this one.
            self.next_question = Time::ZERO;
        }
        self.first_read.get_or_insert(now);
        let kept = *self.comparison.insert(fresh.or_better(self.comparison, now));
        self.lead = if kept.asked == fresh.asked { Duration::ZERO } else { self.lead };
    }
}
