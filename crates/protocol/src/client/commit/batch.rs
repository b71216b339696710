//! One batch's way through lock, log, install and unlock.
//!
//! The operations of a batch that touch the same record share one lock and one write.

use super::{CommitStep, Operation, PULSE, STEP, Stay, Verdict, Work};
use crate::HashMap;
use crate::client::fetched::{Buffer, Entry, Fetched};
use crate::client::tuning::TUNING;
use crate::client::{Failure, Shared, View};
use crate::fanout::Fanout;
use crate::ids::BatchNumber;
use crate::layout::{self, BOARD, LOGS, board};
use crate::slot::{self, LOCK_OFFSET, LOCK_WORD, Lock, STAMP_WORD};
use crate::table::Place;
use crate::tags;
use crate::update::{Outcome, failed_condition};
use farline_fabric::{LINE_BYTES, Outbox, Request};
use std::collections::VecDeque;
use std::sync::Arc;

/// In the log, each slot comes after its offset and a word of table, shard and size.
pub const LOG_ENTRY_WORDS: usize = 2;

/// An operation that has lost so often is starved.
const LOSSES_BEFORE_PERSISTING: u32 = 4;

/// What a batch uses of its writer.
pub struct Context<'a> {
    pub shared: &'a mut Shared,
    pub view: &'a View,
    pub outbox: &'a mut Outbox,
    pub stay: Stay,
    pub claimed: &'a mut HashMap<Place, (BatchNumber, u32)>,
    pub waiting: &'a mut VecDeque<Operation>,
}

#[derive(Debug)]
struct Record {
    place: Place,
    /// Where its slot is in `Batch::slots`.
    start: usize,
    /// What the lock word held instead of being free.
    obstacle: Option<Lock>,
    held: bool,
    /// Whether the next lock round asks for it.
    wanted: bool,
    changed: bool,
}

#[derive(Debug)]
struct Admitted {
    operation: Operation,
    /// Where the records of its steps begin in `Batch::uses`.
    first_use: usize,
    verdict: Option<Verdict>,
}

#[derive(Debug)]
pub struct Batch {
    pub number: BatchNumber,
    pub serial: u32,
    step: CommitStep,
    unanswered: usize,
    lock_rounds: u32,
    admitted: Vec<Admitted>,
    uses: Vec<u32>,
    records: Vec<Record>,
    slots: Vec<u64>,
    fanout: Fanout,
}

