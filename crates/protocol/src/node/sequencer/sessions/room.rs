//! Bounds the load of one cut, all of which every lane of a node plans at once.
//!
//! Writers keep to their shares, so nearly all that is ready fits. But one update may be far larger than a share,
//! and a writer may not have heard yet how many others there are. Such large loads take turns.
//!
//! The shares go by the writers that have lately been busy, since those that hand their updates to a steward need none.
//!
//! Overloaded machines would need most of a second for a full cut, and a commit takes several. So while cuts take
//! long the shares are made smaller, and the backlog waits in the clients.
//!
//! While the configuration store is short of room for a cut that names all the writers, those take turns by their ids.

use crate::model::ids::WriterId;
use crate::model::limits::{WRITERS_MAX, cluster_load_bytes, share_bytes};
use std::collections::BTreeSet;
use std::time::Duration;

/// A longer cut halves the shares, and one of half this length doubles them again.
const LONG_CUT: Duration = Duration::from_millis(200);
/// They shrink no further than this, since a slow member or a large update makes cuts long at any load.
const HALVINGS_MAX: u32 = 4;
/// A writer is busy if it has over one part in so many of a full share ready. All the others together have next to nothing.
const BUSY_ONE_IN: usize = 16 << HALVINGS_MAX;
/// It counts as busy for so many cuts, and up to as many again.
const BUSY_FOR_CUTS: u32 = 32;
/// Of all the writers, one in so many always counts. That bounds what they send if all wake at once.
const COUNTED_ONE_IN: usize = 8;

/// No further petition is heard for a cut once its rulings take this much, since the configuration store may have to keep them.
const RULINGS_BYTES: usize = 64 << 10;
/// Where members may lag, it keeps no cut (E7).
const RULINGS_BYTES_GOING_ROUND: usize = 4 * RULINGS_BYTES;

/// Shares out some kind of room in a cut.
#[derive(Debug, Default)]
pub struct Turns {
    left_bytes: usize,
    /// The writers before this one have had their turn.
    turn: WriterId,
    /// The first that found no room in this cut.
    next_turn: Option<WriterId>,
}

impl Turns {
    fn begin_cut(&mut self, bytes: usize) {
        self.left_bytes = bytes;
        self.turn = self.next_turn.take().unwrap_or_default();
    }

    /// Whether the next cut begins with the first writer again.
    pub fn has_gone_round(&self) -> bool {
        self.next_turn.is_none()
    }

    /// Takes room for a writer, if any is left for it. Writers must come in rising order.
    pub fn take(&mut self, writer_id: WriterId, bytes: usize) -> bool {
        let fits = writer_id >= self.turn && self.left_bytes > 0;
        if fits {
            self.left_bytes = self.left_bytes.saturating_sub(bytes);
        } else if writer_id >= self.turn {
            self.next_turn.get_or_insert(writer_id);
        }
        fits
    }
}

#[derive(Debug)]
pub struct Room {
    members: usize,
    writers_per_cut: usize,
    rulings_bytes: usize,
    /// Only the ids that leave this remainder by this divisor go in this cut.
    remainder: usize,
    divisor: usize,
    pub halvings: u32,
    /// The writers that have been busy since a cut was last quick with full shares.
    busy: BTreeSet<WriterId>,
    /// Those that have been in the last so many cuts, and how many had been in the stretch before.
    lately_busy: (BTreeSet<WriterId>, u32),
    formerly_busy: usize,
    /// A load is large beyond this.
    small_bytes: usize,
    large_loads: Turns,
    pub rulings: Turns,
}

impl Room {
    /// For a map with so many active members.
    pub fn new(members: usize, writers_per_cut: usize, goes_round: bool) -> Room {
        Room {
            members,
            writers_per_cut,
            rulings_bytes: if goes_round { RULINGS_BYTES_GOING_ROUND } else { RULINGS_BYTES },
            remainder: 0,
            divisor: 1,
            halvings: 0,
            busy: BTreeSet::new(),
            lately_busy: Default::default(),
            formerly_busy: 0,
            small_bytes: 0,
            large_loads: Turns::default(),
            rulings: Turns::default(),
        }
    }

    pub fn note_cut(&mut self, took: Duration) {
        self.lately_busy.1 += 1;
        if self.lately_busy.1 == BUSY_FOR_CUTS {
            self.formerly_busy = std::mem::take(&mut self.lately_busy).0.len();
        }
        if took > LONG_CUT {
            self.halvings = (self.halvings + 1).min(HALVINGS_MAX);
        } else if took < LONG_CUT / 2 {
            self.halvings = self.halvings.saturating_sub(1);
            if self.halvings == 0 {
                self.busy.clear();
            }
        }
    }

