//! Gets a spare the images that it lacks of the records which the next cut will change (C8).
//!
//! Nobody stores that cut meanwhile. No cut that has yet to settle changes such a record, or the spare would have
//! an image of it (D8). So its slot stands still, even on a replica that lags.
//! Every update waits for this, and so a second source is asked as soon as the first is slow.

use super::foresight::{Foresight, imaged, read_slots};
use super::images::Images;
use crate::Time;
use crate::map::Position;
use crate::model::ids::{CutNumber, MemberIndex, ShardId};
use crate::model::metadata::Cut;
use crate::model::slot;
use crate::node::applier::Applier;
use crate::node::context::{Role, Shared, purpose};
use crate::node::store::Tables;
use crate::timing::{DELAY_LIMIT, RETRY_INTERVAL, SLOW_CUT};
use crate::wire::tags::{self, Label};
use farline_verbs::{LINE_BYTES, Outbox};
use std::collections::{BTreeMap, BTreeSet};

/// About the most that is asked of one member at a time.
const REQUEST_BYTES: u64 = 512 << 10;

/// A request that is under way.
#[derive(Debug)]
struct Fetch {
    serial: u32,
    cut: CutNumber,
    slots: Vec<Position>,
    /// How it ended, until that has been acted on.
    response: Option<Option<Vec<u64>>>,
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
    /// The last cut that it has been told of, and when.
    cut: CutNumber,
    told_at: Time,
    missing: BTreeSet<Position>,
    sources: BTreeMap<MemberIndex, Source>,
    foresight: Foresight,
}

impl Fetcher {
    /// Finds what it lacks for `cut`, and returns whether that is the next or an earlier one.
    pub fn begin(
        &mut self,
        now: Time,
        role: &Role,
        applier: &Applier,
        images: &mut Images,
        cut: &Cut,
    ) -> bool {
        if cut.number <= self.cut.max(applier.metadata.cut) {
            return true;
        }
        if !applier.metadata.can_take(cut, &role.map) {
            return false;
        }
        (self.cut, self.told_at) = (cut.number, now);
        self.missing.clear();
        applier.for_each_change(&cut.advances, |_, group, entry| {
            let Some(at) = imaged(role, &applier.tables, group.table, entry.offset) else { return };
            match (self.foresight.take(at), images.keep_for(cut.number, role.map.began, at)) {
                (_, true) => {}
                (Some(slot), false) => images.insert(cut.number, at, &slot),
                (None, false) => _ = self.missing.insert(at),
            }
        });
        true
    }

    /// Whether it has the images for every cut that it has been told of.
    pub fn is_done(&self) -> bool {
        self.missing.is_empty()
    }

    pub fn is_stalled(&self, now: Time) -> bool {
        !self.is_done() && now >= self.told_at + DELAY_LIMIT
    }

    pub fn on_response(&mut self, label: Label, words: Option<&[u64]>) {
        if label.purpose == purpose::FORESIGHT {
            return self.foresight.on_response(label, words);
        }
        let fetch = self.sources.get_mut(&MemberIndex(label.part as u16)).and_then(|it| it.fetch.as_mut());
        if let Some(fetch) = fetch.filter(|fetch| fetch.serial == label.serial) {
            fetch.response = Some(words.map(<[u64]>::to_vec));
        }
    }

    pub fn drive(
        &mut self,
        shared: &mut Shared,
        role: &Role,
        applier: &Applier,
        images: &mut Images,
        outbox: &mut Outbox,
    ) {
        let tables = &applier.tables;
        if !self.is_done() && shared.now >= self.told_at + SLOW_CUT {
            self.foresight.note_slow_fetch(shared.now);
        }
        self.sources.retain(|_, source| {
            let Some(Fetch { cut, slots, response, .. }) = source.fetch.take_if(|it| it.response.is_some())
            else {
                return true;
            };
            source.next_try = shared.now + RETRY_INTERVAL;
            let Some(words) = response.flatten() else { return true };
            // What comes once nothing is missing may have been read while the cut was being applied.
            cut == self.cut && take(cut, &slots, &words, tables, &mut self.missing, images).is_none()
        });
        if !self.is_done() {
            self.ask(shared, role, tables, outbox);
        }
        self.foresight.drive(shared, role, applier, (images, &self.missing), outbox);
    }

    fn ask(&mut self, shared: &mut Shared, role: &Role, tables: &Tables, outbox: &mut Outbox) {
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
                        && let Some(&at) = if rank == 0 { missing.next() } else { missing.next_back() }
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
            read_slots(outbox, role, (member, tag), tables, &slots);
            let first = Source { asked_at: shared.now, fetch: None, next_try: Time::ZERO };
            let fetch = Fetch { serial, cut: self.cut, slots, response: None };
            self.sources.entry(member).or_insert(first).fetch = Some(fetch);
        }
    }
}

/// Keeps those of `slots` that are `missing`. `None` means that some were of no use.
fn take(
    cut: CutNumber,
    slots: &[Position],
    mut words: &[u64],
    tables: &Tables,
    missing: &mut BTreeSet<Position>,
    images: &mut Images,
) -> Option<()> {
    for at in slots {
        let slot = words.split_off(..tables.get(at.table)?.shape.slot_bytes() as usize / 8)?;
        if missing.contains(at) {
            slot::stamp(slot).filter(|&stamp| stamp < cut.0)?;
            missing.remove(at);
            images.insert(cut, *at, slot);
        }
    }
    Some(())
}
