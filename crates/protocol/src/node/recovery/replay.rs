//! Fetches the log of each follower from whoever has it, and applies it to the slots.
//!
//! It never skips a cut (C5). Nobody reads a follower, so no older versions are saved, and shards can be
//! replayed side by side.

use super::follower::{Follower, Followers, Search};
use crate::Time;
use crate::map::{Base, Cause};
use crate::model::ids::{CutNumber, MemberIndex, ShardId};
use crate::model::metadata::Metadata;
use crate::model::slot::{self, LOCK_WORD, Lock, STAMP_WORD};
use crate::node::context::{Role, Settings, Shared, ThreadPool, purpose};
use crate::node::store::{Store, Tables};
use crate::timing::{DELAY_LIMIT, RETRY_INTERVAL};
use crate::wire::log::{self, Chunk, Cursor, LogRequest, LogResponse, Piece};
use crate::wire::message::{self, Request, Response};
use crate::wire::tags::{self, Label};
use crate::wire::{checks, inbox};
use farline_verbs::{LINE_BYTES, Outbox};
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

/// So many slots are prefetched together, so that their misses in the cache overlap.
const PREFETCH_BURST: usize = 32;
/// Fewer bytes are replayed before another thread has woken.
const SHARED_FROM_BYTES: usize = 64 << 10;

/// The one request that a member is being asked.
#[derive(Debug)]
struct Fetch {
    serial: u32,
    shards: Vec<ShardId>,
    /// How it ended, until that has been acted on.
    response: Option<Option<LogResponse>>,
}

#[derive(Debug)]
pub struct Replayer {
    thread_pool: Option<Arc<dyn ThreadPool>>,
    fetches: BTreeMap<MemberIndex, Fetch>,
    /// When a member that had no more is asked again.
    resting: BTreeMap<MemberIndex, Time>,
    /// When to look for followers that have something to ask.
    next_round: Time,
}

/// The members in the order in which they are asked for a shard's log. This node is the cheapest, the holders are
/// the most likely, and of those the primary is the busiest.
fn source(role: &Role, shard: ShardId, passed: usize) -> Option<MemberIndex> {
    let (map, holders) = (&role.map, &role.map.placement(shard).holders);
    let others = |is_active| {
        map.indexes()
            .filter(move |&it| map.is_active(it) == is_active && it != role.me && !holders.contains(&it))
    };
    let holders = holders.iter().rev().copied().filter(|&holder| holder != role.me);
    [role.me].into_iter().chain(holders).chain(others(true)).chain(others(false)).nth(passed)
}

impl Replayer {
    pub fn new(settings: &Settings) -> Replayer {
        let thread_pool = settings.thread_pool.clone();
        Replayer { thread_pool, fetches: BTreeMap::new(), resting: BTreeMap::new(), next_round: Time::ZERO }
    }

    /// Forgets the requests that are under way, since the map has changed.
    pub fn restart(&mut self) {
        self.fetches.clear();
        self.resting.clear();
        self.next_round = Time::ZERO;
    }

    pub fn on_response(&mut self, label: Label, words: Option<&[u64]>) {
        let fetch = self.fetches.get_mut(&MemberIndex(label.part as u16));
        if let Some(fetch) = fetch.filter(|fetch| fetch.serial == label.serial) {
            fetch.response = Some(match words.map(message::decode) {
                Some(Ok(Response::Log(response))) => Some(response),
                _ => None,
            });
        }
    }

    pub fn drive(
        &mut self,
        shared: &mut Shared,
        role: &Role,
        followers: &mut Followers,
        metadata: &Metadata,
        tables: &mut Tables,
        outbox: &mut Outbox,
    ) -> io::Result<()> {
        let mut fetched = Vec::new();
        for (member, Fetch { shards, response, .. }) in
            self.fetches.extract_if(.., |_, it| it.response.is_some())
        {
            let is_sound = |response: &LogResponse| checks::is_sound_log(response, &role.map, &shards);
            let response = response.flatten().filter(is_sound);
            if let Some((changes, shapes)) =
                response.as_ref().and_then(|it| it.tables.as_ref()).filter(|_| !role.is_active)
            {
                tables.follow(shared, role, *changes, shapes)?;
            }
            let has_responded = response.is_some();
            let mut pieces = response.map_or(Vec::new(), |response| response.pieces).into_iter();
            let mut has_more = false;
            for shard in shards {
                let (piece, Some(follower)) = (pieces.next().flatten(), followers.get_mut(&shard)) else {
                    continue;
                };
                let Some(Piece { chunks, end, is_all }) = piece else {
                    pass_over(role, member, has_responded, shard, &mut follower.search);
                    continue;
                };
                has_more |= !is_all && (end.after, end.chunks) != (follower.applied, follower.search.chunks);
                follower.applied = follower.applied.max(end.after);
                let passed = follower.search.passed;
                // One response that could not hold everything does not put it far behind.
                let lately = follower.search.caught_up_at.filter(|&moment| shared.now < moment + DELAY_LIMIT);
                let caught_up_at = if is_all { Some(shared.now) } else { lately };
                follower.search =
                    Search { passed, chunks: end.chunks, has_found: true, caught_up_at, ..Search::default() };
                fetched.push((shard, chunks));
            }
            self.resting.insert(member, if has_more { Time::ZERO } else { shared.now + RETRY_INTERVAL });
            self.next_round = Time::ZERO;
        }
        if shared.is_due(self.next_round) {
            self.next_round = shared.now + RETRY_INTERVAL;
            shared.is_due(self.next_round);
            self.ask(shared, role, followers, metadata, tables, outbox);
        }
        self.replay_all(shared, tables, &fetched);
        Ok(())
    }

