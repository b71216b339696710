//! Older versions of records, in three rings that readers fetch from one-sidedly.
//!
//! On a replica that is read, every version that is replaced goes in the recent ring, which serves reads that take milliseconds.
//! A version that belongs to a pinned snapshot goes in the pinned ring as well, on every replica. That ring takes each record
//! at most once for each such state, so it lasts far longer, and the way back through it is short.
//! The lasting ring does the same for the snapshots that programs ask for, so that exports do not use those up.
//!
//! A reader of state *s* only follows links that were made in cuts after *s*. So one word for each
//! ring, its *horizon*, tells it whether they still hold: the ring has overwritten nothing that was
//! saved after that cut.

use crate::model::ids::CutNumber;
use crate::model::metadata::LastPins;
use crate::model::slot::{self, Ring, STAMP_WORD};
use crate::node::context::{Effect, Settings, Shared};
use crate::node::store::Store;
use crate::wire::layout::{HISTORY, control};
use farline_verbs::{LINE_BYTES, Memory, Region};
use std::io;
use std::sync::Arc;

/// The horizon moves a segment at a time.
const SEGMENTS: u64 = 32;
const SEGMENT_BYTES_MIN: u64 = 8 * slot::words(crate::model::schema::RECORD_BYTES_MAX / 8) as u64;

#[derive(Debug)]
struct Writing {
    ring: Ring,
    start: u64,
    segment_bytes: u64,
    /// For each segment, the highest cut that saved a version in it.
    last_cuts: Vec<CutNumber>,
    segment: usize,
    /// Where the next version goes, and where its segment ends.
    head: u64,
    limit: u64,
    /// How many segments have been backed with memory.
    touched: usize,
}

#[derive(Debug)]
pub struct History {
    region: Arc<Region>,
    control: Arc<Region>,
    recent: Writing,
    pinned: Writing,
    lasting: Writing,
}

impl Writing {
    fn new(ring: Ring, start: u64, bytes: u64) -> Writing {
        let segment_bytes = (bytes / SEGMENTS / LINE_BYTES * LINE_BYTES).max(SEGMENT_BYTES_MIN);
        let last_cuts = vec![CutNumber(0); (bytes / segment_bytes).max(2) as usize];
        Writing {
            ring,
            start,
            segment_bytes,
            last_cuts,
            segment: 0,
            head: start,
            limit: start + segment_bytes,
            touched: 0,
        }
    }

    fn segment_start(&self, segment: usize) -> u64 {
        self.start + segment as u64 * self.segment_bytes
    }

    fn end(&self) -> u64 {
        self.segment_start(self.last_cuts.len())
    }

    fn raise_horizon(&self, control: &Region, cut: CutNumber) {
        // Other lanes raise it too.
        let horizon = control::horizon(self.ring);
        let word = (horizon % LINE_BYTES / 8) as usize;
        control.change_line(horizon, |line| line[word] = line[word].max(cut.0));
    }

    #[cold]
    fn begin_next_segment(&mut self, control: &Region) {
        self.segment = (self.segment + 1) % self.last_cuts.len();
        (self.head, self.limit) = (self.segment_start(self.segment), self.segment_start(self.segment + 1));
        self.raise_horizon(control, self.last_cuts[self.segment]);
    }

    #[inline(always)]
    fn save(&mut self, region: &Region, control: &Region, slot: &[u64], cut: CutNumber) -> u64 {
        let bytes = 8 * slot.len() as u64;
        if self.head + bytes > self.limit {
            self.begin_next_segment(control);
        }
        // Replay saves versions of earlier cuts than the applier's, and of several shards in no common order.
        self.last_cuts[self.segment] = self.last_cuts[self.segment].max(cut);
        region.prefetch_unpublished(self.head + 16 * LINE_BYTES);
        region.prefetch_unpublished(self.head + 17 * LINE_BYTES);
        region.write_unpublished(self.head, slot);
        self.head += bytes;
        self.head - bytes
    }
}

impl History {
    /// Each lane of the applier gets an equal part of each ring.
    pub fn for_lanes(
        memory: &Memory,
        control: &Arc<Region>,
        settings: &Settings,
    ) -> io::Result<Vec<History>> {
        let (lanes, mut end) = (settings.applier_lanes as u64, 0);
        let mut part = |ring, bytes: u64| {
            let writing = Writing::new(ring, end, bytes / lanes);
            end = writing.end();
            writing
        };
        let all = |_| {
            (
                part(Ring::Recent, settings.recent_history_bytes),
                part(Ring::Pinned, settings.pinned_history_bytes),
                part(Ring::Lasting, settings.pinned_history_bytes),
            )
        };
        let parts: Vec<_> = (0..lanes).map(all).collect();
        if end > Ring::BYTES_MAX {
            return Err(io::Error::other(format!(
                "a node keeps at most {} GiB of older versions",
                Ring::BYTES_MAX >> 30
            )));
        }
        // With a segment to spare, so that a link that has gone stale still leads inside the region.
        let region = Arc::new(Region::new(end + SEGMENT_BYTES_MIN)?);
        memory.register(HISTORY, Arc::clone(&region));
        let history = |(recent, pinned, lasting)| History {
            region: Arc::clone(&region),
            control: Arc::clone(control),
            recent,
            pinned,
            lasting,
        };
        Ok(parts.into_iter().map(history).collect())
    }

