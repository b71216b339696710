//! What a writer knows, from batch to batch, of its partners and of the members that are late.

use crate::Time;
use crate::map::{Map, PARTNERS, Teams};
use crate::model::ids::{MemberIndex, WriterId};
use crate::wire::layout::FURTHER_PLACES;
use smallvec::SmallVec;
use std::collections::BTreeMap;
use std::time::Duration;

/// A partner that owes so many answers is sent no copies, since the others will do.
const OWED_MAX: usize = 8;
/// A member is sent its own posts until it owes this many. It needs them all, and the slower it is, the longer it would take
/// to fetch them: it would fall further behind with each try (journal/the-tail-at-a-fixed-rate.md).
const POSTS_OWED_MAX: usize = FURTHER_PLACES;

/// A machine that has been late is likely to be so again within this time.
const LATENESS_MEMORY: Duration = Duration::from_millis(400);

const MEMBER_BITS: u32 = 10;
const _: () = assert!(crate::model::limits::MEMBERS_MAX <= 1 << MEMBER_BITS);

/// One request of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Parcel {
    pub to: MemberIndex,
    /// How many copies a partner has once it has confirmed this and all before it. With none, it is the member's own post.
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
    /// The last few members whose posts were left behind, each with when that post was made. The latest comes first.
    lately_late: Vec<(MemberIndex, Time)>,
}

impl Courier {
    pub fn new(map: &Map, writer_id: WriterId) -> Courier {
        Courier {
            partners: Teams::of(map).partners(writer_id),
            late_max: map.lagging_max(),
            ..Courier::default()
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

    /// A batch that `began` then is safe without this parcel.
    pub(super) fn leave_behind(&mut self, serial: u32, began: Time, parcel: Parcel) {
        self.owed.entry(parcel.to).or_default().push((serial, parcel));
        if parcel.copies == 0 {
            self.lately_late.retain(|&(member, _)| member != parcel.to);
            self.lately_late.insert(0, (parcel.to, began));
            self.lately_late.truncate(self.late_max);
        }
    }

    /// Those whose next posts are likely to be late too. The ones that owe nothing leave half of the room for surprises.
    pub(super) fn suspects(&self, now: Time) -> impl Iterator<Item = MemberIndex> {
        let is_suspect = move |(member, began): &&(MemberIndex, Time)| {
            now < *began + LATENESS_MEMORY && !self.owed.contains_key(member)
        };
        let others = self.lately_late.iter().filter(is_suspect).map(|&(member, _)| member);
        self.owed.keys().copied().chain(others.take((self.late_max / 2).saturating_sub(self.owed.len())))
    }

    /// Whether it is to be sent no copies for others.
    pub(super) fn is_swamped(&self, partner: MemberIndex) -> bool {
        self.owed_by(partner) >= OWED_MAX
    }

    /// Whether it is to be sent no post that can be backed.
    pub(super) fn is_out_of_reach(&self, member: MemberIndex) -> bool {
        self.owed_by(member) >= POSTS_OWED_MAX
    }

    fn owed_by(&self, member: MemberIndex) -> usize {
        self.owed.get(&member).map_or(0, SmallVec::len)
    }
}
