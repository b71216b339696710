//! One batch: its locks, its decisions and its post.
//!
//! Only records whose plain fields are tested or changed are locked, once for all the updates in the
//! batch. A batch never waits for a lock. An update that misses one is refused if its condition is
//! already false in a state that a read could be given (R13). Otherwise it tries again, and after a few losses goes to the combiner.

use super::pending::{self, Boxed};
use super::policy::{
    LOSSES_BEFORE_FORWARDING, RACE_LOSSES_BEFORE_FORWARDING, REPEATS_MAX, SLOW_TRIP, SMALL_BATCH_MAX,
};
use super::queues::Queues;
use super::request::BatchPart;
use crate::client::closed_bound::ClosedBound;
use crate::client::context::{Shared, View, purpose};
use crate::client::operation::{Failure, PREFETCH_AHEAD};
use crate::model::activity::Statistics;
use crate::model::ids::{BatchNumber, CutNumber, Incarnation, MemberIndex};
use crate::model::lines::{Lines, SLOT_WORDS_MAX};
use crate::model::slot::{self, LOCK_OFFSET, Lock};
use crate::model::table::Place;
use crate::model::update::{Action, Change, Outcome, Span, Steps, failed_condition};
use crate::wire::fanout::Fanout;
use crate::wire::inbox::{Changes, Posts, Session};
use crate::wire::layout::{self, CONTROL, control};
use crate::{HashMap, Time};
use farline_verbs::rules::Rule;
use farline_verbs::{LINE_WORDS, Outbox};

const NOT_LOCKED: u32 = u32::MAX;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Stage {
    #[default]
    Locking,
    Posting,
    /// The sequencer may have been told.
    Ready,
}

/// A record that the batch tries to lock.
#[derive(Debug)]
struct Wanted {
    place: Place,
    /// Its number in `Batch::changes`.
    record: u32,
    /// The lines that its plain steps touch, and where their copies are in `Batch::slots`.
    lines: Lines,
    start: u32,
    /// Whether some step needs what they hold, and does not only overwrite it.
    is_read: bool,
    /// What the CAS found.
    found: Lock,
    /// Whether the copy is of one committed version. Under the lock, the plain fields are anyway.
    is_untorn: bool,
    /// The last cut that its primary had applied before that.
    applied: CutNumber,
    /// Whether an update that commits depends on the lock.
    needed: bool,
}

impl Wanted {
    /// Where in `Batch::slots` to take the slot to begin, for a step on `span`. Only that line is in its place.
    #[inline]
    fn slot_start(&self, span: Span) -> usize {
        self.start as usize - self.lines.words_left_out_before(span)
    }
}

#[derive(Debug)]
struct Admitted {
    pending: Boxed,
    /// Where the records of its steps begin in `Batch::uses`.
    first_use: u32,
    /// `None` until it is decided, and afterwards if it is to try again.
    outcome: Option<Outcome>,
}

#[derive(Debug, Default)]
pub struct Batch {
    pub number: BatchNumber,
    pub serial: u32,
    pub started: Time,
    pub load_bytes: usize,
    /// R13: whether it was known, as it began, that no update which holds a lock is overdue.
    is_assured: bool,
    /// Whether it would have refused an update if that had been known.
    pub lacked_assurance: bool,
    /// D4: where members may lag, the sequencer, and a cut with all that was acknowledged before the batch began.
    lagging: Option<(MemberIndex, ClosedBound)>,
    pub stage: Stage,
    /// What it puts in a lock word.
    lock: Lock,
    unanswered: usize,
    /// The unanswered requests whose links have broken.
    to_repeat: Vec<BatchPart>,
    /// How often that has happened to each. All of them break together if they share the link to a relay.
    repeats: HashMap<BatchPart, u8>,
    admitted: Vec<Admitted>,
    /// Empty, and kept for its capacity.
    spare: Vec<Admitted>,
    changes: Changes,
    /// For each step, its record's number in `changes`.
    uses: Vec<u32>,
    /// For each record in `changes`, its index in `wanted`.
    locks: Vec<u32>,
    wanted: Vec<Wanted>,
    /// The copies of lines, after a margin of one slot.
    slots: Vec<u64>,
    fanout: Fanout,
    /// The updates that it takes to the combiner.
    pub forwarding: Vec<u64>,
    pub posts: Posts,
}

