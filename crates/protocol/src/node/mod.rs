//! A node's side of the protocol.
//!
//! Its agent serves readers and writers without it. The node's own work is to apply cuts (`applier`),
//! to restore lost copies (`rebuild`, and at a pinch `inheritance` from `relics`), and to keep the map
//! true (`steward`, `membership`). One node also makes the cuts (`sequencer`) and runs
//! the updates on hot records (`combiner`).

mod applier;
mod busiest;
mod combiner;
mod context;
mod detector;
mod reconfig;
mod recovery;
mod replica;
mod sequencer;
mod store;
mod walk;

pub use context::{CallId, Crew, Effect, Settings};
pub use walk::{Visited, Walk};
#[cfg(test)]
pub(crate) use {applier::Changed, recovery::rebuild::images_heading};

use crate::Time;
use crate::map::{Member, Registered};
use crate::model::activity::{Activity, Totals};
use crate::model::ids::CutNumber;
use crate::wire::message::{self, Answer, Effort, Question, Rejection};
use crate::wire::tags;
use busiest::Busiest;
use context::{Shared, purpose};
use farline_verbs::{Fault, Memory, Outbox, Tag};
use reconfig::Steward;
use recovery::rebuild;
use replica::Membership;
use std::collections::{BTreeMap, VecDeque};
use std::io;

/// One node's state.
#[derive(Debug)]
pub struct Node {
    shared: Shared,
    membership: Membership,
    steward: Steward,
    questions: VecDeque<(CallId, Question)>,
}

impl Node {
    /// A new and empty node that will serve `memory`.
    pub fn new(me: Member, settings: Settings, memory: Memory) -> Node {
        Node {
            shared: Shared {
                now: Time::ZERO,
                wake: Time::MAX,
                random: fastrand::Rng::with_seed(me.id.0),
                serials: tags::Serials::default(),
                effects: VecDeque::new(),
                held_editions: BTreeMap::new(),
                touching: false,
                effort: Effort::default(),
                totals: Totals::default(),
                hottest: Busiest::default(),
                most_contended: Busiest::default(),
                me,
            },
            steward: Steward::new(settings.founders),
            membership: Membership::new(memory, settings),
            questions: VecDeque::new(),
        }
    }

    /// The next thing for the host to do.
    pub fn next_effect(&mut self) -> Option<Effect> {
        self.shared.effects.pop_front()
    }

    /// Takes what the register holds, or `None` if it could not be reached.
    pub fn register_holds(&mut self, registered: Option<Registered>) {
        self.steward.register_holds(registered);
    }

    /// Says whether the host is still busy with an [`Effect::Touch`].
    pub fn set_touching(&mut self, touching: bool) {
        self.shared.touching = touching;
    }

    /// Says how hard the host has lately worked. Until then it counts as idle.
    pub fn set_effort(&mut self, effort: Effort) {
        self.shared.effort = effort;
    }

    /// The last cut that it has made or been sent.
    pub fn latest_cut(&self) -> Option<CutNumber> {
        self.membership.latest_cut()
    }

    /// What it has done and how it stands, as of the last time that it was driven.
    pub fn activity(&mut self) -> Activity {
        let Shared { now, totals, hottest, most_contended, .. } = &mut self.shared;
        let list = |busiest: &mut Busiest| {
            self.membership.ledger().map_or(Vec::new(), |ledger| busiest.list(*now, ledger))
        };
        Activity {
            uptime_seconds: now.as_secs_f64(),
            obstacle: self.steward.obstacle(),
            totals: totals.clone(),
            hottest: list(hottest),
            most_contended: list(most_contended),
            ..self.membership.standing()
        }
    }

    /// Takes a call from a client or another node. [`drive`](Self::drive) must follow.
    pub fn call(&mut self, call: CallId, words: &[u64]) {
        if rebuild::is_images(words) {
            return self.membership.take_images(&mut self.shared, call, words);
        }
        match message::decode(words) {
            Ok(question) => self.questions.push_back((call, question)),
            Err(reason) => self.shared.answer(call, &Answer::Rejected(Rejection::Invalid(reason))),
        }
    }

