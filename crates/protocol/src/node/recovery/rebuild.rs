//! Restores copies behind the traffic (R13).
//!
//! A rebuilding replica READs its shards from their primaries, one-sidedly. Each primary also sends it
//! the new image of every record that a cut changes, before reporting that cut applied, so an
//! acknowledged update is on three machines even now. The replica keeps whichever has the higher stamp.
//!
//! ```text
//! images   marker, epoch, cut, and then the images as in `applier/images.rs`
//! ```

use crate::Time;
use crate::map::{Position, Streamed};
use crate::model::ids::{CutNumber, Epoch, MemberIndex, ShardId, TableId};
use crate::node::applier::Applier;
use crate::node::context::{Role, RpcId, Settings, Shared, purpose};
use crate::timing::RETRY_INTERVAL;
use crate::wire::layout;
use crate::wire::message::{self, Response};
use crate::wire::tags::{self, Label};
use farline_verbs::Outbox;
use farline_verbs::rules::Rule;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

/// No encoded question starts like this.
const MARKER: u64 = u64::MAX;
const HEADING_WORDS: usize = 3;
const MESSAGE_WORDS: usize = 128 << 10;
/// One READ of the stream. Only one is under way, which leaves most of the link to the traffic.
const CHUNK_BYTES: u64 = 512 << 10;
/// Images wait while their memory is being touched, since one each on thousands of fresh pages would
/// hold the node up for seconds. Beyond this much they are installed anyway.
const BACKLOG_WORDS_MAX: usize = 32 << 20;

pub fn images_heading(epoch: Epoch, cut: CutNumber) -> [u64; HEADING_WORDS] {
    [MARKER, epoch.0.into(), cut.0]
}

pub fn is_images(words: &[u64]) -> bool {
    words.len() >= HEADING_WORDS && words[0] == MARKER
}

/// Images that have been acknowledged, and are not installed yet.
pub type Backlog = VecDeque<Vec<u64>>;

/// Installs one message of the backlog.
pub fn install(role: &Role, applier: &mut Applier, words: &[u64]) {
    applier.install_images(role, &words[HEADING_WORDS..]);
}

/// Images on their way to one member.
#[derive(Debug)]
struct Owed {
    member: MemberIndex,
    words: Vec<u64>,
    serial: u32,
    /// `None` while the call is under way.
    send_at: Option<Time>,
}

/// What remains to be fetched of one shard of one table.
#[derive(Debug)]
struct Unfetched {
    table: TableId,
    shard: ShardId,
    range: Range<u64>,
}

impl Unfetched {
    fn position(&self, offset: u64) -> Position {
        Position { shard: self.shard, table: self.table, offset }
    }
}

#[derive(Debug)]
pub struct Rebuild {
    epoch: Epoch,
    owed: Vec<Owed>,
    /// Images of a cut that this node has not applied yet.
    early: Vec<(RpcId, Vec<u64>)>,
    backlog: Backlog,
    backlog_words: usize,
    unfetched: VecDeque<Unfetched>,
    chunk_records: u64,
    fetching: Option<u32>,
    next_fetch: Time,
    /// The stream passes over a slot that is changing, and leaves it to that cut's images. They have
    /// all come once this node has applied this cut.
    complete_from: CutNumber,
    complete: bool,
    /// The under-replicated shards, in the stream's order. Each that has been fetched has its own such cut.
    short: VecDeque<(ShardId, Option<CutNumber>)>,
    /// See [`Streamed`].
    began: CutNumber,
    new_tables: TableId,
    passed_over: Option<(CutNumber, Position)>,
}

