//! Describes the cluster while the first cut of an epoch waits for a replica that is catching up.
//!
//! Reads of the other members' records go on meanwhile, but a client needs a description before it can read. That must be no
//! older than its question. No table changes while a cut is open, so it is enough that the epoch still stands, and the
//! witnesses show that as they do for a read (C3).

use super::queue::Queue;
use crate::Time;
use crate::model::metadata::{Cut, Event, Metadata};
use crate::node::context::{Role, RpcId, Shared, purpose};
use crate::timing::{DELAY_LIMIT, RETRY_INTERVAL};
use crate::wire::layout::{CONTROL, control};
use crate::wire::message::{ClientMetadata, Command, Response};
use crate::wire::tags::{self, Label};
use farline_verbs::Outbox;
use std::collections::BTreeSet;

/// Whether a description need not wait for this first cut, which was `made` then.
pub fn may_overtake(now: Time, cut: &Cut, made: Time) -> bool {
    let concerns_only_writers =
        |event: &Event| matches!(event, Event::Join(..) | Event::Forget(_) | Event::Pin(_));
    now >= made + DELAY_LIMIT && cut.events.iter().all(concerns_only_writers)
}

/// One round of READs, which the witnesses admit only while they serve in this epoch.
#[derive(Debug, Default)]
pub struct Confirmation {
    serial: u32,
    /// How many more must answer, and how many more may fail to.
    unanswered: usize,
    spare: usize,
    /// The questions that had come before it began. If it fails, there are none.
    questions: BTreeSet<RpcId>,
    next_round: Time,
}

impl Confirmation {
    pub(super) fn on_response(&mut self, label: Label, words: Option<&[u64]>) {
        if label.serial == self.serial && self.unanswered > 0 {
            if words.is_none() && self.spare > 0 {
                return self.spare -= 1;
            }
            self.unanswered -= 1;
            if words.is_none() {
                self.questions.clear();
            }
        }
    }

    /// Answers those of the `waiting` questions that came before the last round, and begins the next.
    pub fn describe(
        &mut self,
        shared: &mut Shared,
        role: &Role,
        outbox: &mut Outbox,
        metadata: &Metadata,
        waiting: &mut Queue,
    ) {
        let Confirmation { serial, unanswered, spare, questions, next_round } = self;
        if *unanswered > 0 {
            return;
        }
        if !questions.is_empty() {
            let response = Response::Described(ClientMetadata::new(&role.map, metadata));
            waiting.retain(|&(rpc, ..)| {
                let is_answered = questions.contains(&rpc);
                if is_answered {
                    shared.respond(rpc, &response);
                }
                !is_answered
            });
            questions.clear();
        }
        if waiting.is_empty() || !shared.is_due(*next_round) {
            return;
        }
        *next_round = shared.now + RETRY_INTERVAL;
        questions
            .extend(waiting.iter().filter(|(_, command, _)| *command == Command::Describe).map(|it| it.0));
        *serial = shared.serials.take(purpose::CONFIRMATION);
        for &witness in role.map.witnesses().iter().filter(|&&it| it != role.me && !questions.is_empty()) {
            let tag = tags::tag(purpose::CONFIRMATION, *serial, 0);
            outbox.request(role.peer(witness), role.map.member_key(), tag).read(
                CONTROL,
                1,
                [control::APPLIED],
            );
            *unanswered += 1;
        }
        *spare = role.map.spare_witnesses().min(*unanswered);
        *unanswered -= *spare;
    }
}
