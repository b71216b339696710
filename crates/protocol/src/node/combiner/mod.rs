//! The combiner: one writer, beside the sequencer, that runs the updates which others could not lock.
//!
//! It takes lock words by CAS and posts batches like any writer. But it alone may wait for a lock
//! while it holds others, so there is no deadlock and nothing starves; and it keeps a hot record's lock
//! from batch to batch, so that any number of writers' updates share one hold. `holdings` is its locks.

mod holdings;

use super::{Post, RETRY_INTERVAL, Shared, purpose};
use crate::Time;
use crate::ids::{BatchNumber, Epoch, Incarnation, MemberIndex, TableId, Ticket};
use crate::inbox::{Changes, Posts, Stay};
use crate::layout::{BATCHES_IN_FLIGHT, COMBINER_SEAT};
use crate::ledger::Ledger;
use crate::parcel::{self, Verdict};
use crate::tags::{self, Label};
use crate::update::{Outcome, STEPS_MAX, Step, Steps, failed_condition};
use farline_fabric::Outbox;
use holdings::{HoldingIndex, Holdings};
use smallvec::SmallVec;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

/// A batch takes no further update once it has this many steps. It bounds the verdicts in a cut, and
/// how long the node's thread is away from its applier.
const BATCH_STEPS: usize = 1 << 15;

/// The verdicts of some batches, by writer.
pub type Decided = BTreeMap<Stay, Vec<Verdict>>;

#[derive(Debug)]
struct Forwarded {
    writer: Stay,
    ticket: Ticket,
    steps: Steps,
    /// For each step that needs a lock, its record.
    holdings: SmallVec<[Option<HoldingIndex>; 10]>,
}

/// A batch that is in no cut yet.
#[derive(Debug)]
struct Posting {
    number: BatchNumber,
    serial: u32,
    posts: Posts,
    unsent: Vec<(MemberIndex, Time)>,
    unanswered: usize,
    decided: Decided,
}

impl Posting {
    fn is_ready(&self) -> bool {
        self.unanswered == 0 && self.unsent.is_empty()
    }
}

#[derive(Debug)]
pub struct Combiner {
    me: Incarnation,
    /// In order of arrival.
    waiting: VecDeque<Forwarded>,
    /// Whether an update has come, or a lock has been won, since the waiting were last looked at.
    news: bool,
    holdings: Holdings,
    changes: Changes,
    posting: VecDeque<Posting>,
    last_batch: BatchNumber,
    closed_batch: BatchNumber,
}

impl Combiner {
    pub fn new(epoch: Epoch) -> Combiner {
        let me = Incarnation::combiner(epoch);
        Combiner {
            me,
            waiting: VecDeque::new(),
            news: false,
            holdings: Holdings::new(me),
            changes: Changes::default(),
            posting: VecDeque::new(),
            last_batch: BatchNumber(0),
            closed_batch: BatchNumber(0),
        }
    }

    /// Takes the updates that a writer forwarded in a batch. It has only so many out at a time.
    pub fn take_parcel(&mut self, writer: Stay, parcel: &[u64], ledger: &Ledger) {
        let mut shape = None;
        let mut is_sound = |step: &Step| {
            if shape.is_none_or(|known: crate::table::Shape| known.table != step.place.table) {
                shape = ledger.tables.get(&step.place.table).map(|entry| entry.shape);
            }
            shape.is_some_and(|shape| shape.has(step.place))
                && step.span.lies_within(step.place.record_words())
        };
        for (ticket, steps) in parcel::updates(parcel) {
            if steps.len() <= STEPS_MAX && steps.iter().all(&mut is_sound) {
                let holdings = steps
                    .iter()
                    .map(|step| step.needs_lock().then(|| self.holdings.want(step.place)))
                    .collect();
                self.waiting.push_back(Forwarded { writer, ticket, steps, holdings });
                self.news = true;
            }
        }
    }

    /// Drops what an evicted writer forwarded and is not decided, so that it never happens.
    pub fn abandon(&mut self, writer: Incarnation) {
        self.waiting.retain(|update| {
            let stays = update.writer.incarnation != writer;
            if !stays {
                update.holdings.iter().flatten().for_each(|&holding| self.holdings.leave(holding));
            }
            stays
        });
    }

    /// Whether verdicts for any such writer are still on their way to a cut.
    pub fn owes(&self, chosen: impl Fn(Incarnation) -> bool) -> bool {
        self.posting.iter().flat_map(|batch| batch.decided.keys()).any(|writer| chosen(writer.incarnation))
    }

    /// Called when no update is waiting.
    pub fn forget_table(&mut self, table: TableId) {
        self.holdings.forget_table(table);
    }

