//! E6: a new holder copies the unsettled chunks of its shards from the old holders, and a new spare their records too.
//!
//! Both ends are sealed, and the source has applied the last cut, so nothing that is copied changes meanwhile. The copies
//! are kept apart until a map opens. They are then ordinary log and ordinary images, whether or not it is the map for which
//! they were made, since a member may miss that one and hear of the next (E7).

use super::images::Images;
use super::log::Log;
use crate::Time;
use crate::map::{Ending, Map, Position, Stretch};
use crate::model::ids::{CutNumber, Epoch, MemberIndex, ShardId};
use crate::model::slot;
use crate::node::context::{Role, RpcId, Shared, purpose};
use crate::node::store::Tables;
use crate::timing::{DELAY_LIMIT, RETRY_INTERVAL, SILENCE_LIMIT};
use crate::wire::log::{Chunk, Image};
use crate::wire::message::{self, Request, Response};
use crate::wire::tags::{self, Label};
use crate::wire::tail::{Errand, Mark, Part, TailRequest, TailResponse};
use farline_verbs::Outbox;
use farline_verbs::rules::Rule;
use std::collections::BTreeMap;
use std::ops::Range;

/// What a chunk or an image is taken to add to a response, besides its contents.
const OVERHEAD_BYTES: usize = 32;

/// What an old holder gives from.
pub struct Source<'a> {
    pub role: &'a Role,
    pub log: &'a Log,
    pub images: &'a Images,
    pub tables: &'a Tables,
    /// It has applied the last of them.
    pub unsettled: Range<CutNumber>,
}

impl Source<'_> {
    /// What follows the `marks`, in about so many bytes. It is `None` if this member is no holder of one of their shards.
    pub fn give(&self, marks: &[Mark], mut room_bytes: usize) -> Option<Vec<Part>> {
        let mut parts = Vec::new();
        for &mark in marks {
            if room_bytes > 0 {
                parts.push(self.part(mark, &mut room_bytes)?);
            }
        }
        Some(parts)
    }

    fn part(&self, mut mark: Mark, room_bytes: &mut usize) -> Option<Part> {
        self.role.logged.binary_search(&mark.shard).ok()?;
        let (after, unsettled) = self.log.latest(mark.shard, self.unsettled.start)?;
        let mut part = Part { after, rest: Vec::new(), chunks: Vec::new(), images: Vec::new(), next: None };
        let spend =
            |room_bytes: &mut usize, bytes| *room_bytes = room_bytes.saturating_sub(bytes + OVERHEAD_BYTES);
        for chunk in unsettled.skip(mark.chunks as usize) {
            let rest = chunk.bytes.get(mark.bytes as usize..)?;
            let bytes = &rest[..rest.len().min(*room_bytes)];
            if mark.bytes > 0 {
                part.rest = bytes.to_vec();
            } else if !bytes.is_empty() {
                part.chunks.push(Chunk { cut: chunk.cut, bytes: bytes.to_vec() });
            }
            mark.bytes += bytes.len() as u64;
            spend(room_bytes, bytes.len());
            let mut is_whole = bytes.len() == rest.len();
            if let Some(done) = &mut mark.entries {
                let mut entries = chunk.entries().skip(*done as usize).peekable();
                while let Some(entry) = entries.next_if(|_| *room_bytes > 0) {
                    *done += 1;
                    // A record goes once, with the last cut that has changed it.
                    let at = Position { shard: mark.shard, table: entry.table, offset: entry.offset };
                    if let Some(slot) = self.slot(at).filter(|it| slot::stamp(it) == Some(chunk.cut.0)) {
                        spend(room_bytes, 8 * slot.len());
                        part.images.push(Image { at, as_of: self.unsettled.end, slot });
                    }
                }
                is_whole &= entries.peek().is_none();
            }
            if !is_whole {
                return Some(Part { next: Some(mark), ..part });
            }
            mark = Mark { chunks: mark.chunks + 1, bytes: 0, entries: mark.entries.map(|_| 0), ..mark };
        }
        Some(part)
    }

    /// A record as it is after the last cut, unless its table has been dropped.
    fn slot(&self, at: Position) -> Option<Vec<u64>> {
        if self.role.duty(at.shard).is_spare() {
            return Some(self.images.get(self.tables, at)?.slot);
        }
        let store = self.tables.get(at.table)?;
        Some(store.region.settled(at.offset, store.bounds.slot_words).collect())
    }
}