impl Batch {
    pub fn begin(&mut self, shared: &mut Shared, number: BatchNumber, assured_until: Time) {
        assert!(self.admitted.is_empty(), "a batch is reused only when all its updates have been reported");
        self.number = number;
        self.serial = shared.serials.take(purpose::BATCH);
        self.started = shared.now;
        self.is_assured = shared.now < assured_until;
        self.lacked_assurance = false;
        self.stage = Stage::Locking;
        self.repeats.clear();
        self.to_repeat.clear();
        self.changes.clear();
        self.uses.clear();
        self.locks.clear();
        self.wanted.clear();
        self.slots.clear();
        self.forwarding.clear();
    }

    pub fn updates(&self) -> usize {
        self.admitted.len()
    }

    pub fn pending(&mut self) -> impl Iterator<Item = &mut Boxed> {
        self.admitted.iter_mut().map(|update| &mut update.pending)
    }

    /// When each of its updates was handed over.
    pub fn handovers(&self) -> impl Iterator<Item = Time> {
        self.admitted.iter().map(|update| update.pending.handed_over)
    }

    pub fn is_answered(&self) -> bool {
        self.unanswered == 0
    }

    #[inline]
    pub fn admit(&mut self, pending: Boxed) {
        let first_use = self.uses.len() as u32;
        // The steps of a transfer alternate between two records.
        let mut last_two = [None; 2];
        for step in pending.filled().steps() {
            let record = match last_two {
                [Some((place, record)), _] if place == step.place => record,
                [_, Some((place, record))] if place == step.place => record,
                [last, _] => {
                    let record = self.changes.record(step.place);
                    last_two = [Some((step.place, record)), last];
                    record
                }
            };
            self.uses.push(record);
            if record as usize == self.locks.len() {
                self.locks.push(NOT_LOCKED);
            }
            if step.needs_lock() && self.locks[record as usize] == NOT_LOCKED {
                self.locks[record as usize] = self.wanted.len() as u32;
                self.wanted.push(Wanted {
                    place: step.place,
                    record,
                    lines: Lines::default(),
                    start: 0,
                    is_read: false,
                    found: Lock::FREE,
                    is_untorn: false,
                    applied: CutNumber::END,
                    needed: false,
                });
            }
            if step.needs_lock() {
                let wanted = &mut self.wanted[self.locks[record as usize] as usize];
                wanted.lines.add(step.span);
                wanted.is_read |= step.action != Action::Plain(Change::Set);
            }
        }
        self.admitted.push(Admitted { pending, first_use, outcome: None });
    }

    /// CASes each lock word, and READs the lines that it needs of the record.
    pub fn lock(&mut self, view: &View, outbox: &mut Outbox, session: Session) {
        self.fanout.clear();
        let mut words = SLOT_WORDS_MAX;
        for (index, Wanted { place, lines, start, .. }) in (0..).zip(&mut self.wanted) {
            self.fanout.push(view.map().primary(place.shard), *place, place.offset, index);
            *start = words as u32;
            words += lines.words();
        }
        self.slots.resize(words, 0);
        self.lock = Lock::held_by(session.incarnation, self.number);
        let may_lag = view.lagging_max > 0 && Rule::D4.holds();
        self.lagging = may_lag.then(|| (view.map().sequencer(), ClosedBound::new(view.lagging_max)));
        self.unanswered = self.fanout.parts().len();
        (0..self.unanswered).for_each(|index| self.request_locks(view, outbox, session, index));
        // The primaries may be too few to show how far they should be. That matters only once a lock has been missed.
        if self.lagging.is_some()
            && (1..=view.lagging_max).contains(&self.unanswered)
            && self.admitted.iter().any(|update| update.pending.losses > 0)
        {
            self.ask_what_has_closed(view, outbox, session);
            self.unanswered += 1;
        }
    }

    fn ask_what_has_closed(&self, view: &View, outbox: &mut Outbox, session: Session) {
        let (key, tag) = (view.map().writer_key(session.incarnation), BatchPart::Closed.tag(self.serial));
        outbox.request(view.sequencer(), key, tag).read(CONTROL, 1, [control::CLOSED]);
    }