    /// How many writers they are told that there are, so that each takes no more than its share. Only those that are busy
    /// divide what is left of the cluster's load. If idle ones did too, a far member would leave little of even that sixteenth.
    pub fn sharers(&self, writers: usize) -> usize {
        let counted = self.lately_busy.0.len().max(self.formerly_busy).max(writers.div_ceil(COUNTED_ONE_IN));
        counted.min(writers).max(self.busy.len().clamp(1, writers.max(1)) << self.halvings)
    }

    pub fn begin_cut(&mut self, writers: usize) {
        // A writer's last batch may take it a quarter beyond its share.
        self.small_bytes = share_bytes(self.members, writers) / 4 * 5;
        self.large_loads.begin_cut(cluster_load_bytes(self.members));
        self.rulings.begin_cut(self.rulings_bytes);
        self.divisor =
            if writers > self.writers_per_cut { WRITERS_MAX.div_ceil(self.writers_per_cut) } else { 1 };
        self.remainder = (self.remainder + 1) % self.divisor;
    }

    /// Whether this cut may name a writer at all.
    pub fn may_name(&self, writer_id: WriterId) -> bool {
        writer_id.index() % self.divisor == self.remainder
    }

    /// Takes room for a writer's ready batches, if they may go in this cut. Writers must come in rising order.
    pub fn take(&mut self, writer_id: WriterId, bytes: usize) -> bool {
        if bytes > self.small_bytes / BUSY_ONE_IN {
            self.busy.insert(writer_id);
            self.lately_busy.0.insert(writer_id);
        }
        bytes <= self.small_bytes || self.large_loads.take(writer_id, bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shares_shrink_while_cuts_are_long_but_only_so_far() {
        let mut room = Room::new(3, WRITERS_MAX, false);
        let sharers = [5, 300, 150, 300, 300, 300, 300, 50, 50, 50, 50, 50].map(|took_ms| {
            room.note_cut(Duration::from_millis(took_ms));
            room.sharers(1)
        });
        assert_eq!(sharers, [1, 2, 2, 4, 8, 16, 16, 8, 4, 2, 1, 1]);
    }

    #[test]
    fn idle_writers_take_nothing_from_shares_that_have_shrunk() {
        for (busy, sharers) in [(0, 16), (2, 32), (25, 400)] {
            let mut room = Room::new(3, WRITERS_MAX, false);
            for _ in 0..10 {
                room.begin_cut(25);
                assert!((1..=25).all(|id| room.take(WriterId(id), if id <= busy { 200_000 } else { 500 })));
                room.note_cut(Duration::from_millis(400));
            }
            assert_eq!(room.sharers(25), sharers);
        }
    }

    #[test]
    fn the_shares_go_by_the_writers_that_have_lately_been_busy() {
        let mut room = Room::new(64, WRITERS_MAX, true);
        let sharers =
            [(0, 1), (300, 1), (100, BUSY_FOR_CUTS), (100, BUSY_FOR_CUTS), (576, 1)].map(|(busy, cuts)| {
                for _ in 0..cuts {
                    room.begin_cut(576);
                    assert!(
                        (1..=576).all(|id| room.take(WriterId(id), if id <= busy { 1 << 20 } else { 500 }))
                    );
                    room.note_cut(Duration::from_millis(20));
                }
                room.sharers(576)
            });
        assert_eq!(sharers, [72, 300, 300, 100, 576]);
    }

    #[test]
    fn writers_that_are_too_many_for_one_cut_each_get_into_one_of_the_next_few() {
        let (mut room, mut named) = (Room::new(3, 2048, false), Vec::new());
        for cuts in 1..=5 {
            room.begin_cut(WRITERS_MAX);
            named.extend((0..WRITERS_MAX as u16).filter(|&id| room.may_name(WriterId(id))));
            assert!(named.len() <= cuts * 2048);
        }
        named.sort();
        assert!(named.into_iter().eq(0..WRITERS_MAX as u16));
    }

    #[test]
    fn large_loads_take_turns_and_hold_up_no_small_one() {
        let (mut room, large) = (Room::new(3, WRITERS_MAX, false), cluster_load_bytes(3) / 2);
        let mut cut = || {
            room.begin_cut(6);
            Vec::from_iter((1..=6).filter(|&id| room.take(WriterId(id), if id == 2 { 100 } else { large })))
        };
        assert_eq!([cut(), cut(), cut(), cut()], [&[1, 2, 3][..], &[2, 4, 5], &[2, 6], &[1, 2, 3]]);
    }
}
