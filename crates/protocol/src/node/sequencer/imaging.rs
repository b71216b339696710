//! C8: a batch goes in a cut only once every spare has said that it has an image of each record which that changes there.
//!
//! The sequencer keeps asking the spares beside the loop of cuts, so a batch that they have yet to answer for holds up no
//! other. A spare answers for all that lies whole in its inboxes, which under load is usually before that is ready. So
//! while batches keep coming, it is asked *ahead* too. If it were asked only for those that are ready, each would miss a cut.

use super::policy::least_question_interval;
use crate::Time;
use crate::model::ids::{BatchNumber, Incarnation, MemberIndex, WriterId};
use crate::node::context::{Role, Shared, purpose};
use crate::timing::{IMAGE_LOOK_INTERVAL, RETRY_INTERVAL, RETRY_INTERVAL_MAX};
use crate::wire::imaging::{Batches, ImageQuestion};
use crate::wire::inbox::{Recipients, Session};
use crate::wire::message::{self, Request, Response};
use crate::wire::tags::{self, Label};
use farline_verbs::rules::Rule;
use farline_verbs::{Outbox, Region};
use std::sync::Arc;

/// Where cuts overlap, so do the questions to a spare. Its news would otherwise wait for a whole trip of the slowest.
const QUESTIONS_MAX: usize = 4;

#[derive(Debug)]
struct Spare {
    member: MemberIndex,
    /// The questions that are under way.
    serials: Vec<u32>,
    /// When it was asked the oldest question that it has not answered in full, and the batches that are left of that.
    asked_at: Option<Time>,
    owed: Vec<Batches>,
    has_news: bool,
    next_question: Time,
    next_question_ahead: Time,
}

#[derive(Debug)]
struct Progress {
    incarnation: Incarnation,
    /// The last batch that the spares are asked for.
    wanted: BatchNumber,
    /// The last that each has answered for.
    imaged: Vec<BatchNumber>,
    /// The last that may go in a cut.
    cleared: BatchNumber,
}

#[derive(Debug)]
pub struct Imaging {
    spares: Vec<Spare>,
    /// Where the writers say to which of so many members each batch has been posted.
    control: (Arc<Region>, usize),
    /// By writer id.
    writers: Vec<Option<Progress>>,
    /// Whether a further batch is wanted since the last turn.
    has_news: bool,
    /// Until when the spares are asked ahead.
    asks_ahead_until: Time,
    /// The longest that an answer has taken since the last cut was made.
    longest_wait: Time,
}

impl Imaging {
    pub fn new(role: &Role, control: &Arc<Region>) -> Imaging {
        let spare = |&member| Spare {
            member,
            serials: Vec::new(),
            asked_at: None,
            owed: Vec::new(),
            has_news: false,
            next_question: Time::ZERO,
            next_question_ahead: Time::ZERO,
        };
        let spares = role.spares.iter().filter(|_| Rule::C8.holds()).map(spare).collect();
        Imaging {
            spares,
            control: (Arc::clone(control), role.map.members.len()),
            writers: Vec::new(),
            has_news: false,
            asks_ahead_until: Time::ZERO,
            longest_wait: Time::ZERO,
        }
    }

    /// Has the spares asked for a writer's batches up to one that is `ready`. Returns the last that may go in a cut, of
    /// all that they have been asked for. A batch need not wait for a spare that it does not concern, though that is told of it.
    pub fn pursue(
        &mut self,
        writer @ Session { writer_id, incarnation }: Session,
        ready: BatchNumber,
    ) -> BatchNumber {
        if self.spares.is_empty() {
            return ready;
        }
        self.writers.resize_with(self.writers.len().max(writer_id.index() + 1), || None);
        let new = || Progress {
            incarnation,
            wanted: BatchNumber(0),
            imaged: vec![BatchNumber(0); self.spares.len()],
            cleared: BatchNumber(0),
        };
        let Progress { wanted, imaged, cleared, .. } =
            self.writers[writer_id.index()].get_or_insert_with(new);
        self.has_news |= ready > *wanted;
        *wanted = ready.max(*wanted);
        *cleared = imaged.iter().copied().fold(*wanted, BatchNumber::min).max(*cleared);
        while *cleared < *wanted
            && let Some(recipients) =
                Recipients::find(&self.control.0, self.control.1, writer, cleared.next())
            && self.spares.iter().zip(&*imaged).all(|(it, last)| last > cleared || !recipients.has(it.member))
        {
            *cleared = cleared.next();
        }
        *cleared
    }