    pub fn holders_waited_for_since(&self, moment: Option<Duration>) -> Vec<Incarnation> {
        moment.map_or(Vec::new(), |moment| self.holdings.holders_waited_for_since(moment))
    }

    pub fn has_ready_batch(&self) -> bool {
        self.posting.front().is_some_and(Posting::is_ready)
    }

    /// The last batch that is in memory on every replica with all before it (R4), and their verdicts.
    pub fn take_ready_batches(&mut self) -> Option<(BatchNumber, Decided)> {
        let mut taken = self.posting.pop_front_if(|batch| batch.is_ready())?;
        while let Some(next) = self.posting.pop_front_if(|batch| batch.is_ready()) {
            taken.number = next.number;
            next.decided
                .into_iter()
                .for_each(|(writer, verdicts)| taken.decided.entry(writer).or_default().extend(verdicts));
        }
        Some((taken.number, taken.decided))
    }

    pub fn cut_closed(&mut self, last_batch: BatchNumber) {
        self.closed_batch = last_batch;
        self.holdings.cut_closed(last_batch);
    }

    pub fn answer(&mut self, shared: &Shared, label: Label, words: Option<&[u64]>) {
        if label.purpose == purpose::LOCK {
            self.news |= self.holdings.answer(label, words);
        } else if let Some(batch) = self.posting.iter_mut().find(|batch| batch.serial == label.serial) {
            batch.unanswered -= 1;
            if words.is_none() {
                batch.unsent.push((MemberIndex(label.part as u16), shared.now + RETRY_INTERVAL));
            }
        }
    }

    /// `standing` are the writers whose locks are not void, and `running` is the clock that times them.
    pub fn drive(
        &mut self,
        shared: &mut Shared,
        post: &Post,
        outbox: &mut Outbox,
        standing: &BTreeSet<Incarnation>,
        running: Duration,
    ) {
        self.holdings.pursue(shared, post, outbox, standing, running);
        // While one batch is being posted, updates gather for the next.
        if self.posting.back().is_none_or(Posting::is_ready)
            && self.last_batch.0 - self.closed_batch.0 < BATCHES_IN_FLIGHT as u64
        {
            self.start_batch(shared, post);
        }
        for batch in &mut self.posting {
            for (member, _) in batch.unsent.extract_if(.., |&mut (_, moment)| shared.is_due(moment)) {
                let tag = tags::tag(purpose::POST, batch.serial, member.index());
                batch.posts.post(
                    member,
                    COMBINER_SEAT,
                    batch.number,
                    &mut outbox.request(post.peer(member), post.map.member_key(), tag),
                );
                batch.unanswered += 1;
            }
        }
    }

    fn start_batch(&mut self, shared: &mut Shared, post: &Post) {
        let number = self.last_batch.next();
        self.changes.clear();
        let decided = if std::mem::take(&mut self.news) { self.decide(shared.now) } else { Decided::new() };
        self.holdings.let_go(shared, number, &mut self.changes);
        if decided.is_empty() && self.changes.is_empty() {
            return;
        }
        self.last_batch = number;
        let mut posts = Posts::default();
        posts.encode(&post.map, self.me, number, &self.changes, &[]);
        let unsent = posts.members().map(|member| (member, shared.now)).collect();
        self.posting.push_back(Posting {
            number,
            serial: shared.serials.take(),
            posts,
            unsent,
            unanswered: 0,
            decided,
        });
    }

    /// Runs the waiting updates that have all their locks, oldest first.
    fn decide(&mut self, now: Time) -> Decided {
        let (mut decided, mut steps_taken) = (Decided::new(), 0);
        self.waiting.retain(|Forwarded { writer, ticket, steps, holdings }| {
            if steps_taken > 0 && steps_taken + steps.len() > BATCH_STEPS {
                (self.news, steps_taken) = (true, BATCH_STEPS);
                return true;
            }
            let failed = failed_condition(steps, |step| self.holdings.slot(holdings[step]?));
            if failed.is_none() {
                if holdings.iter().flatten().any(|&holding| self.holdings.slot(holding).is_none()) {
                    return true;
                }
                for (step, holding) in steps.iter().zip(holdings).filter(|(step, _)| step.change().is_some())
                {
                    let record = self.changes.record(step.place);
                    self.changes.take(
                        record,
                        step,
                        holding.map_or(&mut [], |holding| self.holdings.slot_mut(holding)),
                    );
                }
                self.holdings.committed(holdings.iter().flatten().copied(), now);
            }
            holdings.iter().flatten().for_each(|&holding| self.holdings.leave(holding));
            let outcome = failed.map_or(Outcome::Committed, |condition| Outcome::Refused { condition });
            decided.entry(*writer).or_default().push(Verdict { ticket: *ticket, outcome });
            steps_taken += steps.len().max(1);
            false
        });
        decided
    }
}