/// What has come of one shard from one source.
#[derive(Debug)]
struct Copied {
    after: CutNumber,
    chunks: Vec<Chunk>,
    /// Unless it has not asked for them.
    images: Option<Vec<Image>>,
}

/// What it is copying from one old holder.
#[derive(Debug)]
struct Transfer {
    shards: BTreeMap<ShardId, (Mark, Copied)>,
    /// The request that is under way, and the shards that it names.
    asked: Option<(u32, Vec<ShardId>)>,
    next_try: Time,
    /// When it last had anything from there, or else began to want something.
    heard_at: Time,
}

impl Transfer {
    /// Takes a part of a shard, and returns all of that if this was the last.
    fn take(&mut self, shard: ShardId, part: Part) -> Option<Copied> {
        let (mark, copied) = self.shards.get_mut(&shard)?;
        copied.chunks.last_mut().into_iter().for_each(|begun| begun.bytes.extend(&part.rest));
        copied.after = part.after;
        copied.chunks.extend(part.chunks);
        if let Some(images) = &mut copied.images {
            images.extend(part.images);
        }
        match part.next {
            Some(next) => *mark = Mark { shard, ..next },
            None => return self.shards.remove(&shard).map(|(_, copied)| copied),
        }
        None
    }
}

/// The copies that a node has made since it was sealed, and those that it has yet to.
#[derive(Debug)]
pub struct TailCopies {
    /// The epoch and the cuts that they are of. A later coordinator may find one more cut, and then none of them counts.
    pub of: (Epoch, Range<CutNumber>),
    whole: BTreeMap<ShardId, Copied>,
    /// The coordinator's call, and what is left of it.
    order: Option<(RpcId, Vec<Errand>)>,
    transfers: BTreeMap<MemberIndex, Transfer>,
}

impl TailCopies {
    pub fn new(of: (Epoch, Range<CutNumber>)) -> TailCopies {
        TailCopies { of, whole: BTreeMap::new(), order: None, transfers: BTreeMap::new() }
    }

    /// Takes a coordinator's call. What is under way goes on if it is still wanted.
    pub fn order(&mut self, shared: &mut Shared, rpc: RpcId, errands: Vec<Errand>) {
        self.give_up(shared);
        for transfer in self.transfers.values_mut() {
            let is_wanted = |mark: &Mark| {
                errands.iter().any(|it| (it.shard, it.wants_images) == (mark.shard, mark.entries.is_some()))
            };
            transfer.shards.retain(|_, (mark, _)| is_wanted(mark));
            // A response must not be taken for a shard that has begun again.
            (transfer.asked, transfer.heard_at) = (None, shared.now);
        }
        self.order = Some((rpc, errands));
    }

    /// Answers the coordinator's call, which a later step has overtaken.
    pub fn give_up(&mut self, shared: &mut Shared) {
        if let Some((rpc, _)) = self.order.take() {
            shared.respond(rpc, &Response::NotNow("a later step has come first".into()));
        }
    }

    pub fn on_response(&mut self, now: Time, label: Label, words: Option<&[u64]>) {
        let Some(transfer) = self.transfers.get_mut(&MemberIndex(label.part as u16)) else { return };
        let Some((_, shards)) = transfer.asked.take_if(|(serial, _)| *serial == label.serial) else { return };
        let Some(Ok(Response::Tail(TailResponse::Given(parts)))) = words.map(message::decode) else { return };
        (transfer.heard_at, transfer.next_try) = (now, now);
        for (shard, part) in shards.into_iter().zip(parts) {
            self.whole.extend(transfer.take(shard, part).map(|copied| (shard, copied)));
        }
    }