impl Rebuild {
    pub fn new(role: &Role, applier: &Applier, settings: &Settings, backlog: Backlog) -> Rebuild {
        let shards = role.map.shard_ids().filter(|&shard| role.is_being_sent(shard));
        let short = role.map.lineage.heir(role.map.members[role.me.index()].id);
        let tables = applier.metadata.tables.values().map(|entry| entry.shape);
        let parts = |shard| {
            tables.clone().map(move |shape| Unfetched {
                table: shape.table,
                shard,
                range: shape.shard_range(shard),
            })
        };
        Rebuild {
            epoch: role.map.epoch,
            owed: Vec::new(),
            early: Vec::new(),
            backlog_words: backlog.iter().map(Vec::len).sum(),
            backlog,
            unfetched: shards.flat_map(parts).collect(),
            chunk_records: settings.apply_step_records as u64,
            fetching: None,
            next_fetch: Time::ZERO,
            complete_from: applier.metadata.cut.next().next(),
            complete: false,
            short: short.iter().flat_map(|heir| &heir.shards).map(|&(shard, _)| (shard, None)).collect(),
            began: applier.metadata.cut,
            new_tables: applier.metadata.next_table,
            passed_over: None,
        }
    }

    /// Whether this node has the whole stream, and the images of every cut that has closed.
    pub fn is_complete(&self) -> bool {
        self.complete
    }

    /// The under-replicated shards that are complete by the cut `applied`, each once. With its deferred edits, the node
    /// can stand in for their complete replicas at any time, whatever becomes of the rest of its stream (R14).
    pub fn take_completed(&mut self, applied: CutNumber) -> impl Iterator<Item = ShardId> {
        let fetching = self.unfetched.front().map(|part| part.shard);
        let fetched =
            self.short.iter_mut().take_while(|(shard, _)| fetching.is_none_or(|next| *shard < next));
        fetched.for_each(|(_, complete_from)| _ = complete_from.get_or_insert(self.complete_from));
        let is_complete =
            move |(_, from): &mut (_, Option<CutNumber>)| from.is_some_and(|from| from <= applied);
        std::iter::from_fn(move || self.short.pop_front_if(is_complete)).map(|(shard, _)| shard)
    }

    /// How far it has come, in case the complete replicas are lost before it is complete.
    pub fn streamed(&self) -> Streamed {
        let reached = self.unfetched.front().map_or(Position::END, |part| part.position(part.range.start));
        Streamed { began: self.began, new_tables: self.new_tables, reached, passed_over: self.passed_over }
    }

    pub fn left_bytes(&self) -> u64 {
        self.unfetched.iter().map(|part| part.range.end.saturating_sub(part.range.start)).sum()
    }

    pub fn owes_nothing(&self) -> bool {
        self.owed.is_empty()
    }

    /// Sends the images of the cut that has just been applied, for the shards that this node leads.
    pub fn cut_applied(&mut self, shared: &mut Shared, role: &Role, applier: &Applier) {
        if !role.is_rebuilding || !Rule::R13.holds() {
            return;
        }
        let heading = images_heading(self.epoch, applier.metadata.cut);
        let mut filling = BTreeMap::<MemberIndex, Vec<u64>>::new();
        let mut owe = |member, words| {
            self.owed.push(Owed {
                member,
                words,
                serial: shared.serials.take(purpose::IMAGES),
                send_at: Some(shared.now),
            })
        };
        for record in applier.changed().filter(|record| role.map.primary(record.shard) == role.me) {
            for &member in role.map.rebuilding_replicas(record.shard) {
                let words = filling.entry(member).or_insert_with(|| heading.to_vec());
                applier.append_image(record, words);
                if words.len() >= MESSAGE_WORDS {
                    owe(member, std::mem::replace(words, heading.to_vec()));
                }
            }
        }
        filling
            .into_iter()
            .filter(|(_, words)| words.len() > HEADING_WORDS)
            .for_each(|(member, words)| owe(member, words));
    }

    /// Takes images from a primary, unless they are of another epoch.
    pub fn offer(&mut self, rpc: RpcId, words: &[u64]) -> bool {
        let is_current = words[1] == u64::from(self.epoch.0);
        self.early.extend(is_current.then(|| (rpc, words.to_vec())));
        is_current
    }