    /// The writer has been evicted.
    pub fn forget(&mut self, writer_id: WriterId) {
        self.writers.get_mut(writer_id.index()).and_then(Option::take);
    }

    /// Since when some spare has owed an answer.
    pub fn awaited_since(&self) -> Option<Time> {
        self.spares.iter().filter_map(|spare| spare.asked_at).min()
    }

    /// When work began on a cut that is made `now`. An overloaded spare shows in no other way.
    pub fn take_beginning(&mut self, now: Time) -> Time {
        let began = now.saturating_sub(std::mem::take(&mut self.longest_wait));
        self.awaited_since().map_or(began, |since| since.min(began))
    }

    pub fn on_response(&mut self, now: Time, label: Label, words: Option<&[u64]>) {
        let Some(spare) = self.spares.get_mut(label.part).filter(|it| it.serials.contains(&label.serial))
        else {
            return;
        };
        spare.serials.retain(|&serial| serial != label.serial);
        let Some(Ok(Response::Imaged(answer))) = words.map(message::decode) else {
            (spare.has_news, spare.next_question) = (true, now + RETRY_INTERVAL);
            return;
        };
        for Batches { writer_id, incarnation, last } in answer {
            let progress = self.writers.get_mut(writer_id.index()).and_then(Option::as_mut);
            if let Some(Progress { imaged, .. }) = progress.filter(|it| it.incarnation == incarnation) {
                imaged[label.part] = last.max(imaged[label.part]);
            }
        }
        spare.owed.retain(|batches| {
            let progress = self.writers.get(batches.writer_id.index()).and_then(Option::as_ref);
            progress.is_some_and(|it| {
                it.incarnation == batches.incarnation && it.imaged[label.part] < batches.last
            })
        });
        spare.has_news |= self.writers.iter().flatten().any(|it| it.imaged[label.part] < it.wanted);
        if let Some(asked_at) = spare.asked_at.take_if(|_| spare.owed.is_empty()) {
            self.longest_wait = self.longest_wait.max(now - asked_at);
        }
    }

    pub fn drive(&mut self, shared: &mut Shared, role: &Role, outbox: &mut Outbox) {
        let has_news = std::mem::take(&mut self.has_news);
        let interval = least_question_interval(self.spares.len());
        let questions_max = if role.lagging_max > 0 { QUESTIONS_MAX } else { 1 };
        if has_news {
            self.asks_ahead_until = shared.now + RETRY_INTERVAL_MAX;
        }
        for (index, spare) in self.spares.iter_mut().enumerate() {
            spare.has_news |= has_news;
            let is_wanted = spare.has_news
                || (shared.now < self.asks_ahead_until && shared.is_due(spare.next_question_ahead));
            if !is_wanted || spare.serials.len() >= questions_max || !shared.is_due(spare.next_question) {
                continue;
            }
            let unanswered = |(writer_id, progress): (u16, &Option<Progress>)| {
                let &Progress { incarnation, wanted, ref imaged, .. } = progress.as_ref()?;
                (wanted > imaged[index]).then_some(Batches {
                    writer_id: WriterId(writer_id),
                    incarnation,
                    last: wanted,
                })
            };
            let ready = Vec::from_iter((0..).zip(&self.writers).filter_map(unanswered));
            if spare.asked_at.is_none() {
                (spare.asked_at, spare.owed) = (Some(shared.now), ready.clone());
            }
            let question = ImageQuestion { cluster: role.map.cluster, epoch: role.map.epoch, ready };
            let serial = shared.serials.take(purpose::IMAGING);
            spare.serials.push(serial);
            let tag = tags::tag(purpose::IMAGING, serial, index);
            outbox.priority_rpc(
                role.peer(spare.member),
                tag,
                &message::encode(&Request::FetchImages(question)),
            );
            (spare.has_news, spare.next_question) = (false, shared.now + interval);
            spare.next_question_ahead = shared.now + IMAGE_LOOK_INTERVAL;
        }
    }
}
