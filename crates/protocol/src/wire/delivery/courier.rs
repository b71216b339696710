//! What a writer knows, from batch to batch, of its partners and of the members that are late.

use crate::map::{Map, PARTNERS, Teams};
use crate::model::ids::{MemberIndex, WriterId};
use smallvec::SmallVec;
use std::collections::BTreeMap;

/// A member that owes so many answers is sent nothing that can be done without. One that is merely slow stays below that,
/// and need not fetch anything.
const OWED_MAX: usize = 8;

const MEMBER_BITS: u32 = 10;
const _: () = assert!(crate::model::limits::MEMBERS_MAX <= 1 << MEMBER_BITS);

/// One request of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Parcel {
    pub to: MemberIndex,
    /// How many copies a partner has once it has confirmed this. With none, it is the member's own post.
    pub copies: usize,
}

impl Parcel {
    pub fn post(to: MemberIndex) -> Parcel {
        Parcel { to, copies: 0 }
    }

    /// Its number in a tag, which takes 20 bits at most.
    pub fn index(self) -> usize {
        self.copies << MEMBER_BITS | self.to.index()
    }

    pub fn at(index: usize) -> Parcel {
        Parcel { to: MemberIndex((index % (1 << MEMBER_BITS)) as u16), copies: index >> MEMBER_BITS }
    }
}

/// It lasts for one session.
#[derive(Debug, Default)]
pub struct Courier {
    /// Without any, every batch waits for all its posts.
    pub(super) partners: Option<[MemberIndex; PARTNERS]>,
    /// The most members that a batch goes round. With more, its cut would only wait in its place.
    pub(super) late_max: usize,
    /// The requests that a batch has stopped waiting for, and that have yet to end. Each has its batch's serial.
    owed: BTreeMap<MemberIndex, SmallVec<[(u32, Parcel); OWED_MAX]>>,
}

impl Courier {
    pub fn new(map: &Map, writer_id: WriterId) -> Courier {
        Courier {
            partners: Teams::of(map).partners(writer_id),
            late_max: map.lagging_max(),
            owed: BTreeMap::new(),
        }
    }

    pub fn has_partners(&self) -> bool {
        self.partners.is_some()
    }

    /// To be called for every parcel that ends, in whatever way, and even if its batch is long over.
    pub fn on_end(&mut self, serial: u32, parcel: Parcel) {
        if let Some(owed) = self.owed.get_mut(&parcel.to) {
            owed.retain(|it| *it != (serial, parcel));
            if owed.is_empty() {
                self.owed.remove(&parcel.to);
            }
        }
    }

    pub(super) fn leave_behind(&mut self, serial: u32, parcel: Parcel) {
        self.owed.entry(parcel.to).or_default().push((serial, parcel));
    }

    /// Those whose next posts will most likely be late too.
    pub(super) fn late(&self) -> impl Iterator<Item = MemberIndex> {
        self.owed.keys().copied()
    }

    pub(super) fn is_swamped(&self, member: MemberIndex) -> bool {
        self.owed.get(&member).is_some_and(|owed| owed.len() >= OWED_MAX)
    }
}