    /// `map` is the old one.
    pub fn drive(&mut self, shared: &mut Shared, map: &Map, outbox: &mut Outbox) {
        let Some((rpc, errands)) = &mut self.order else { return };
        let has = |errand: &Errand| {
            self.whole.get(&errand.shard).is_some_and(|it| it.images.is_some() || !errand.wants_images)
        };
        for errand in errands.extract_if(.., |errand| has(errand)) {
            self.transfers.values_mut().for_each(|transfer| _ = transfer.shards.remove(&errand.shard));
        }
        let mut unanswered = Vec::new();
        for &Errand { shard, ref sources, wants_images } in &*errands {
            let mut are_all_silent = true;
            // The next source is asked too while those before it keep everybody waiting.
            for &source in sources {
                let idle = Transfer {
                    shards: BTreeMap::new(),
                    asked: None,
                    next_try: shared.now,
                    heard_at: shared.now,
                };
                let transfer = self.transfers.entry(source).or_insert(idle);
                if transfer.shards.is_empty() && transfer.asked.is_none() {
                    transfer.heard_at = shared.now;
                }
                transfer.shards.entry(shard).or_insert_with(|| {
                    let mark = Mark { shard, chunks: 0, bytes: 0, entries: wants_images.then_some(0) };
                    (
                        mark,
                        Copied {
                            after: self.of.1.end,
                            chunks: Vec::new(),
                            images: wants_images.then(Vec::new),
                        },
                    )
                });
                are_all_silent &= shared.is_due(transfer.heard_at + SILENCE_LIMIT);
                if !shared.is_due(transfer.heard_at + DELAY_LIMIT) {
                    break;
                }
            }
            unanswered.extend(sources.iter().filter(|_| are_all_silent));
        }
        if errands.is_empty() || !unanswered.is_empty() {
            let response =
                if errands.is_empty() { TailResponse::Copied } else { TailResponse::Unanswered(unanswered) };
            if errands.is_empty() {
                let copies = || self.whole.values();
                let bytes: usize = copies().flat_map(|it| &it.chunks).map(|chunk| chunk.bytes.len()).sum();
                let images: usize = copies().flat_map(|it| &it.images).map(Vec::len).sum();
                tracing::info!(shards = self.whole.len(), bytes, images, "copied the tail for the next map");
            }
            shared.respond(*rpc, &Response::Tail(response));
            self.order = None;
            return;
        }
        for (&source, transfer) in &mut self.transfers {
            if !transfer.shards.is_empty() && transfer.asked.is_none() && shared.is_due(transfer.next_try) {
                let serial = shared.serials.take(purpose::TAIL);
                transfer.asked = Some((serial, transfer.shards.keys().copied().collect()));
                transfer.next_try = shared.now + RETRY_INTERVAL;
                let marks = transfer.shards.values().map(|&(mark, _)| mark).collect();
                let request =
                    TailRequest::Give { map: (map.cluster, map.epoch), unsettled: self.of.1.clone(), marks };
                let (peer, tag) = (
                    outbox.peer(map.members[source.index()].address),
                    tags::tag(purpose::TAIL, serial, source.index()),
                );
                outbox.priority_rpc(peer, tag, &message::encode(&Request::Tail(request)));
            }
        }
    }

    /// What it has copied of a shard, for those who audit it.
    pub fn of_shard(&self, shard: ShardId) -> Option<(&[Chunk], &[Image])> {
        self.whole.get(&shard).map(|it| (&it.chunks[..], it.images.as_deref().unwrap_or_default()))
    }

    /// E7: makes the copies a part of the `log` and the `images`, unless the `endings` show that their cuts did not all happen.
    /// A member that has a map without that ending was not counted on.
    pub fn keep(self, endings: &[Ending], tables: &Tables, log: &mut Log, images: &mut Images) {
        let (epoch, last) = (self.of.0, self.of.1.end);
        if !(endings.iter().any(|it| it.epoch == epoch && it.unchanged.end >= last) && Rule::E7.holds()) {
            return;
        }
        for (shard, copied) in self.whole {
            let stretch =
                Stretch { shard, after: copied.after.min(last), through: last, is_condensed: false };
            log.insert(stretch, copied.chunks, copied.images.is_some());
            let fits = |image: &Image| {
                image.at.shard == shard && tables.get(image.at.table).is_some_and(|it| image.fits(it.shape))
            };
            copied
                .images
                .iter()
                .flatten()
                .filter(|it| fits(it))
                .for_each(|it| images.insert(last, it.at, &it.slot));
        }
    }
}
