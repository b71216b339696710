//! Design A's read: fetch the set, then fetch its stamps and lock words again.
//!
//! If nothing was locked and nothing changed, the set is one committed state. All the reads that are
//! waiting go in one round, which fetches each record once; each read then stands or falls alone.

use super::commit::Writer;
use super::fetched::{Buffer, Entry, Fetched};
use super::tuning::TUNING;
use super::{Done, Failure, Shared, Token, View};
use crate::fanout::Fanout;
use crate::slot::{self, LOCK_WORD, Lock, STAMP_WORD};
use crate::table::Place;
use crate::tags::{self, Label};
use crate::{HashMap, Time, layout};
use farline_fabric::{Fault, Outbox};
use smallvec::SmallVec;
use std::collections::VecDeque;
use std::sync::Arc;

pub const FETCH: u8 = 3;
pub const VALIDATE: u8 = 4;

const ROUNDS_IN_FLIGHT: usize = 4;
/// A round takes no further read once it has this many records.
const ROUND_RECORDS: usize = 8192;
/// A larger set would hold up every writer, and still not get all its locks at once.
const LOCKING_RECORDS_MAX: usize = 4096;
/// The stamp and the lock word.
const HEADING_WORDS: usize = 2;

#[derive(Debug)]
struct Read {
    token: Token,
    deadline: Time,
    places: SmallVec<[Place; 8]>,
    losses: u32,
    not_before: Time,
}

/// One distinct record of a round.
#[derive(Debug)]
struct Wanted {
    start: u32,
    record_words: u32,
    /// `None` once it has been seen torn, locked or changed.
    stamp: Option<u64>,
}

#[derive(Debug, Default)]
struct Round {
    serial: u32,
    validating: bool,
    broken: bool,
    unanswered: usize,
    /// Each read, with the index of its first entry.
    reads: Vec<(Read, usize)>,
    wanted: Vec<Wanted>,
    /// For each entry of the buffer, its index in `wanted`.
    sources: Vec<u32>,
    buffer: Buffer,
    fanout: Fanout,
}

#[derive(Debug, Default)]
pub struct Reader {
    waiting: VecDeque<Read>,
    rounds: Vec<Round>,
    distinct: HashMap<Place, u32>,
}

