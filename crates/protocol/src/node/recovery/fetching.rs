//! Gets a spare the images that it lacks of the records which some batch will change (C8).
//!
//! No cut takes that batch meanwhile. No cut that has yet to settle changes such a record, or the spare would have
//! an image of it (D8). So its slot stands still, even on a replica that lags.
//! Updates wait for this, and so a second source is asked as soon as the first is slow.

use super::images::Images;
use crate::Time;
use crate::map::Position;
use crate::model::ids::{MemberIndex, ShardId};
use crate::model::slot;
use crate::node::applier::Applier;
use crate::node::context::{Role, Shared, purpose};
use crate::node::store::Tables;
use crate::timing::RETRY_INTERVAL;
use crate::wire::layout;
use crate::wire::tags::{self, Label};
use farline_verbs::{LINE_BYTES, Outbox};
use std::collections::BTreeMap;

/// About the most that is asked of one member at a time.
const REQUEST_BYTES: u64 = 512 << 10;

/// A request that is under way.
#[derive(Debug)]
struct Fetch {
    serial: u32,
    /// How many were sent before it.
    number: u64,
    slots: Vec<Position>,
    /// How it ended, until that has been acted on.
    response: Option<Option<Vec<u64>>>,
}

impl Fetch {
    /// Keeps those of its slots that are `missing`. `None` means that some were of no use.
    fn keep(
        self,
        applier: &Applier,
        missing: &mut BTreeMap<Position, u64>,
        images: &mut Images,
    ) -> Option<()> {
        let (response, applied) = (self.response??, applier.metadata.cut);
        let mut words = &response[..];
        for at in self.slots {
            let slot = words.split_off(..applier.tables.get(at.table)?.bounds.slot_words)?;
            if missing.get(&at).is_some_and(|&since| since <= self.number) {
                slot::stamp(slot).filter(|&stamp| stamp <= applied.0)?;
                missing.remove(&at);
                images.insert(applied, at, slot);
            }
        }
        Some(())
    }
}

/// A member that has been asked, and has given nothing since.
#[derive(Debug)]
struct Source {
    asked_at: Time,
    fetch: Option<Fetch>,
    next_try: Time,
}

#[derive(Debug, Default)]
pub struct Fetcher {
    /// Each with the number of requests that had been sent when it came to be missed. Those may bring an older version.
    missing: BTreeMap<Position, u64>,
    sent: u64,
    sources: BTreeMap<MemberIndex, Source>,
}

impl Fetcher {
    pub fn want(&mut self, at: Position) {
        self.missing.insert(at, self.sent);
    }

    pub fn give_up(&mut self, at: Position) {
        self.missing.remove(&at);
    }

    /// Whether an image that was wanted has yet to come.
    pub fn lacks(&self, at: Position) -> bool {
        self.missing.contains_key(&at)
    }

    pub fn on_response(&mut self, label: Label, words: Option<&[u64]>) {
        let fetch = self.sources.get_mut(&MemberIndex(label.part as u16)).and_then(|it| it.fetch.as_mut());
        if let Some(fetch) = fetch.filter(|fetch| fetch.serial == label.serial) {
            fetch.response = Some(words.map(<[u64]>::to_vec));
        }
    }

    /// Returns whether they have brought any image.
    pub fn take_responses(&mut self, now: Time, applier: &Applier, images: &mut Images) -> bool {
        let missed = self.missing.len();
        self.sources.retain(|_, source| {
            let Some(fetch) = source.fetch.take_if(|it| it.response.is_some()) else { return true };
            source.next_try = now + RETRY_INTERVAL;
            fetch.keep(applier, &mut self.missing, images).is_none()
        });
        self.missing.len() < missed
    }

    pub fn ask(&mut self, shared: &mut Shared, role: &Role, tables: &Tables, outbox: &mut Outbox) {
        if self.missing.is_empty() {
            return;
        }
        let mut wanted = BTreeMap::<MemberIndex, (Vec<Position>, u64)>::new();
        for &shard in role.logged.iter().filter(|&&shard| role.duty(shard).is_spare()) {
            let of_shard = Position::start_of(shard)..Position::start_of(ShardId(shard.0 + 1));
            // The primary comes first, since copies are read from the others, and this would wait behind them.
            for (rank, &member) in role.map.placement(shard).serving().iter().enumerate() {
                let source = self.sources.get(&member);
                if source.is_none_or(|it| it.fetch.is_none() && shared.is_due(it.next_try)) {
                    let (slots, bytes) = wanted.entry(member).or_default();
                    let mut missing = self.missing.range(of_shard.clone());
                    // Two sources work from opposite ends, so that little comes twice.
                    while *bytes < REQUEST_BYTES
                        && let Some((&at, _)) = if rank == 0 { missing.next() } else { missing.next_back() }
                    {
                        slots.push(at);
                        *bytes += tables.get(at.table).map_or(LINE_BYTES, |store| store.shape.slot_bytes());
                    }
                }
                if !shared.is_due(source.map_or(shared.now, |it| it.asked_at) + RETRY_INTERVAL) {
                    break;
                }
            }
        }
        for (member, (slots, _)) in wanted.into_iter().filter(|(_, (slots, _))| !slots.is_empty()) {
            let serial = shared.serials.take(purpose::IMAGE);
            let tag = tags::tag(purpose::IMAGE, serial, member.index());
            let mut request = outbox.request(role.peer(member), role.map.member_key(), tag);
            for of_table in slots.chunk_by(|one, other| one.table == other.table) {
                if let Some(store) = tables.get(of_table[0].table) {
                    let offsets = of_table.iter().map(|at| at.offset);
                    request.read(layout::table_region(store.shape.table), store.bounds.slot_words, offsets);
                }
            }
            let first = Source { asked_at: shared.now, fetch: None, next_try: Time::ZERO };
            let fetch = Fetch { serial, number: self.sent, slots, response: None };
            self.sent += 1;
            self.sources.entry(member).or_insert(first).fetch = Some(fetch);
        }
    }
}
