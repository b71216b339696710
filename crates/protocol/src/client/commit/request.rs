//! The kinds of request that a writer makes for its locks and batches, how each is told from its tag, and which are to be repeated.

use super::policy::{REPEAT_PAUSE, REPEATS_MAX};
use crate::client::context::{Shared, View, purpose};
use crate::model::ids::MemberIndex;
use crate::wire::delivery::Parcel;
use crate::wire::inbox::Session;
use crate::wire::tags::{self, PART_BITS};
use crate::{HashMap, Time};
use farline_verbs::{Outbox, Peer, WorkRequest};

/// The top three bits of a tag's part give the kind, and the rest its index.
const INDEX_BITS: u32 = PART_BITS - 3;

/// The serial in its tag is that of its wave, batch or release.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Kind {
    /// Takes the locks in this part of a wave.
    Lock(usize),
    /// Writes a batch to a member's inbox, or copies of its late posts to a partner's.
    Post(Parcel),
    /// Frees locks.
    Release,
    /// Fetches the ruling on a batch.
    Ruling,
    /// Asks the sequencer whether some holders of locks have been evicted.
    Evicted,
}

impl Kind {
    #[inline]
    fn part(self) -> usize {
        let (kind, index) = match self {
            Kind::Lock(index) => (0, index),
            Kind::Post(parcel) => (1, parcel.index()),
            Kind::Release => (2, 0),
            Kind::Ruling => (3, 0),
            Kind::Evicted => (4, 0),
        };
        assert!(index < 1 << INDEX_BITS, "a wave has more requests than its tags can number");
        kind << INDEX_BITS | index
    }

    /// The request whose tag has this part.
    #[inline]
    pub fn of(part: usize) -> Kind {
        let index = part % (1 << INDEX_BITS);
        match part >> INDEX_BITS {
            0 => Kind::Lock(index),
            1 => Kind::Post(Parcel::at(index)),
            2 => Kind::Release,
            3 => Kind::Ruling,
            _ => Kind::Evicted,
        }
    }
}

/// What it takes to send a request in one turn of a session.
pub struct Sender<'a> {
    pub view: &'a View,
    pub outbox: &'a mut Outbox,
    pub session: Session,
}

impl Sender<'_> {
    /// Starts a request under the writer's key.
    #[inline]
    pub fn request(&mut self, member: MemberIndex, serial: u32, kind: Kind) -> WorkRequest<'_> {
        self.request_to(self.view.peer(member), serial, kind)
    }

    #[inline]
    pub fn request_to(&mut self, peer: Peer, serial: u32, kind: Kind) -> WorkRequest<'_> {
        let key = self.view.map().writer_key(self.session.incarnation);
        let tag = tags::tag(purpose::BATCH, serial, kind.part());
        // Copies go to few machines, and their batch has waited for one sweep of the relay already.
        let is_pressing = matches!(kind, Kind::Post(parcel) if parcel.copies > 0);
        self.outbox.request(peer, key, if is_pressing { tags::pressing(tag) } else { tag })
    }
}

/// The unanswered requests whose links have broken. By R1, whatever lands of one does so before its repetition.
#[derive(Debug, Default)]
pub struct Repeats {
    /// Each with the moment for its repetition, once the time is known.
    due: Vec<(u32, Kind, Option<Time>)>,
    /// How often that has happened to each. All of them break together if they share the link to a relay.
    times: HashMap<(u32, Kind), u8>,
}

impl Repeats {
    /// Returns whether the session can go on.
    pub fn note_broken(&mut self, serial: u32, kind: Kind) -> bool {
        self.due.push((serial, kind, None));
        let times = self.times.entry((serial, kind)).or_default();
        *times = times.saturating_add(1);
        *times <= REPEATS_MAX
    }

    /// Takes those whose time has come. Where a writer `goes_round` a member that has gone, its requests for locks wait for
    /// the next map. Using their tries up at once would end the session, and a join waits for every member.
    pub fn take_due(&mut self, shared: &mut Shared, goes_round: bool) -> Vec<(u32, Kind)> {
        let is_due = |(serial, kind, moment): &mut (u32, Kind, Option<Time>)| {
            let rests = goes_round && matches!(kind, Kind::Lock(_) | Kind::Release);
            let pauses = self.times.get(&(*serial, *kind)).filter(|_| rests).map_or(0, |times| times - 1);
            shared.is_due(*moment.get_or_insert(shared.now + REPEAT_PAUSE * pauses.into()))
        };
        self.due.extract_if(.., is_due).map(|(serial, kind, _)| (serial, kind)).collect()
    }

    #[inline]
    pub fn note_answered(&mut self, serial: u32, kind: Kind) {
        if !self.times.is_empty() {
            self.times.remove(&(serial, kind));
        }
    }

    /// A batch is over, though some of its posts may never have been answered.
    pub fn forget(&mut self, serial: u32) {
        if !self.times.is_empty() {
            self.times.retain(|&(it, _), _| it != serial);
        }
    }
}
