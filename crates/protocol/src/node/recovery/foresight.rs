//! A spare goes through the batches in its inboxes before they are in any cut, and tells the sequencer for which of
//! them it has the images (C8). It keeps those until it has applied the batch, or its writer's eviction.
//!
//! A batch's heading is the last of it that a spare is sent, so one that is found is whole, and need not be ready. But only
//! the sequencer can say that one which is not found does not concern this node.

use super::fetching::Fetcher;
use super::images::{self, Images};
use crate::Time;
use crate::map::Position;
use crate::model::ids::{BatchNumber, CutNumber, Incarnation, WriterId};
use crate::node::applier::Applier;
use crate::node::context::{Role, RpcId, Shared};
use crate::timing::IMAGE_LOOK_INTERVAL;
use crate::wire::imaging::{Batches, ImageQuestion};
use crate::wire::inbox::{Posted, Session};
use crate::wire::layout::{PLACES, Row};
use crate::wire::message::Response;
use farline_verbs::Outbox;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// For how long after the sequencer's last question it looks for new batches.
const LOOKING: Duration = Duration::from_secs(2);

/// A batch that has been looked at.
#[derive(Debug, Default)]
struct Seen {
    /// The records that it changes, of those for which this node is a spare.
    records: Vec<Position>,
    /// So many of the first are known to have an image.
    imaged: usize,
    /// What their images cost, at most.
    bytes: u64,
}

#[derive(Debug)]
struct Writer {
    incarnation: Incarnation,
    /// Its last batch that this node has applied, and those that follow.
    applied: BatchNumber,
    seen: VecDeque<Seen>,
    /// The last that an answer has named. It is named again if the sequencer asks, since that answer may have been lost.
    told: BatchNumber,
    /// Whether the next has been left until the sequencer asks for it.
    is_left: bool,
}

impl Writer {
    fn next_batch(&self) -> BatchNumber {
        BatchNumber(self.applied.0 + self.seen.len() as u64 + 1)
    }

    /// The last batch that lacks no image, with all before it.
    fn last_imaged(&mut self, fetcher: &Fetcher) -> BatchNumber {
        let mut last = self.applied;
        for Seen { records, imaged, .. } in &mut self.seen {
            *imaged += records[*imaged..].iter().take_while(|&&at| !fetcher.lacks(at)).count();
            if *imaged < records.len() {
                break;
            }
            last = last.next();
        }
        last
    }
}

#[derive(Debug, Default)]
pub struct Foresight {
    pub fetcher: Fetcher,
    /// Those that have a session after the cut that it has `followed`.
    writers: BTreeMap<WriterId, Writer>,
    followed: Option<CutNumber>,
    /// The sum over all batches that it has seen.
    bytes: u64,
    questions: Vec<(RpcId, ImageQuestion)>,
    next_look: Time,
    looks_until: Time,
}

impl Foresight {
    pub fn ask(&mut self, now: Time, rpc: RpcId, question: ImageQuestion) {
        self.questions.push((rpc, question));
        (self.next_look, self.looks_until) = (now, now + LOOKING);
    }

    /// The RPCs that it has yet to answer.
    pub fn into_callers(self) -> impl Iterator<Item = RpcId> {
        self.questions.into_iter().map(|(rpc, _)| rpc)
    }

    /// It takes on batches that it has not been asked for only up to `room_bytes` of images.
    pub fn drive(
        &mut self,
        shared: &mut Shared,
        role: &Role,
        applier: &Applier,
        (images, room_bytes): (&mut Images, u64),
        outbox: &mut Outbox,
    ) {
        if role.spares.contains(&role.me) {
            let has_applied = self.follow(applier, images);
            let has_fetched = self.fetcher.take_responses(shared.now, applier, images);
            let is_looking = shared.now < self.looks_until;
            let is_due = is_looking && shared.is_due(self.next_look);
            if is_due || has_applied {
                self.look_at_ready(shared.now, role, applier, images);
            }
            if is_due {
                self.look_ahead(shared.now, role, applier, images, room_bytes);
                self.next_look = shared.now + IMAGE_LOOK_INTERVAL;
                shared.is_due(self.next_look);
            }
            if is_due || has_applied || has_fetched {
                self.answer(shared);
            }
            self.fetcher.ask(shared, role, &applier.tables, outbox);
        }
    }

    /// Lets go of the batches that have been applied, or never will be. Returns whether there has been a cut.
    fn follow(&mut self, Applier { metadata, .. }: &Applier, images: &mut Images) -> bool {
        if self.followed.replace(metadata.cut) == Some(metadata.cut) {
            return false;
        }
        self.writers.retain(|writer_id, writer| {
            let session = metadata.sessions.get(writer_id).filter(|(it, _)| *it == writer.incarnation);
            let last = session.map_or(writer.next_batch(), |(_, outcome)| outcome.last_batch);
            let over = writer.seen.len().min((last.0 - writer.applied.0) as usize);
            for Seen { records, bytes, .. } in writer.seen.drain(..over) {
                self.bytes -= bytes;
                records.into_iter().filter(|&at| images.release(at)).for_each(|at| self.fetcher.give_up(at));
            }
            writer.applied = last;
            session.is_some()
        });
        for (&writer_id, &(incarnation, ref outcome)) in &metadata.sessions {
            let (applied, seen) = (outcome.last_batch, VecDeque::new());
            let new = Writer { incarnation, applied, seen, told: applied, is_left: false };
            self.writers.entry(writer_id).or_insert(new);
        }
        true
    }