    #[inline]
    fn request_locks(&self, view: &View, outbox: &mut Outbox, session: Session, index: usize) {
        let (part, key) = (&self.fanout.parts()[index], view.map().writer_key(session.incarnation));
        let region = layout::table_region(part.place.table);
        let mut request =
            outbox.request(view.peer(part.member), key, BatchPart::Lock(index).tag(self.serial));
        let offsets = part.offsets.iter().map(|offset| offset + LOCK_OFFSET);
        request.compare_and_swap(region, Lock::FREE.0, self.lock.0, offsets);
        if self.lagging.is_some() {
            request.read(CONTROL, 2, [control::APPLIED]).fence();
        }
        let read = || part.items.iter().map(|&item| &self.wanted[item as usize]).filter(|it| it.is_read);
        let Some(lines) = read().next().map(|wanted| wanted.lines) else { return };
        // The response is the same either way, but usually one offset for each record will do.
        if let Some(first) = lines.unbroken_from().filter(|_| read().all(|wanted| wanted.lines == lines)) {
            request.read(region, lines.words(), read().map(|wanted| wanted.place.offset + first));
        } else {
            let offsets = read().flat_map(|it| it.lines.offsets().map(|offset| it.place.offset + offset));
            request.read(region, LINE_WORDS, offsets);
        }
    }

    #[inline]
    fn post(&self, view: &View, outbox: &mut Outbox, session: Session, member: MemberIndex) {
        let (key, tag) =
            (view.map().writer_key(session.incarnation), BatchPart::Post(member).tag(self.serial));
        self.posts.post(
            member,
            session.writer_id,
            self.number,
            &mut outbox.request(view.peer(member), key, tag),
        );
    }

    /// A request's link has broken. Returns whether the batch can go on. By R1, whatever lands of that
    /// request does so before its repetition.
    pub fn survives_broken(&mut self, request: BatchPart) -> bool {
        if request == BatchPart::FreeStale {
            // Nothing depends on it, and the next try meets that lock again.
            self.unanswered -= 1;
            return true;
        }
        self.to_repeat.push(request);
        let repeats = self.repeats.entry(request).or_default();
        *repeats = repeats.saturating_add(1);
        *repeats <= REPEATS_MAX
    }

    pub fn repeat_broken(&mut self, view: &View, outbox: &mut Outbox, session: Session) {
        while let Some(request) = self.to_repeat.pop() {
            match request {
                BatchPart::Lock(index) => self.request_locks(view, outbox, session, index),
                BatchPart::Post(member) => self.post(view, outbox, session, member),
                BatchPart::GiveBack(index) => self.give_back(view, outbox, session, index),
                BatchPart::Closed => self.ask_what_has_closed(view, outbox, session),
                BatchPart::FreeStale => unreachable!("it is never repeated"),
            }
        }
    }

    pub fn on_response(&mut self, request: BatchPart, words: &[u64]) {
        assert!(self.unanswered > 0, "a batch got more responses than it made requests");
        self.unanswered -= 1;
        if let (BatchPart::Closed, Some((_, bound))) = (request, &mut self.lagging) {
            bound.note_closed(CutNumber(words[0]));
        }
        let BatchPart::Lock(index) = request else { return };
        assert_eq!(self.stage, Stage::Locking, "a lock's response came after the batch was decided");
        let part = &self.fanout.parts()[index];
        let (found, mut rest) = words.split_at(part.items.len());
        let mut applied = CutNumber::END;
        if let Some((sequencer, bound)) = &mut self.lagging {
            applied = CutNumber(rest[0]);
            bound.note_applied(part.member, applied);
            if part.member == *sequencer {
                bound.note_closed(CutNumber(rest[1]));
            }
            rest = &rest[2..];
        }
        for (&index, &found) in part.items.iter().zip(found) {
            let wanted = &mut self.wanted[index as usize];
            let lines;
            (lines, rest) = rest.split_at(if wanted.is_read { wanted.lines.words() } else { 0 });
            // A CAS that is repeated may find that the first one had landed.
            wanted.found = if Lock(found).wanted() == self.lock.wanted() { Lock::FREE } else { Lock(found) };
            wanted.is_untorn = wanted.is_read && slot::stamp(lines).is_some();
            wanted.applied = applied;
            self.slots[wanted.start as usize..][..lines.len()].copy_from_slice(lines);
        }
    }