impl Batch {
    pub fn new(number: BatchNumber, serial: u32) -> Batch {
        Batch {
            number,
            serial,
            step: CommitStep::Lock,
            unanswered: 0,
            lock_rounds: 0,
            admitted: Vec::new(),
            uses: Vec::new(),
            records: Vec::new(),
            slots: Vec::new(),
            fanout: Fanout::default(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.admitted.is_empty()
    }

    pub fn record_count(&self) -> usize {
        self.records.len()
    }

    pub fn is_answered(&self) -> bool {
        self.unanswered == 0
    }

    pub fn admit(&mut self, operation: Operation, context: &mut Context) {
        let first_use = self.uses.len();
        for (position, place) in operation.places().enumerate() {
            let &mut (_, index) = context.claimed.entry(place).or_insert_with(|| {
                let start = self.slots.len();
                self.slots.resize(start + place.slot_words(), 0);
                self.records.push(Record {
                    place,
                    start,
                    obstacle: None,
                    held: false,
                    wanted: false,
                    changed: false,
                });
                (self.number, self.records.len() as u32 - 1)
            });
            self.records[index as usize].wanted |=
                operation.lost_on.is_none_or(|lost_on| lost_on == position);
            self.uses.push(index);
        }
        self.admitted.push(Admitted { operation, first_use, verdict: None });
    }

    fn lock_value(&self, context: &Context) -> u64 {
        Lock::held_by(context.stay.incarnation, self.number).0
    }

    /// Posts one request for each part of the fanout.
    fn post(
        &mut self,
        context: &mut Context,
        mut fill: impl FnMut(&Batch, &crate::fanout::Part, &mut Request),
    ) {
        let key = context.view.map().writer_key(context.stay.incarnation);
        for (index, part) in self.fanout.parts().iter().enumerate() {
            let tag = tags::tag(STEP, self.serial, index);
            fill(self, part, &mut context.outbox.request(context.view.peer(part.member), key, tag));
        }
        self.unanswered += self.fanout.parts().len();
    }

    fn aim_at_primaries(&mut self, view: &View, chosen: impl Fn(&Record) -> bool) {
        self.fanout.clear();
        for (index, record) in (0..).zip(&self.records).filter(|(_, record)| chosen(record)) {
            self.fanout.push(
                view.map().primary(record.place.shard),
                record.place,
                record.place.offset,
                index,
            );
        }
    }

    /// Step 1: CAS each lock word, and READ the slot behind it.
    pub fn lock(&mut self, context: &mut Context) {
        let lock = self.lock_value(context);
        self.lock_rounds += 1;
        self.aim_at_primaries(context.view, |record| record.wanted);
        self.post(context, |_, part, request| {
            let region = layout::table_region(part.table);
            request.compare_and_swap(
                region,
                Lock::FREE.0,
                lock,
                part.offsets.iter().map(|offset| offset + LOCK_OFFSET),
            );
            request.read(region, part.slot_words, part.offsets.iter().copied());
        });
        // The sequencer evicts a writer whose batch number stands still.
        let (map, stay) = (context.view.map(), context.stay);
        context
            .outbox
            .request(
                context.view.peer(map.sequencer()),
                map.writer_key(stay.incarnation),
                tags::tag(PULSE, 0, 0),
            )
            .write(BOARD, board::ready(stay.seat), &[stay.incarnation.0, self.number.0]);
    }

    /// Marks the locks still lacked by starved operations and by those whose scout has just won, and says
    /// whether there are any.
    fn persists(&mut self) -> bool {
        self.records.iter_mut().for_each(|record| record.wanted = false);
        for Admitted { operation, first_use, .. } in &self.admitted {
            let uses = &self.uses[*first_use..][..operation.places().count()];
            let goes_on = match operation.lost_on {
                Some(lost_on) => {
                    self.records[uses[lost_on] as usize].held && self.lock_rounds <= 1 + TUNING.persist_rounds
                }
                None => {
                    operation.losses >= LOSSES_BEFORE_PERSISTING && self.lock_rounds <= TUNING.persist_rounds
                }
            };
            for &index in uses.iter().filter(|_| goes_on) {
                let record = &mut self.records[index as usize];
                record.wanted = !record.held;
            }
        }
        self.records.iter().any(|record| record.wanted)
    }

    pub fn answer(&mut self, part: usize, words: &[u64]) {
        self.unanswered -= 1;
        if self.step != CommitStep::Lock {
            return;
        }
        let part = &self.fanout.parts()[part];
        let (found, slots) = words.split_at(part.items.len());
        for ((&index, &found), slot) in part.items.iter().zip(found).zip(slots.chunks_exact(part.slot_words))
        {
            let record = &mut self.records[index as usize];
            record.held = Lock(found) == Lock::FREE;
            record.obstacle = (!record.held).then_some(Lock(found));
            self.slots[record.start..][..slot.len()].copy_from_slice(slot);
        }
    }

    /// Begins the next step, if there is one.
    pub fn advance(&mut self, context: &mut Context) -> Option<CommitStep> {
        if self.step == CommitStep::Lock && self.persists() {
            self.lock(context);
            return Some(CommitStep::Lock);
        }
        self.step = match self.step {
            CommitStep::Lock => {
                self.decide(context);
                self.clear_void_locks(context);
                self.unlock(context, |record| !record.changed);
                self.log(context);
                CommitStep::Log
            }
            CommitStep::Log => {
                self.report(context.shared);
                self.install(context);
                CommitStep::Install
            }
            // Not before the install is flushed, or a held-back WRITE to a backup could land on top
            // of the next writer's.
            CommitStep::Install => {
                self.unlock(context, |record| record.changed);
                CommitStep::Unlock
            }
            CommitStep::Unlock => return None,
        };
        Some(self.step)
    }

    /// Runs the operations that got all their locks. The others wait their turn.
    fn decide(&mut self, context: &mut Context) {
        for mut admitted in std::mem::take(&mut self.admitted) {
            let uses = &self.uses[admitted.first_use..][..admitted.operation.places().count()];
            if !uses.iter().all(|&index| self.records[index as usize].held) {
                let mut operation = admitted.operation;
                context.shared.counters.lock_conflicts += 1;
                operation.losses += 1;
                let is_taken = |&index: &u32| self.records[index as usize].obstacle.is_some();
                operation.lost_on = uses.iter().position(is_taken).filter(|_| TUNING.scout);
                operation.not_before = context.shared.back_off(operation.losses);
                context.waiting.push_back(operation);
                continue;
            }
            let slot_of = |step: usize| &self.slots[self.records[uses[step] as usize].start..];
            admitted.verdict = Some(match &admitted.operation.work {
                Work::Read(places) => {
                    let mut buffer = Buffer::default();
                    for (index, &place) in places.iter().enumerate() {
                        let start = buffer.words.len();
                        buffer.entries.push(Entry::new(place, start as u32));
                        buffer.words.resize(start + place.record_words(), 0);
                        slot::unpack(slot_of(index), &mut buffer.words[start..]);
                    }
                    Verdict::Read(Fetched::new(Arc::new(buffer), 0..places.len()))
                }
                Work::Update(steps) => match failed_condition(steps, |step| Some(slot_of(step))) {
                    Some(condition) => Verdict::Update(Outcome::Refused { condition }),
                    None => {
                        for (step, &index) in steps.iter().zip(uses) {
                            let record = &mut self.records[index as usize];
                            if let Some(change) = step.change() {
                                change.apply(step.span, step.operand, &mut self.slots[record.start..]);
                                record.changed = true;
                            }
                        }
                        Verdict::Update(Outcome::Committed)
                    }
                },
            });
            self.admitted.push(admitted);
        }
    }

    /// Frees the locks of writers that were evicted and repaired, for whoever tries next.
    fn clear_void_locks(&mut self, context: &mut Context) {
        let (view, key) = (context.view, context.view.map().writer_key(context.stay.incarnation));
        for Record { place, obstacle, .. } in &self.records {
            if let Some(void) = obstacle.filter(|&lock| view.is_open(lock)) {
                context
                    .outbox
                    .request(view.peer(view.map().primary(place.shard)), key, tags::tag(STEP, self.serial, 0))
                    .compare_and_swap(
                        layout::table_region(place.table),
                        void.0,
                        Lock::FREE.0,
                        [place.offset + LOCK_OFFSET],
                    );
                self.unanswered += 1;
            }
        }
    }

    /// Step 2. The heading is cleared first and written last, so a log that has one is whole.
    fn log(&mut self, context: &mut Context) {
        let mut entries = Vec::new();
        for record in self.records.iter().filter(|record| record.changed) {
            let Place { offset, table, shard, record_bytes } = record.place;
            let slot = &mut self.slots[record.start..][..record.place.slot_words()];
            slot::set_stamp(slot, slot[STAMP_WORD] + 1);
            entries.extend([
                offset,
                u64::from(table.0) << 32 | u64::from(shard.0) << 16 | u64::from(record_bytes),
            ]);
            entries.extend_from_slice(slot);
        }
        if entries.is_empty() {
            return;
        }
        let (map, stay) = (context.view.map(), context.stay);
        let offset = layout::batch_offset(stay.seat, self.number);
        for &member in layout::log_members(map, stay.seat) {
            context
                .outbox
                .request(
                    context.view.peer(member),
                    map.writer_key(stay.incarnation),
                    tags::tag(STEP, self.serial, 0),
                )
                .write(LOGS, offset, &[0; 3])
                .write(LOGS, offset + LINE_BYTES, &entries)
                .write(LOGS, offset, &[stay.incarnation.0, self.number.0, entries.len() as u64])
                .flush(BOARD);
            self.unanswered += 1;
        }
    }

    fn report(&mut self, shared: &mut Shared) {
        for Admitted { operation, verdict, .. } in self.admitted.drain(..) {
            operation.report(shared, verdict.expect("an operation is decided before it is logged"));
        }
    }

    /// Step 3. Only the primary's lock word means anything, and there it is written back as it is.
    fn install(&mut self, context: &mut Context) {
        self.fanout.clear();
        for (index, record) in (0..).zip(&self.records).filter(|(_, record)| record.changed) {
            assert_eq!(self.slots[record.start + LOCK_WORD], self.lock_value(context));
            for &member in &context.view.map().shards[record.place.shard.index()] {
                self.fanout.push(member, record.place, record.place.offset, index);
            }
        }
        self.post(context, |batch, part, request| {
            for (&index, &offset) in part.items.iter().zip(&part.offsets) {
                let slot = &batch.slots[batch.records[index as usize].start..][..part.slot_words];
                request.write(layout::table_region(part.table), offset, slot);
            }
            request.flush(BOARD);
        });
    }

    /// Step 4, and earlier for the locks that turned out not to be needed.
    fn unlock(&mut self, context: &mut Context, chosen: impl Fn(&Record) -> bool) {
        let lock = self.lock_value(context);
        for record in self.records.iter().filter(|record| chosen(record)) {
            context.claimed.remove(&record.place);
        }
        self.aim_at_primaries(context.view, |record| record.held && chosen(record));
        self.post(context, |_, part, request| {
            let words = part.offsets.iter().map(|offset| offset + LOCK_OFFSET);
            request.compare_and_swap(layout::table_region(part.table), lock, Lock::FREE.0, words);
        });
    }

    pub fn expire(&mut self, shared: &mut Shared) {
        let now = shared.now;
        for late in self.admitted.extract_if(.., |admitted| admitted.operation.deadline <= now) {
            late.give_up(shared);
        }
    }

    /// Ends a batch of an evicted incarnation. `committed` is `None` if the cluster has forgotten.
    pub fn settle(mut self, shared: &mut Shared, committed: Option<bool>, waiting: &mut VecDeque<Operation>) {
        match committed {
            Some(true) => self.report(shared),
            None if self.step != CommitStep::Lock => {
                self.admitted.drain(..).for_each(|admitted| admitted.give_up(shared))
            }
            _ => self.admitted.into_iter().rev().for_each(|admitted| waiting.push_front(admitted.operation)),
        }
    }
}

impl Admitted {
    fn give_up(self, shared: &mut Shared) {
        let logged = matches!(self.verdict, Some(Verdict::Update(Outcome::Committed)));
        let failure = if logged { Failure::Unknown } else { Failure::TimedOut };
        self.operation.fail(shared, failure(shared.trouble.clone()));
    }
}