    fn look_at_ready(&mut self, now: Time, role: &Role, applier: &Applier, images: &mut Images) {
        for (_, ImageQuestion { ready, .. }) in &self.questions {
            for &Batches { writer_id, incarnation, last } in ready {
                let Some(writer) =
                    self.writers.get_mut(&writer_id).filter(|it| it.incarnation == incarnation)
                else {
                    continue;
                };
                while writer.next_batch() <= last && writer.seen.len() < PLACES {
                    let posted = Posted::find(
                        &applier.inboxes,
                        Session { writer_id, incarnation },
                        writer.next_batch(),
                    );
                    // The sequencer reads ready lines between cuts, and then every member knows of every record (R5).
                    let (seen, _) = posted.map(|it| look_at(role, applier, it)).unwrap_or_default();
                    self.bytes += take_on(now, role, writer, seen, images, &mut self.fetcher);
                }
            }
        }
    }

    fn look_ahead(
        &mut self,
        now: Time,
        role: &Role,
        applier: &Applier,
        images: &mut Images,
        room_bytes: u64,
    ) {
        let rows = Row::in_use(role.lagging_max);
        // Each writer's cell is on a page of its own, and thousands of them may be idle.
        for (&writer_id, writer) in &self.writers {
            rows.iter()
                .for_each(|row| applier.inboxes.prefetch(row.cell_offset(writer_id, writer.next_batch())));
        }
        for (&writer_id, writer) in &mut self.writers {
            let session = Session { writer_id, incarnation: writer.incarnation };
            while !writer.is_left
                && writer.seen.len() < PLACES
                && self.bytes < room_bytes
                && let Some(posted) = Posted::find_among(rows, &applier.inboxes, session, writer.next_batch())
            {
                match look_at(role, applier, posted) {
                    (seen, false) if self.bytes + seen.bytes <= room_bytes => {
                        self.bytes += take_on(now, role, writer, seen, images, &mut self.fetcher)
                    }
                    _ => writer.is_left = true,
                }
            }
        }
    }

    /// It answers as soon as one of the writers can go on. If it waited for the last batch, so would all the earlier ones.
    fn answer(&mut self, shared: &mut Shared) {
        let Foresight { writers, fetcher, questions, .. } = self;
        questions.retain_mut(|(rpc, ImageQuestion { ready, .. })| {
            // A writer is told that it has joined only when that has closed, so one that is not here has been evicted.
            ready.retain(|batches| {
                let writer =
                    writers.get_mut(&batches.writer_id).filter(|it| it.incarnation == batches.incarnation);
                writer.is_some_and(|writer| {
                    let lacks_some = writer.last_imaged(fetcher) < batches.last;
                    // Even a batch that has been applied is named. One that did not concern this node has not waited for it.
                    writer.told = if lacks_some { writer.told } else { BatchNumber(0) };
                    lacks_some
                })
            });
            let imaged = Vec::from_iter(writers.iter_mut().filter_map(|(&writer_id, writer)| {
                let last = writer.last_imaged(fetcher);
                (last > std::mem::replace(&mut writer.told, last)).then_some(Batches {
                    writer_id,
                    incarnation: writer.incarnation,
                    last,
                })
            }));
            let waits = imaged.is_empty() && !ready.is_empty();
            if !waits {
                shared.respond(*rpc, &Response::Imaged(imaged));
            }
            waits
        });
    }
}

/// Also returns whether the batch names a record that this node does not know of. It may be the last to hear of a new table.
fn look_at(role: &Role, Applier { inboxes, tables, .. }: &Applier, posted: Posted) -> (Seen, bool) {
    let (mut seen, mut has_strangers) = (Seen::default(), false);
    posted.for_each_change(inboxes, |_, group, entry| {
        match tables.get(group.table).and_then(|store| Some((store, store.bounds.shard_of(entry.offset)?))) {
            Some((store, shard)) if role.duty(shard).is_spare() => {
                seen.records.push(Position { shard, table: group.table, offset: entry.offset });
                seen.bytes += images::cost_bytes(store.bounds.slot_words);
            }
            Some(_) => {}
            None => has_strangers = true,
        }
    });
    (seen, has_strangers)
}

/// Has the images for a writer's next batch fetched and kept, and returns what they cost.
fn take_on(
    now: Time,
    role: &Role,
    writer: &mut Writer,
    seen: Seen,
    images: &mut Images,
    fetcher: &mut Fetcher,
) -> u64 {
    images.reserve(role.map.began, &seen.records).into_iter().for_each(|at| fetcher.want(now, at));
    let bytes = seen.bytes;
    writer.seen.push_back(seen);
    writer.is_left = false;
    bytes
}
