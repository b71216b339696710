//! Finishes an evicted writer's batches from its log.
//!
//! A batch that is whole in any copy of the log happened. It is installed wherever its locks still
//! stand: a lock that is gone was freed by the writer, which had flushed every install by then.

use super::applier::REPOST_INTERVAL;
use super::{Post, Shared};
use crate::ids::{BatchNumber, Incarnation, MemberIndex, Seat, ShardId, TableId};
use crate::layout::{self, BATCHES_IN_FLIGHT, BOARD, LOGS};
use crate::ledger::Ledger;
use crate::slot::{LOCK_OFFSET, LOCK_WORD};
use crate::table::Place;
use crate::{Time, tags};
use farline_fabric::{Fault, LINE_BYTES, Outbox, Request};
use std::collections::BTreeMap;

const REPAIR: u8 = 3;
const HEADING_WORDS: usize = 3;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Stage {
    #[default]
    Start,
    ReadingHeadings,
    ReadingLogs,
    ReadingLocks,
    Installing,
    Finished,
}

#[derive(Debug, Default)]
pub struct Repair {
    pub serial: u32,
    stage: Stage,
    not_before: Time,
    failed: bool,
    unanswered: usize,
    answers: Vec<Vec<u64>>,
    /// Each whole batch, with a member that has it and its length.
    whole: BTreeMap<BatchNumber, (MemberIndex, usize)>,
    slots: Vec<(Place, Vec<u64>)>,
}

impl Repair {
    pub fn is_finished(&self) -> bool {
        self.stage == Stage::Finished
    }

    pub fn committed(&self) -> Vec<BatchNumber> {
        self.whole.keys().copied().collect()
    }

    pub fn answer(&mut self, part: usize, result: Result<&[u64], Fault>) {
        self.unanswered -= 1;
        match result {
            Ok(words) => self.answers[part] = words.to_vec(),
            Err(_) => self.failed = true,
        }
    }

    pub fn drive(
        &mut self,
        shared: &mut Shared,
        post: &Post,
        outbox: &mut Outbox,
        seat: Seat,
        ledger: &Ledger,
    ) {
        if self.failed && self.unanswered == 0 {
            *self = Repair { not_before: shared.now + REPOST_INTERVAL, ..Repair::default() };
        }
        while self.unanswered == 0 && !self.is_finished() && shared.is_due(self.not_before) {
            self.serial = shared.serials.take();
            let answers = std::mem::take(&mut self.answers);
            let (serial, mut posted) = (self.serial, 0);
            let mut request = |member, fill: &dyn Fn(&mut Request)| {
                fill(&mut outbox.request(
                    post.peer(member),
                    post.map.member_key(),
                    tags::tag(REPAIR, serial, posted),
                ));
                posted += 1;
            };
            let members = layout::log_members(&post.map, seat);
            self.stage = match self.stage {
                Stage::Start => {
                    let offsets = (0..BATCHES_IN_FLIGHT as u64)
                        .map(|batch| layout::batch_offset(seat, BatchNumber(batch)));
                    members.iter().for_each(|&member| {
                        request(member, &|request| _ = request.read(LOGS, HEADING_WORDS, offsets.clone()))
                    });
                    Stage::ReadingHeadings
                }
                Stage::ReadingHeadings => {
                    self.note_whole(members, &answers, ledger.seats[&seat].incarnation);
                    for (&batch, &(member, words)) in &self.whole {
                        request(member, &|request| {
                            _ = request.read(LOGS, words, [layout::batch_offset(seat, batch) + LINE_BYTES])
                        });
                    }
                    Stage::ReadingLogs
                }
                Stage::ReadingLogs => {
                    let exists = |(place, _): &(Place, _)| ledger.tables.contains_key(&place.table);
                    self.slots = answers.iter().flat_map(|log| entries(log)).filter(exists).collect();
                    for (place, _) in &self.slots {
                        let (region, offset) =
                            (layout::table_region(place.table), place.offset + LOCK_OFFSET);
                        request(post.map.primary(place.shard), &|request| {
                            _ = request.read(region, 1, [offset])
                        });
                    }
                    Stage::ReadingLocks
                }
                Stage::ReadingLocks => {
                    for ((place, slot), _) in
                        self.slots.iter().zip(answers).filter(|((_, slot), lock)| lock[0] == slot[LOCK_WORD])
                    {
                        for &member in &post.map.shards[place.shard.index()] {
                            request(member, &|request| {
                                _ = request
                                    .write(layout::table_region(place.table), place.offset, slot)
                                    .flush(BOARD)
                            });
                        }
                    }
                    Stage::Installing
                }
                Stage::Installing | Stage::Finished => Stage::Finished,
            };
            (self.unanswered, self.answers) = (posted, vec![Vec::new(); posted]);
        }
    }

    fn note_whole(&mut self, members: &[MemberIndex], headings: &[Vec<u64>], writer: Incarnation) {
        for (&member, headings) in members.iter().zip(headings) {
            for &[incarnation, batch, words] in headings.as_chunks::<HEADING_WORDS>().0 {
                if incarnation == writer.0 {
                    self.whole.insert(BatchNumber(batch), (member, words as usize));
                }
            }
        }
    }
}

fn entries(mut log: &[u64]) -> impl Iterator<Item = (Place, Vec<u64>)> {
    std::iter::from_fn(move || {
        let (&[offset, word], rest) = log.split_first_chunk()?;
        let place = Place {
            offset,
            table: TableId((word >> 32) as u32),
            shard: ShardId((word >> 16) as u16),
            record_bytes: word as u16,
        };
        let slot;
        (slot, log) = rest.split_at_checked(place.slot_words())?;
        Some((place, slot.to_vec()))
    })
}
