//! Brings along, for the slots that a copy has just installed, the versions that their table's last pins need. So the latest
//! snapshot and the latest export of a table outlast the replicas on which they were taken.
//!
//! C7: a copied slot has no link. It gets one only to its version at the last pin, so its chain has no gap. That version is
//! fetched as a reader would fetch it, with the horizon last. Whatever goes wrong, the slot merely stays without a link.

use crate::map::{COPIES, Cause};
use crate::model::ids::{CutNumber, MemberIndex, ShardId};
use crate::model::slot::{self, NO_LINK, Ring};
use crate::model::table::Shape;
use crate::node::applier::Applier;
use crate::node::context::Role;
use crate::node::store::Store;
use crate::wire::layout::{self, CONTROL, HISTORY, control};
use farline_verbs::WorkRequest;
use farline_verbs::rules::Rule;

const RINGS: [Ring; 2] = [Ring::Pinned, Ring::Lasting];
/// One for the links, one for the versions, and some for the pins that come meanwhile.
const TRIPS_MAX: u32 = 8;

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
    wanted: Vec<Wanted>,
    source: Option<MemberIndex>,
    trips: u32,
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
        self.wanted.is_empty()
    }

    /// Notes the versions that the slot at `offset` lacks.
    pub fn consider(&mut self, store: &Store, offset: u64) {
        for (index, ring) in RINGS.into_iter().enumerate() {
            if let Some(pin) = store.pinned.of(ring).filter(|&pin| pin >= self.horizons[index])
                && let stamp = store.stamp(offset)
                && stamp > pin.0
                && store.link(ring, offset) == NO_LINK
            {
                self.wanted.push(Wanted { shape: store.shape, offset, ring: index, pin, stamp, next: None });
                (self.source, self.trips) = (None, 0);
            }
        }
    }

    /// C7: a chain is followed on one replica only.
    pub fn source(&mut self, role: &Role, shard: ShardId) -> MemberIndex {
        let earliest = self.wanted.iter().map(|it| it.pin).min().unwrap_or_default();
        *self.source.get_or_insert_with(|| role.map.replica_for(shard, earliest))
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

    pub fn take(&mut self, applier: &mut Applier, response: &[u64]) {
        self.trips += 1;
        if let &[applied, ref words @ .., pinned, lasting] = response {
            let (mut words, horizons) = (words, [pinned, lasting].map(CutNumber));
            self.horizons = std::array::from_fn(|ring| self.horizons[ring].max(horizons[ring]));
            self.wanted.retain_mut(|it| {
                let length = it.next.map_or(1, |_| slot::words(it.shape.record_words()));
                let words = words.split_off(..length).filter(|_| horizons[it.ring] <= it.pin);
                words.is_some_and(|words| applied < it.stamp || it.step_back(applier, words))
            });
        }
        if self.trips >= TRIPS_MAX {
            self.wanted.clear();
        }
    }
}

impl Wanted {
    /// Takes its link or its next version, and returns whether there is further to go.
    fn step_back(&mut self, applier: &mut Applier, words: &[u64]) -> bool {
        let ring = RINGS[self.ring];
        let next = match self.next.map(|_| slot::stamp(words)) {
            None => slot::link_at(words[0], self.shape.link(ring, self.offset).1),
            Some(Some(stamp)) if stamp > self.pin.0 => ring.offset_in(slot::links(words)),
            Some(Some(_)) => {
                self.attach(applier, words);
                NO_LINK
            }
            Some(None) => NO_LINK,
        };
        self.next = Some(next);
        next != NO_LINK
    }

    /// A spare's image may have taken the slot past a later pin meanwhile.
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