    /// Ends the waiting orders whose callers have gone. Each is still answered, so that the host lets go of it.
    pub fn drop_abandoned(&mut self, is_abandoned: impl Fn(CallId) -> bool) {
        if let Some(sequencer) = self.membership.sequencer() {
            sequencer.drop_abandoned(&mut self.shared, is_abandoned);
        }
    }

    /// Takes the fabric's answer to a request or call. [`drive`](Self::drive) must follow.
    pub fn answer(&mut self, tag: Tag, result: Result<&[u64], Fault>) {
        let label = tags::label(tag);
        match label.purpose {
            purpose::ANNOUNCE => {}
            purpose::PROBE | purpose::CLAIM => {
                self.steward.answer(label, result.ok().and_then(|words| message::decode(words).ok()))
            }
            _ => self.membership.answer(&self.shared, label, result.ok()),
        }
    }

    /// Does all that can be done at `now`, and returns when to be driven again at the latest. It must
    /// also be driven whenever the doorbell rings. After an error the node must not go on.
    pub fn drive(&mut self, now: Time, outbox: &mut Outbox) -> io::Result<Time> {
        (self.shared.now, self.shared.wake) = (now, Time::MAX);
        while let Some((call, question)) = self.questions.pop_front() {
            if let Some(answer) = self.respond(call, question, outbox)? {
                self.shared.answer(call, &answer);
            }
        }
        self.steward.drive(&mut self.shared, &mut self.membership, outbox)?;
        self.membership.drive(&mut self.shared, outbox)?;
        Ok(self.shared.wake)
    }

    /// `None` means that the answer comes later.
    fn respond(
        &mut self,
        call: CallId,
        question: Question,
        outbox: &mut Outbox,
    ) -> io::Result<Option<Answer>> {
        let (shared, membership) = (&mut self.shared, &mut self.membership);
        Ok(Some(match question {
            Question::OrderHolding(order, held) => {
                shared.held_editions.insert(call, held);
                return Ok(membership.order(call, order));
            }
            Question::Report => {
                shared.effects.push_back(Effect::Report(call));
                return Ok(None);
            }
            Question::Errand(id, errand) => {
                shared.effects.push_back(Effect::Errand(call, id, errand));
                return Ok(None);
            }
            Question::Order(order) => return Ok(membership.order(call, order)),
            Question::Apply { cut, epoch, cluster } => {
                return Ok(membership.take_cut(call, cut, epoch, cluster));
            }
            Question::Describe(known) => {
                self.steward.obstacle().map_or_else(|| membership.describe(known), Answer::Blocked)
            }
            Question::Drain => {
                shared.me.draining = true;
                Answer::Done
            }
            Question::Probe { applicant } => {
                Answer::Alive(self.steward.probed(shared, membership, applicant))
            }
            Question::Seal { node, epoch, base } => membership.seal(shared, outbox, node, epoch, base)?,
            Question::Settle { epoch, last, ledger } => membership.settle(shared, epoch, last, ledger)?,
            Question::Salvage { node, .. }
            | Question::Excerpt { node, .. }
            | Question::Rescue { node, .. }
                if node != shared.me.id =>
            {
                Answer::NotNow("the node has restarted".into())
            }
            Question::Salvage { epoch, given_up, .. } => {
                self.steward.salvage(shared, membership, epoch, given_up)
            }
            Question::Excerpt { epoch, .. } | Question::Rescue { epoch, .. }
                if membership.latest_map() < epoch =>
            {
                Answer::NoNews
            }
            Question::Excerpt { parting, passage, .. } => membership.excerpt(parting, passage),
            Question::Rescue { epoch, holding, step, .. } => membership.rescue(shared, epoch, holding, step),
            Question::Open(map) => {
                self.steward.opened(shared, membership, outbox, map)?;
                Answer::Done
            }
        }))
    }
}