    pub fn on_response(
        &mut self,
        shared: &Shared,
        applier: &mut Applier,
        label: Label,
        words: Option<&[u64]>,
    ) {
        if label.purpose == purpose::IMAGES {
            let Some(index) = self.owed.iter().position(|owed| owed.serial == label.serial) else { return };
            match words.map(message::decode) {
                Some(Ok(Response::Done)) => drop(self.owed.swap_remove(index)),
                _ => self.owed[index].send_at = Some(shared.now + RETRY_INTERVAL),
            }
        } else if self.fetching.take_if(|serial| *serial == label.serial).is_some() {
            let (Some(slots), Some(part)) = (words, self.unfetched.front_mut()) else {
                self.next_fetch = shared.now + RETRY_INTERVAL;
                return;
            };
            // Slots that were passed over for a cut that this node has since applied are left to its images.
            if let Some(offset) = applier.install(part.table, part.range.start, slots)
                && self.passed_over.is_none_or(|(cut, _)| cut <= applier.metadata.cut)
            {
                self.passed_over = Some((applier.metadata.cut.next(), part.position(offset)));
            }
            part.range.start += 8 * slots.len() as u64;
            // The primary was at most one cut ahead, and that cut has closed when the next one comes.
            self.complete_from = applier.metadata.cut.next().next();
        }
    }

    pub fn drive(&mut self, shared: &mut Shared, role: &Role, applier: &mut Applier, outbox: &mut Outbox) {
        for owed in &mut self.owed {
            if owed.send_at.take_if(|&mut moment| shared.is_due(moment)).is_some() {
                outbox.priority_rpc(
                    role.peer(owed.member),
                    tags::tag(purpose::IMAGES, owed.serial, 0),
                    &owed.words,
                );
            }
        }
        // It takes nothing stamped above the last cut it holds, so that at Seal it reports every cut
        // that it has images of.
        for (rpc, words) in self.early.extract_if(.., |(_, words)| words[2] <= applier.metadata.cut.0) {
            shared.respond(rpc, &Response::Done);
            self.backlog_words += words.len();
            self.backlog.push_back(words);
        }
        let may_wait = if shared.prefaulting { BACKLOG_WORDS_MAX } else { 0 };
        let keep = may_wait.max(self.backlog_words.saturating_sub(4 * MESSAGE_WORDS)).min(BACKLOG_WORDS_MAX);
        self.install_backlog(role, applier, keep);
        if self.backlog_words > may_wait {
            shared.wake = shared.now;
        }
        if self.fetching.is_none() {
            self.fetch(shared, role, applier, outbox);
        }
        self.complete |= self.unfetched.is_empty()
            && self.backlog.is_empty()
            && applier.metadata.cut >= self.complete_from;
    }

    fn fetch(&mut self, shared: &mut Shared, role: &Role, applier: &Applier, outbox: &mut Outbox) {
        let tables = &applier.metadata.tables;
        while self
            .unfetched
            .pop_front_if(|part| part.range.is_empty() || !tables.contains_key(&part.table))
            .is_some()
        {}
        let Some(Unfetched { table, shard, range }) = self.unfetched.front() else { return };
        if !shared.prefaulting && shared.is_due(self.next_fetch) {
            let slot_bytes = tables[table].shape.slot_bytes();
            let bytes =
                (self.chunk_records.min(CHUNK_BYTES / slot_bytes) * slot_bytes).min(range.end - range.start);
            let tag =
                tags::tag(purpose::STREAM, *self.fetching.insert(shared.serials.take(purpose::STREAM)), 0);
            outbox.request(role.peer(role.map.primary(*shard)), role.map.member_key(), tag).read(
                layout::table_region(*table),
                bytes as usize / 8,
                [range.start],
            );
        }
    }

    pub fn install_backlog(&mut self, role: &Role, applier: &mut Applier, keep_words: usize) {
        while let Some(words) = self.backlog.pop_front_if(|_| self.backlog_words > keep_words) {
            self.backlog_words -= words.len();
            install(role, applier, &words);
        }
    }

    /// Ends with the epoch. Returns whether it was complete, and the images that still wait for their memory.
    pub fn stop(mut self, shared: &mut Shared, role: &Role, applier: &mut Applier) -> (bool, Backlog) {
        self.early
            .drain(..)
            .for_each(|(rpc, _)| shared.respond(rpc, &Response::NotNow("the node has been sealed".into())));
        if self.complete || !shared.prefaulting {
            self.install_backlog(role, applier, 0);
        }
        (self.complete, self.backlog)
    }
}