    pub fn decide_and_post(
        &mut self,
        shared: &mut Shared,
        view: &View,
        outbox: &mut Outbox,
        session: Session,
        queues: &mut Queues,
    ) {
        assert_eq!(self.stage, Stage::Locking, "a batch is decided once");
        assert!(self.is_answered(), "a batch is decided only when every CAS has returned");
        if self.is_short_of_time(shared.now) && self.wanted.iter().any(|wanted| wanted.found != Lock::FREE) {
            queues.hot.note_slow_miss(shared.now);
        }
        let mut admitted = std::mem::replace(&mut self.admitted, std::mem::take(&mut self.spare));
        let mut updates = admitted.drain(..);
        while let Some(mut update) = updates.next() {
            pending::prefetch(updates.as_slice().get(PREFETCH_AHEAD).map(|later| &later.pending));
            if self.decide(shared, &mut update) {
                queues.forward(shared, &mut self.forwarding, update.pending);
            } else {
                self.admitted.push(update);
            }
        }
        drop(updates);
        self.spare = admitted;
        for wanted in &self.wanted {
            // Such a lock must last until the changes are in, so it is the applier that frees it.
            if wanted.needed {
                assert_eq!(
                    wanted.found,
                    Lock::FREE,
                    "an update committed under a lock that its batch did not win"
                );
                self.changes.free_lock(wanted.record);
            } else if wanted.found.involves_combiner() {
                queues.hot.note(wanted.place);
            }
        }
        self.posts.encode(view.map(), session.incarnation, self.number, &self.changes, &self.forwarding);
        self.stage = Stage::Posting;
        for member in self.posts.members() {
            self.post(view, outbox, session, member);
            self.unanswered += 1;
        }
    }

    /// Gives back at once the locks that no update turned out to need. Most who lock a hot record are
    /// refused, and if each kept it for a whole commit, the one that can go on would seldom find it free.
    pub fn free_needless_locks(&mut self, view: &View, outbox: &mut Outbox, session: Session) {
        for index in 0..self.fanout.parts().len() {
            if self.needless_locks(index).next().is_some() {
                self.give_back(view, outbox, session, index);
                self.unanswered += 1;
            }
        }
    }

    /// Where they are, in one part of the fanout.
    fn needless_locks(&self, index: usize) -> impl Iterator<Item = u64> {
        let wanted = self.fanout.parts()[index].items.iter().map(|&item| &self.wanted[item as usize]);
        let needless = wanted.filter(|wanted| wanted.found == Lock::FREE && !wanted.needed);
        needless.map(|wanted| wanted.place.offset + LOCK_OFFSET)
    }

    fn give_back(&self, view: &View, outbox: &mut Outbox, session: Session, index: usize) {
        let (part, key) = (&self.fanout.parts()[index], view.map().writer_key(session.incarnation));
        let (region, combiners) =
            (layout::table_region(part.place.table), Lock::combiner(Incarnation::combiner(view.map().epoch)));
        // The combiner's mark is never taken off again, so one of the two succeeds.
        outbox
            .request(view.peer(part.member), key, BatchPart::GiveBack(index).tag(self.serial))
            .compare_and_swap(region, self.lock.0, Lock::FREE.0, self.needless_locks(index))
            .compare_and_swap(region, self.lock.wanted().0, combiners.0, self.needless_locks(index));
    }

    /// Frees the locks that it met which were taken in earlier epochs, for its next try. A failover leaves
    /// hundreds of thousands behind, which the combiner alone would take seconds to clear.
    pub fn free_stale_locks(
        &mut self,
        view: &View,
        outbox: &mut Outbox,
        session: Session,
        first_of_epoch: Incarnation,
    ) {
        let is_stale =
            |wanted: &&Wanted| wanted.found != Lock::FREE && wanted.found.holder() < first_of_epoch;
        for part in self.fanout.parts() {
            let mut stale =
                part.items.iter().map(|&item| &self.wanted[item as usize]).filter(is_stale).peekable();
            if stale.peek().is_some() {
                let (region, key) =
                    (layout::table_region(part.place.table), view.map().writer_key(session.incarnation));
                let mut request =
                    outbox.request(view.peer(part.member), key, BatchPart::FreeStale.tag(self.serial));
                for Wanted { place, found, .. } in stale {
                    request.compare_and_swap(region, found.0, Lock::FREE.0, [place.offset + LOCK_OFFSET]);
                }
                self.unanswered += 1;
            }
        }
    }

    fn is_short_of_time(&self, now: Time) -> bool {
        self.wanted.len() <= SMALL_BATCH_MAX && now > self.started + SLOW_TRIP
    }

