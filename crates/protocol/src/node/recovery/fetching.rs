//! Gets a spare the images that it lacks of the records which some batch will change (C8).
//!
//! No cut takes that batch meanwhile. No cut that has yet to settle changes such a record, or the spare would have
//! an image of it. So its slot stands still.
//! Updates wait for this, and so a second source is asked as soon as the first is slow.

use super::images::Images;
use crate::Time;
use crate::map::{COPIES, Position};
use crate::model::ids::{MemberIndex, ShardId};
use crate::model::slot;
use crate::node::applier::Applier;
use crate::node::context::{Role, Shared, purpose};
use crate::node::store::Tables;
use crate::timing::{DELAY_LIMIT, RETRY_INTERVAL};
use crate::wire::layout;
use crate::wire::tags::{self, Label};
use farline_verbs::{LINE_BYTES, Outbox};
use std::collections::BTreeMap;

/// About the most that is under way from one member, and in how many requests.
const UNDER_WAY_BYTES: u64 = 512 << 10;
const UNDER_WAY_MAX: usize = 16;

#[derive(Debug)]
struct Missing {
    wanted_at: Time,
    /// For each of its shard's serving replicas, the request that asks for it. An earlier one may bring an older version.
    serials: [Option<u32>; COPIES],
}

/// A request that is under way.
#[derive(Debug)]
struct Fetch {
    serial: u32,
    sent_at: Time,
    slots: Vec<Position>,
    bytes: u64,
    /// How it ended, until that has been acted on.
    response: Option<Option<Vec<u64>>>,
}

#[derive(Debug, Default)]
struct Source {
    fetches: Vec<Fetch>,
    /// When it may be asked again, if its last response was of no use.
    next_try: Option<Time>,
}

#[derive(Debug, Default)]
pub struct Fetcher {
    missing: BTreeMap<Position, Missing>,
    sources: BTreeMap<MemberIndex, Source>,
}

impl Fetcher {
    pub fn want(&mut self, now: Time, at: Position) {
        self.missing.insert(at, Missing { wanted_at: now, serials: [None; COPIES] });
    }

    pub fn give_up(&mut self, at: Position) {
        self.missing.remove(&at);
    }

    /// Whether an image that was wanted has yet to come.
    pub fn lacks(&self, at: Position) -> bool {
        self.missing.contains_key(&at)
    }

    pub fn is_stalled(&self, now: Time) -> bool {
        self.missing.values().any(|it| now >= it.wanted_at + DELAY_LIMIT)
    }

    pub fn on_response(&mut self, label: Label, words: Option<&[u64]>) {
        let fetches = self.sources.get_mut(&MemberIndex(label.part as u16)).map(|it| &mut it.fetches);
        if let Some(fetch) = fetches.into_iter().flatten().find(|fetch| fetch.serial == label.serial) {
            fetch.response = Some(words.map(<[u64]>::to_vec));
        }
    }

    /// Returns whether they have brought any image.
    pub fn take_responses(&mut self, now: Time, applier: &Applier, images: &mut Images) -> bool {
        let (missed, applied) = (self.missing.len(), applier.metadata.cut);
        for Source { fetches, next_try } in self.sources.values_mut() {
            for Fetch { serial, slots, response, .. } in fetches.extract_if(.., |it| it.response.is_some()) {
                let response = response.flatten().unwrap_or_default();
                let mut words = &response[..];
                *next_try = None;
                for at in slots {
                    let slot =
                        applier.tables.get(at.table).and_then(|it| words.split_off(..it.bounds.slot_words));
                    // Nobody can tell where the rest begins, after a slot of a table that has been dropped.
                    words = if slot.is_some() { words } else { &[] };
                    let mut serials = self.missing.get_mut(&at).into_iter().flat_map(|it| &mut it.serials);
                    let Some(asked) = serials.find(|it| **it == Some(serial)) else { continue };
                    match slot.filter(|slot| slot::stamp(slot).is_some_and(|stamp| stamp <= applied.0)) {
                        Some(slot) => {
                            self.missing.remove(&at);
                            images.insert(applied, at, slot);
                        }
                        None => (*asked, *next_try) = (None, Some(now + RETRY_INTERVAL)),
                    }
                }
            }
        }
        self.missing.len() < missed
    }

    pub fn ask(&mut self, shared: &mut Shared, role: &Role, tables: &Tables, outbox: &mut Outbox) {
        if self.missing.is_empty() {
            return;
        }
        let mut new = BTreeMap::<MemberIndex, Fetch>::new();
        for &shard in role.logged.iter().filter(|&&shard| role.duty(shard).is_spare()) {
            let of_shard = Position::start_of(shard)..Position::start_of(ShardId(shard.0 + 1));
            // The primary comes first, since it is the steadiest, and copies are read from the others.
            for (rank, &member) in role.map.placement(shard).serving().iter().enumerate() {
                let Source { fetches, next_try } = self.sources.entry(member).or_default();
                if fetches.len() < UNDER_WAY_MAX && next_try.is_none_or(|moment| shared.is_due(moment)) {
                    let under_way_bytes: u64 = fetches.iter().map(|it| it.bytes).sum();
                    let mut unasked =
                        self.missing.range_mut(of_shard.clone()).filter(|(_, it)| it.serials[rank].is_none());
                    // Two sources work from opposite ends, so that little comes twice.
                    while under_way_bytes + new.get(&member).map_or(0, |it| it.bytes) < UNDER_WAY_BYTES
                        && let Some((&at, missing)) =
                            if rank == 0 { unasked.next() } else { unasked.next_back() }
                    {
                        let fetch = new.entry(member).or_insert_with(|| {
                            let serial = shared.serials.take(purpose::IMAGE);
                            Fetch { serial, sent_at: shared.now, slots: Vec::new(), bytes: 0, response: None }
                        });
                        missing.serials[rank] = Some(fetch.serial);
                        fetch.slots.push(at);
                        fetch.bytes +=
                            tables.get(at.table).map_or(LINE_BYTES, |store| store.shape.slot_bytes());
                    }
                }
                let asked_at = fetches.first().map_or(shared.now, |it| it.sent_at);
                if next_try.is_none() && !shared.is_due(asked_at + RETRY_INTERVAL) {
                    break;
                }
            }
        }
        for (member, fetch) in new {
            let tag = tags::tag(purpose::IMAGE, fetch.serial, member.index());
            let mut request = outbox.request(role.peer(member), role.map.member_key(), tag);
            for of_table in fetch.slots.chunk_by(|one, other| one.table == other.table) {
                if let Some(store) = tables.get(of_table[0].table) {
                    let offsets = of_table.iter().map(|at| at.offset);
                    request.read(layout::table_region(store.shape.table), store.bounds.slot_words, offsets);
                }
            }
            self.sources.entry(member).or_default().fetches.push(fetch);
        }
    }
}