    fn ask(
        &mut self,
        shared: &mut Shared,
        role: &Role,
        followers: &Followers,
        metadata: &Metadata,
        tables: &Tables,
        outbox: &mut Outbox,
    ) {
        let mut wanted = BTreeMap::<MemberIndex, Vec<Cursor>>::new();
        for (&shard, &Follower { base, applied, search }) in followers {
            let member =
                source(role, shard, search.passed).expect("a search starts again after the last member");
            if base == Base::Complete && !self.fetches.contains_key(&member) {
                wanted.entry(member).or_default().push(Cursor {
                    shard,
                    after: applied,
                    chunks: search.chunks,
                });
            }
        }
        for (member, mut cursors) in wanted {
            if self.resting.get(&member).is_some_and(|&until| shared.now < until) {
                continue;
            }
            // A response has room for only so much, and the log goes only when the last follower has had it.
            cursors.sort_by_key(|cursor| cursor.after);
            let (serial, shards) =
                (shared.serials.take(purpose::LOG), cursors.iter().map(|it| it.shard).collect());
            self.fetches.insert(member, Fetch { serial, shards, response: None });
            let request = Request::Log(LogRequest {
                cluster: role.map.cluster,
                epoch: role.map.epoch,
                // An active member must not meet a table before the cut that creates it.
                until: if role.is_active { metadata.cut } else { CutNumber::END },
                table_changes: (!role.is_active).then_some(tables.changes),
                cursors,
            });
            let tag = tags::tag(purpose::LOG, serial, member.index());
            outbox.priority_rpc(role.peer(member), tag, &message::encode(&request));
        }
    }

    fn replay_all(&self, shared: &mut Shared, tables: &Tables, fetched: &[(ShardId, Vec<Chunk>)]) {
        let bytes: usize = fetched.iter().flat_map(|(_, chunks)| chunks).map(|chunk| chunk.bytes.len()).sum();
        shared.totals.bytes_replayed += bytes as u64;
        let tasks = fetched.iter().map(|(shard, chunks)| move || replay(tables, *shard, chunks));
        match self.thread_pool.as_ref().filter(|_| bytes >= SHARED_FROM_BYTES) {
            Some(thread_pool) => thread_pool.run(&mut tasks.map(|task| Box::new(task) as _)),
            None => tasks.for_each(|task| task()),
        }
    }
}

/// Moves a search on from a member that lacks the log, or has not said.
fn pass_over(role: &Role, member: MemberIndex, has_responded: bool, shard: ShardId, search: &mut Search) {
    let is_in_doubt = search.is_in_doubt || !(has_responded || role.map.cause(member) == Some(Cause::Lost));
    // One that trails may take seconds to respond, so it is asked only when all the active ones have said no.
    let is_worth_asking =
        |&next: &MemberIndex| !search.has_found && (role.map.is_active(next) || !is_in_doubt);
    *search = match source(role, shard, search.passed + 1).filter(is_worth_asking) {
        Some(_) => Search { passed: search.passed + 1, is_in_doubt, ..Search::default() },
        None => Search { has_failed: !is_in_doubt && !search.has_found, ..Search::default() },
    };
}

/// An entry whose slot is on its way into the cache.
struct Entry<'a> {
    store: &'a Store,
    offset: u64,
    chunk: &'a Chunk,
    edits: Range<usize>,
}

fn replay(tables: &Tables, shard: ShardId, chunks: &[Chunk]) {
    let mut entries = chunks.iter().flat_map(|chunk| {
        log::entries(&chunk.bytes).filter_map(move |(table, offset, edits)| {
            // The table may have been dropped since.
            let store = tables.get(table).filter(|store| store.shape.contains(shard, offset))?;
            offset.is_multiple_of(LINE_BYTES).then_some(Entry { store, offset, chunk, edits })
        })
    });
    let (mut burst, mut slot) = (Vec::with_capacity(PREFETCH_BURST), Vec::new());
    loop {
        burst.extend(entries.by_ref().take(PREFETCH_BURST));
        if burst.is_empty() {
            return;
        }
        burst.iter().for_each(|entry| entry.store.prefetch_to_change(entry.offset));
        for Entry { store: Store { shape, region, .. }, offset, chunk, edits } in burst.drain(..) {
            slot.resize(slot::words(shape.record_words()), 0);
            region.read_settled(offset, &mut slot);
            if slot[STAMP_WORD] < chunk.cut.0 {
                let _held_until_written =
                    tables.handover().and_then(|it| it.offer(shape.table, offset, &slot));
                inbox::apply_edits(&chunk.bytes, edits, shape.record_words(), &mut slot);
                slot::set_stamp(&mut slot, chunk.cut.0);
                region.write_around(offset, slot.as_chunks().0, LOCK_WORD, |_| Lock::FREE.0);
            }
        }
    }
}
