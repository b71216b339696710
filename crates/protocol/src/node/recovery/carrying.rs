//! Brings along, for the slots that a copy has just installed, the versions that their table's last pins need. So the latest
//! snapshot and the latest export of a table outlast the replicas on which they were taken.
//!
//! C7: a copied slot has no link. It gets one only to its version at the last pin, so its chain has no gap. That version is
//! fetched as a reader would fetch it, with the horizon last. What one replica lacks, or will not give, is asked of the
//! next. If none gives it, the slot merely stays without a link.

use crate::Time;
use crate::map::{COPIES, Cause};
use crate::model::ids::{CutNumber, MemberIndex, ShardId};
use crate::model::slot::{self, NO_LINK, Ring};
use crate::model::table::Shape;
use crate::node::applier::Applier;
use crate::node::context::Role;
use crate::node::store::{Store, Tables};
use crate::timing::SILENCE_LIMIT;
use crate::wire::layout::{self, CONTROL, HISTORY, control};
use farline_verbs::WorkRequest;
use farline_verbs::rules::Rule;

const RINGS: [Ring; 2] = [Ring::Pinned, Ring::Lasting];

#[derive(Debug)]
struct Wanted {
    shape: Shape,
    offset: u64,
    /// Its position among the [`RINGS`].
    ring: usize,
    pin: CutNumber,
    /// The slot's stamp here. A source that has applied this cut has saved the version, or has no link.
    stamp: u64,
    /// Where in the source's history the way back has come to.
    next: Option<u64>,
}

#[derive(Debug, Default)]
pub struct Carrier {
    shard: ShardId,
    /// What is being asked of the source, and what it has not given.
    wanted: Vec<Wanted>,
    left: Vec<Wanted>,
    /// C7: a chain is followed on one replica only. The last source is the first for the next slots.
    source: Option<MemberIndex>,
    /// The sources that have had their turn for these slots.
    tried: Vec<MemberIndex>,
    /// Since when the source has brought no slot a step further.
    stuck_since: Option<Time>,
    /// The highest that it has seen of each ring. An earlier pin has ended, and is not worth a trip.
    horizons: [CutNumber; RINGS.len()],
}

/// Whether a copy of this shard has time for older versions. One that replaces a lost replica has not.
pub fn has_time(role: &Role, shard: ShardId) -> bool {
    let placement = role.map.placement(shard);
    let is_only_late = |member| role.map.cause(member).is_none_or(|cause| cause == Cause::Late);
    let complete = placement.followers.iter().filter(|it| it.is_complete && is_only_late(it.member));
    placement.serving().len() + complete.count() >= COPIES && Rule::C7.holds()
}

impl Carrier {
    pub fn is_idle(&self) -> bool {
        self.wanted.is_empty() && self.left.is_empty()
    }

    /// The shard whose versions it has yet to bring, if any.
    pub fn shard(&self) -> Option<ShardId> {
        (!self.is_idle()).then_some(self.shard)
    }

    /// Begins every way back again, since the map has changed.
    pub fn restart(&mut self) {
        self.left.append(&mut self.wanted);
        *self = Carrier { shard: self.shard, left: std::mem::take(&mut self.left), ..Carrier::default() };
    }

    /// Notes the versions that the slot at `offset` lacks.
    pub fn consider(&mut self, shard: ShardId, store: &Store, offset: u64) {
        for (index, ring) in RINGS.into_iter().enumerate() {
            if let Some(pin) = store.pinned.of(ring).filter(|&pin| pin >= self.horizons[index])
                && let stamp = store.stamp(offset)
                && stamp > pin.0
                && store.link(ring, offset) == NO_LINK
            {
                self.left.push(Wanted { shape: store.shape, offset, ring: index, pin, stamp, next: None });
                self.shard = shard;
                self.tried.clear();
            }
        }
    }