    /// Decides an update if it can, and returns whether it should go to the combiner.
    #[inline]
    fn decide(&mut self, shared: &mut Shared, update: &mut Admitted) -> bool {
        let steps = &Steps::from_iter(update.pending.filled().steps());
        let uses = &self.uses[update.first_use as usize..][..steps.len()];
        let wanted = |step: usize| &self.wanted[self.locks[uses[step] as usize] as usize];
        // One false condition on one committed version is reason enough. But without the lock that is a read,
        // and may lack the update of a holder that stopped long ago. Nor may a primary that lags be believed (D4).
        let closed = self.lagging.as_ref().map_or(CutNumber(0), |(_, bound)| bound.get());
        let failed = |trusts_reads: bool| {
            failed_condition(steps, |step| {
                let wanted = wanted(step);
                (wanted.found == Lock::FREE || (wanted.is_untorn && trusts_reads && wanted.applied >= closed))
                    .then(|| &self.slots[wanted.slot_start(steps[step].span)..])
            })
        };
        if let Some(condition) = failed(self.is_assured) {
            update.outcome = Some(Outcome::Refused { condition });
            return false;
        }
        let locks =
            || (0..steps.len()).filter(|&step| steps[step].needs_lock()).map(|step| wanted(step).found);
        if locks().any(|lock| lock != Lock::FREE) {
            shared.counters.lock_conflicts += 1;
            self.lacked_assurance |= !self.is_assured && failed(true).is_some();
            let patience = match (update.pending.form.is_a_race(), locks().any(Lock::involves_combiner)) {
                _ if self.is_short_of_time(shared.now) => 0,
                (true, _) => RACE_LOSSES_BEFORE_FORWARDING,
                (false, true) => 0,
                (false, false) => LOSSES_BEFORE_FORWARDING,
            };
            update.pending.losses = update.pending.losses.saturating_add(1);
            return update.pending.losses >= patience;
        }
        for (step, &record) in steps.iter().zip(uses) {
            let wanted = self.wanted.get_mut(self.locks[record as usize] as usize);
            let start = wanted.filter(|_| step.needs_lock()).map_or(0, |wanted| {
                wanted.needed = true;
                wanted.slot_start(step.span)
            });
            self.changes.take(record, step, &mut self.slots[start..]);
        }
        update.outcome = Some(Outcome::Committed);
        false
    }

    /// Lets the updates that missed a lock try again. By the time that their next CAS arrives, about as
    /// long has passed as a lock is held.
    pub fn release_losers(&mut self, shared: &mut Shared, queues: &mut Queues) {
        let losers = self.admitted.extract_if(.., |update| update.outcome.is_none());
        losers.for_each(|update| queues.try_again(shared, update.pending));
        if !queues.waiting.is_empty() {
            shared.wake = shared.now;
        }
    }

    pub fn expire(&mut self, shared: &mut Shared) {
        self.admitted.retain_mut(|Admitted { pending, outcome, .. }| {
            if pending.deadline > shared.passed {
                return true;
            }
            let posted = *outcome == Some(Outcome::Committed);
            if posted {
                pending.give_up(shared)
            } else {
                pending.fail(shared, Failure::TimedOut)
            }
            posted
        });
    }

    /// R5: only once the batch's cut has closed is anything reported, refusals included.
    pub fn report(&mut self, shared: &mut Shared, queues: &mut Queues) {
        for Admitted { pending, outcome, .. } in self.admitted.drain(..) {
            match outcome {
                Some(outcome) => {
                    pending.report(shared, outcome);
                    queues.spare.keep(pending);
                }
                None => queues.try_again(shared, pending),
            }
        }
    }

    /// Counts the updates that it has decided.
    pub fn add_statistics(&self, statistics: &mut Statistics) {
        for Admitted { outcome, .. } in &self.admitted {
            statistics.committed += u64::from(*outcome == Some(Outcome::Committed));
            statistics.refused += u64::from(matches!(outcome, Some(Outcome::Refused { .. })));
        }
    }

    /// The batch is in no cut, and never will be.
    pub fn undo(&mut self, shared: &mut Shared, queues: &mut Queues) {
        self.admitted.drain(..).rev().for_each(|update| queues.try_again(shared, update.pending));
    }

    /// There is no way left to learn whether the batch was in a cut.
    pub fn give_up(&mut self, shared: &mut Shared, queues: &mut Queues) {
        let posted = self.admitted.extract_if(.., |update| update.outcome == Some(Outcome::Committed));
        posted.for_each(|mut update| update.pending.give_up(shared));
        self.undo(shared, queues);
    }
}