impl Reader {
    pub fn submit(&mut self, token: Token, deadline: Time, places: &[Place]) {
        self.waiting.push_back(Read {
            token,
            deadline,
            places: places.into(),
            losses: 0,
            not_before: Time::ZERO,
        });
    }

    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty() && self.rounds.is_empty()
    }

    pub fn expire(&mut self, shared: &mut Shared) {
        let (now, trouble) = (shared.now, shared.trouble.clone());
        self.fail(shared, |read| (read.deadline <= now).then(|| Failure::TimedOut(trouble.clone())));
    }

    pub fn fail_dropped(&mut self, shared: &mut Shared, view: &View) {
        self.fail(shared, |read| view.missing_table(read.places.iter().copied()).map(Failure::NoSuchTable));
    }

    fn fail(&mut self, shared: &mut Shared, failure: impl Fn(&Read) -> Option<Failure>) {
        let mut survives = |read: &Read| {
            failure(read).map(|failure| shared.done.push_back(Done::Read(read.token, Err(failure)))).is_none()
        };
        self.waiting.retain(&mut survives);
        self.rounds.iter_mut().for_each(|round| round.reads.retain(|(read, _)| survives(read)));
    }

    pub fn answer(&mut self, shared: &mut Shared, view: &View, label: Label, result: Result<&[u64], Fault>) {
        let Some(round) = self.rounds.iter_mut().find(|round| round.serial == label.serial) else { return };
        round.unanswered -= 1;
        let Ok(words) = result else {
            round.broken = true;
            return;
        };
        let part = &round.fanout.parts()[label.part];
        let stride = if round.validating { HEADING_WORDS } else { part.slot_words };
        for (&item, slot) in part.items.iter().zip(words.chunks_exact(stride)) {
            let wanted = &mut round.wanted[item as usize];
            if !round.validating {
                wanted.stamp = slot::stamp(slot);
                shared.counters.torn_reads += u64::from(wanted.stamp.is_none());
                slot::unpack(
                    slot,
                    &mut round.buffer.words[wanted.start as usize..][..wanted.record_words as usize],
                );
            } else if wanted.stamp != Some(slot[STAMP_WORD]) || !view.is_open(Lock(slot[LOCK_WORD])) {
                wanted.stamp = None;
            }
        }
    }

    pub fn drive(&mut self, shared: &mut Shared, view: &View, outbox: &mut Outbox, writer: &mut Writer) {
        while let Some(index) = self.rounds.iter().position(|round| round.unanswered == 0) {
            let round = &mut self.rounds[index];
            if round.validating || round.broken {
                let round = self.rounds.remove(index);
                self.finish(shared, round, writer);
            } else {
                round.validating = true;
                round.post(view, outbox);
            }
        }
        while self.rounds.len() < ROUNDS_IN_FLIGHT
            && let Some(mut round) = self.gather(shared, view)
        {
            round.post(view, outbox);
            if round.unanswered == 0 { self.finish(shared, round, writer) } else { self.rounds.push(round) }
        }
    }

    fn gather(&mut self, shared: &mut Shared, view: &View) -> Option<Round> {
        let mut round = Round { serial: shared.serials.take(), ..Round::default() };
        let mut words = 0;
        self.distinct.clear();
        for _ in 0..self.waiting.len() {
            if round.sources.len() >= ROUND_RECORDS {
                break;
            }
            let read = self.waiting.pop_front()?;
            if !shared.is_due(read.not_before) {
                self.waiting.push_back(read);
                continue;
            }
            let first = round.sources.len();
            for &place in &read.places {
                let item = *self.distinct.entry(place).or_insert_with(|| {
                    let item = round.wanted.len() as u32;
                    round.wanted.push(Wanted {
                        start: words,
                        record_words: place.record_words() as u32,
                        stamp: None,
                    });
                    round.fanout.push(view.map().primary(place.shard), place, place.offset, item);
                    words += place.record_words() as u32;
                    item
                });
                round.sources.push(item);
                round.buffer.entries.push(Entry::new(place, round.wanted[item as usize].start));
            }
            round.reads.push((read, first));
        }
        round.buffer.words = vec![0; words as usize];
        (!round.reads.is_empty()).then_some(round)
    }

    fn finish(&mut self, shared: &mut Shared, round: Round, writer: &mut Writer) {
        let buffer = Arc::new(round.buffer);
        for (mut read, first) in round.reads {
            let entries = first..first + read.places.len();
            let still = |&item: &u32| round.wanted[item as usize].stamp.is_some();
            if !round.broken && round.sources[entries.clone()].iter().all(still) {
                shared.done.push_back(Done::Read(read.token, Ok(Fetched::new(Arc::clone(&buffer), entries))));
                continue;
            }
            read.losses += 1;
            if read.losses >= TUNING.losses_before_locking
                && read.places.len() <= LOCKING_RECORDS_MAX
                && !round.broken
            {
                writer.submit_locking_read(read.token, read.deadline, read.places.to_vec());
            } else {
                // The lock that it keeps meeting may be void by now.
                shared.doubt |= read.losses >= super::commit::LOSSES_BEFORE_DOUBT;
                read.not_before = shared.back_off(read.losses);
                self.waiting.push_back(read);
            }
        }
    }
}

impl Round {
    fn post(&mut self, view: &View, outbox: &mut Outbox) {
        for (index, part) in self.fanout.parts().iter().enumerate() {
            let (purpose, words) =
                if self.validating { (VALIDATE, HEADING_WORDS) } else { (FETCH, part.slot_words) };
            outbox
                .request(
                    view.peer(part.member),
                    view.map().reader_key(),
                    tags::tag(purpose, self.serial, index),
                )
                .read(layout::table_region(part.table), words, part.offsets.iter().copied());
        }
        self.unanswered = self.fanout.parts().len();
    }
}