    /// Puts every state before `cut` out of reach, unless it is pinned.
    pub fn forget_recent(&mut self, cut: CutNumber) {
        self.recent.raise_horizon(&self.control, cut);
    }

    /// Saves the version in `slot`, which `cut` is about to replace, and links the record at `offset` to it. A pinned
    /// snapshot must outlast the primary, so every replica saves those. Any other read can start again.
    #[inline(always)]
    pub fn save(
        &mut self,
        (store, offset): (&Store, u64),
        slot: &mut [u64],
        is_recent: bool,
        pins: LastPins,
        cut: CutNumber,
    ) {
        let (mut links, stamp) = (slot::links(slot), slot[STAMP_WORD]);
        let belongs_to = |pin: Option<CutNumber>| pin.is_some_and(|pin| stamp <= pin.0);
        if is_recent {
            links = Ring::Recent.linked_to(links, self.recent.save(&self.region, &self.control, slot, cut));
        }
        if belongs_to(pins.pinned) {
            links = Ring::Pinned.linked_to(links, self.pinned.save(&self.region, &self.control, slot, cut));
        }
        if belongs_to(pins.lasting) {
            self.save_lasting(store, offset, slot, cut);
        }
        slot::set_links(slot, links);
    }

    /// Saves the record at `offset` in the pinned ring as it stands. Its later versions inherit the link, so the way back
    /// to this one stays short. A reader of another state finds one more true version on its way, in the right order.
    pub fn pin(&mut self, store: &Store, offset: u64, after: CutNumber) {
        let slot = Vec::from_iter(store.region.settled(offset, store.bounds.slot_words));
        let saved = self.pinned.save(&self.region, &self.control, &slot, after.next());
        store.set_link(Ring::Pinned, offset, saved);
    }

    /// Saves the `version` that the record at `offset` had `after` a cut, which has come from another replica, as all its chain.
    pub fn adopt(&mut self, (store, offset): (&Store, u64), ring: Ring, version: &[u64], after: CutNumber) {
        let mut version = version.to_vec();
        slot::set_links(&mut version, slot::NO_LINK);
        let writing = if ring == Ring::Lasting { &mut self.lasting } else { &mut self.pinned };
        store.set_link(ring, offset, writing.save(&self.region, &self.control, &version, after.next()));
    }

    /// The link is written before the slot, and read after it. So whoever finds a slot too new finds the way back.
    fn save_lasting(&mut self, store: &Store, offset: u64, slot: &mut [u64], cut: CutNumber) {
        let (word, shift) = store.shape.lasting_link(offset);
        slot::set_links(slot, store.region.load(word) >> shift << 32);
        let saved = self.lasting.save(&self.region, &self.control, slot, cut);
        store.set_link(Ring::Lasting, offset, saved);
    }

    /// A ring costs memory only as it comes into use, and the applier should not be the one to wait.
    pub fn prefault_ahead(&mut self, shared: &mut Shared) {
        for writing in [&mut self.recent, &mut self.pinned, &mut self.lasting] {
            let well_begun = writing.head - writing.start > writing.segment_bytes / 8;
            let wanted = if well_begun { (4 * writing.segment + 4).min(writing.last_cuts.len()) } else { 0 };
            if wanted > writing.touched {
                let range = writing.segment_start(writing.touched)..writing.segment_start(wanted);
                shared.effects.push_back(Effect::Prefault(Arc::clone(&self.region), range));
                writing.touched = wanted;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_horizon_passes_every_version_that_is_overwritten_though_cuts_come_out_of_order() {
        let mut writing = Writing::new(Ring::Pinned, 0, 0);
        let (region, control) = (Region::new(writing.end()).unwrap(), Region::new(control::BYTES).unwrap());
        let first = writing.save(&region, &control, &[0; 8], CutNumber(9));
        while writing.save(&region, &control, &[0; 8], CutNumber(5)) != first {}
        assert_eq!(control.load(control::horizon(Ring::Pinned)), 9);
    }
}