    /// Whom to ask next, if anything is still wanted and anybody may have it.
    pub fn source(&mut self, role: &Role, tables: &Tables) -> Option<MemberIndex> {
        for list in [&mut self.wanted, &mut self.left] {
            // A request fails as a whole if one of its tables has been dropped.
            list.retain(|it| tables.get(it.shape.table).is_some());
        }
        if self.wanted.is_empty() {
            let earliest = self.left.iter().map(|it| it.pin).min()?;
            let mut untried = role.map.replicas_for(self.shard, earliest);
            untried.retain(|member| !self.tried.contains(member));
            self.source = self.source.filter(|last| untried.contains(last)).or(untried.first().copied());
            self.tried.extend(self.source);
            self.stuck_since = None;
            let left = self.left.drain(..).filter(|_| self.source.is_some());
            self.wanted.extend(left.map(|it| Wanted { next: None, ..it }));
        }
        self.source
    }

    pub fn ask(&mut self, request: &mut WorkRequest) {
        self.wanted.sort_by_key(|it| (it.shape.table, it.next.is_some()));
        request.read(CONTROL, 1, [control::APPLIED]).fence();
        for alike in self
            .wanted
            .chunk_by(|a, b| (a.shape.table, a.next.is_some()) == (b.shape.table, b.next.is_some()))
        {
            let Wanted { shape, next, .. } = alike[0];
            if next.is_some() {
                request.read(
                    HISTORY,
                    slot::words(shape.record_words()),
                    alike.iter().map(|it| it.next.unwrap_or_default()),
                );
            } else {
                let words = alike.iter().map(|it| it.shape.link(RINGS[it.ring], it.offset).0);
                request.read(layout::table_region(shape.table), 1, words);
            }
        }
        request.fence().read(CONTROL, 1, RINGS.map(control::horizon));
    }

    /// Takes a response, which is empty if the request has failed.
    pub fn take(&mut self, now: Time, applier: &mut Applier, response: &[u64]) {
        if let &[applied, ref words @ .., pinned, lasting] = response {
            let (mut words, horizons) = (words, [pinned, lasting].map(CutNumber));
            self.horizons = std::array::from_fn(|ring| self.horizons[ring].max(horizons[ring]));
            for mut it in std::mem::take(&mut self.wanted) {
                let length = it.next.map_or(1, |_| slot::words(it.shape.record_words()));
                let Some(words) = words.split_off(..length).filter(|_| horizons[it.ring] <= it.pin) else {
                    continue;
                };
                if applied >= it.stamp {
                    self.stuck_since = None;
                    it.next = it.step_back(applier, words);
                    match it.next {
                        Some(NO_LINK) => self.left.push(it),
                        Some(_) => self.wanted.push(it),
                        None => {}
                    }
                } else {
                    self.wanted.push(it);
                }
            }
        }
        if now >= *self.stuck_since.get_or_insert(now) + SILENCE_LIMIT {
            self.left.append(&mut self.wanted);
        }
    }
}

impl Wanted {
    /// Takes its link or its next version, and returns where that leads, unless it was the one wanted.
    fn step_back(&self, applier: &mut Applier, words: &[u64]) -> Option<u64> {
        let ring = RINGS[self.ring];
        match self.next.map(|_| slot::stamp(words)) {
            None => Some(slot::link_at(words[0], self.shape.link(ring, self.offset).1)),
            Some(Some(stamp)) if stamp > self.pin.0 => Some(ring.offset_in(slot::links(words))),
            Some(Some(_)) => {
                self.attach(applier, words);
                None
            }
            Some(None) => Some(NO_LINK),
        }
    }

    /// Replay, or a spare's image, may have taken the slot past a later pin meanwhile.
    fn attach(&self, applier: &mut Applier, version: &[u64]) {
        let &Wanted { shape, offset, pin, stamp, .. } = self;
        let ring = RINGS[self.ring];
        let leaves_no_gap = |store: &Store| {
            store.link(ring, offset) == NO_LINK
                && (store.stamp(offset) == stamp || store.pinned.of(ring) == Some(pin))
        };
        if applier.tables.get(shape.table).is_some_and(leaves_no_gap) {
            applier.adopt_version((shape.table, offset), ring, version, pin);
        }
    }
}
