//! Frees lock words by CAS: those that no update turned out to need, those that were won too late to count, and those that
//! are `stale`.
//!
//! Most who lock a hot record are refused, and if each kept it for a whole commit, the one that can go on would seldom find it
//! free.

use super::request::{Kind, Sender};
use crate::Time;
use crate::client::context::{Shared, purpose};
use crate::model::ids::{Incarnation, MemberIndex, TableId};
use crate::model::slot::{LOCK_OFFSET, Lock, Words};
use crate::model::table::Place;
use crate::wire::layout;
use smallvec::SmallVec;
use std::collections::BTreeMap;

/// Keeps one request short enough that others can pass between two of them.
const LOCKS_PER_REQUEST_MAX: usize = 4096;

/// One request.
#[derive(Debug)]
struct Release {
    sent: Time,
    member: MemberIndex,
    table: TableId,
    /// What each lock word holds, and where it is.
    locks: SmallVec<[(Lock, u64); 4]>,
}

#[derive(Debug, Default)]
pub struct Releases {
    unsent: Vec<(Place, Words, Lock)>,
    /// Likewise, for those whose replicas are known: each with what it holds, and where its slot is.
    addressed: Vec<((MemberIndex, TableId), Lock, u64)>,
    /// By their serials.
    unanswered: BTreeMap<u32, Release>,
}

impl Releases {
    /// Has those of these `words` freed that the record has, and that still hold `lock`.
    pub fn add(&mut self, place: Place, words: Words, lock: Lock) {
        self.unsent.push((place, words, lock));
    }

    /// The same for the word at one replica.
    pub fn add_at(&mut self, member: MemberIndex, table: TableId, offset: u64, lock: Lock) {
        self.addressed.push(((member, table), lock, offset));
    }

    pub fn retain_unsent(&mut self, keep: impl Fn(Place) -> bool) {
        self.unsent.retain(|&(place, ..)| keep(place));
    }

    pub fn is_idle(&self) -> bool {
        self.unanswered.is_empty() && self.addressed.is_empty()
    }

    pub fn oldest_sent(&self) -> Option<Time> {
        self.unanswered.values().map(|release| release.sent).min()
    }

    pub fn has(&self, serial: u32) -> bool {
        self.unanswered.contains_key(&serial)
    }

    pub fn send(&mut self, shared: &mut Shared, sender: &mut Sender) {
        for (place, words, lock) in self.unsent.drain(..) {
            let lockers = sender.view.map().lockers(place.shard);
            let members = words.ranks().filter_map(|word| lockers.get(word));
            self.addressed.extend(members.map(|&member| ((member, place.table), lock, place.offset)));
        }
        self.addressed.sort_by_key(|&(target, lock, _)| (target, lock.0));
        let runs = self.addressed.chunk_by(|one, next| one.0 == next.0);
        for run in runs.flat_map(|run| run.chunks(LOCKS_PER_REQUEST_MAX)) {
            let ((member, table), serial) = (run[0].0, shared.serials.take(purpose::BATCH));
            let locks = run.iter().map(|&(_, lock, offset)| (lock, offset + LOCK_OFFSET)).collect();
            let release = Release { sent: shared.now, member, table, locks };
            release.request(sender, serial);
            self.unanswered.insert(serial, release);
        }
        self.addressed.clear();
    }

    pub fn repeat(&self, sender: &mut Sender, serial: u32) {
        self.unanswered.get(&serial).inspect(|release| release.request(sender, serial));
    }

    pub fn on_response(&mut self, serial: u32) {
        self.unanswered.remove(&serial);
    }
}

impl Release {
    fn request(&self, sender: &mut Sender, serial: u32) {
        let (me, combiner) = (sender.session.incarnation, Incarnation::combiner(sender.view.map().epoch));
        let (region, mut request) =
            (layout::table_region(self.table), sender.request(self.member, serial, Kind::Release));
        for run in self.locks.chunk_by(|one, next| one.0 == next.0) {
            let (lock, offsets) = (run[0].0, run.iter().map(|&(_, offset)| offset));
            request.compare_and_swap(region, lock.0, Lock::FREE.0, offsets.clone());
            // The combiner's mark is never taken off again, so one of the two succeeds.
            if lock.holder() == me {
                request.compare_and_swap(region, lock.wanted().0, Lock::combiner(combiner).0, offsets);
            }
        }
    }
}
