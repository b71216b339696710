//! What can be asked of an agent, and how it is written down. There is no I/O here: state machines
//! fill an [`Outbox`], and either an endpoint or the simulator carries it out.
//!
//! Everything is counted in 64-bit little-endian words.
//!
//! ```text
//! frame   body words (32) | kind (16) | peer (16),  tag,  key,  body
//! verb    code (8) | flags (8) | unused (16) | region (32),  words (32) | count (32),  operands
//! READ    `count` offsets                      answered by `words` words for each
//! WRITE   `count` times: offset, `words` words  answered by nothing
//! CAS     expected, new, `count` offsets       answered by the word found at each
//! GATHER  see `gather.rs`; `words` is the lines in a block
//! ```
//!
//! A verb with a count of *n* is *n* operations that share a heading, and promises nothing more.
//! On a link, each frame also has a checksum before its body (`checksum.rs`).

use crate::gather::{Chain, Gather};
use crate::peers::{Destination, Peers};
use crate::{Key, LINE_BYTES, RegionId};
use std::net::SocketAddr;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

const _: () = assert!(cfg!(target_endian = "little"), "words go on the wire as they lie in memory");

/// The most words in the body of a frame, whether request, RPC or response.
pub const BODY_WORDS_MAX: usize = 4 << 20;
/// Words in a [`Header`].
pub const HEADER_WORDS: usize = 3;

const READ: u64 = 1;
const WRITE: u64 = 2;
const CAS: u64 = 3;
const GATHER: u64 = 4;
const FENCE: u64 = 1 << 8;
/// A GATHER's line numbers take half a word each.
const NARROW: u64 = 1 << 9;
const BULK: u64 = 1 << 10;

/// An agent, as numbered by one [`Outbox`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Peer(pub u16);

/// Chosen by whoever posts a request or RPC, and handed back with its response.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Tag(pub u64);

impl Tag {
    /// Marks a small request that much else waits for, so that a relay holds it only briefly.
    pub const PRESSING: u64 = 1 << 63;
    /// Marks a request to a [direct peer](Outbox::direct_peer) that takes the relay after all, on uplinks that carry only such.
    pub const APART: u64 = 1 << 62;
}

/// Why a request or RPC got no response.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    /// The key is not granted. If it was revoked meanwhile, a first part may have landed.
    #[error("the key is not granted")]
    KeyRejected,
    /// The request is malformed or reaches outside a region. None of it was carried out.
    #[error("invalid request: {0}")]
    Invalid(String),
    /// The agent will not talk to this endpoint: the secret or the version is wrong.
    #[error("connection refused: {0}")]
    Denied(String),
    /// The link broke or fell silent. Any first part of what was not flushed may have landed.
    #[error("link broken: {0}")]
    Broken(String),
    /// The RPC found its queue full. The node never saw it, so nothing has happened.
    #[error("too busy, so nothing was done: {0}")]
    Busy(String),
}

impl Fault {
    /// How the operating system says that nothing listens at an address. A broken link's reason quotes it.
    pub const REFUSED: &str = "Connection refused";

    /// Whether the peer's machine is up, and no process listens at its address.
    pub fn is_refusal(&self) -> bool {
        matches!(self, Fault::Broken(why) if why.contains(Fault::REFUSED))
    }
}

/// Starts every frame.
#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct Header {
    /// The length of what follows.
    pub body_words: u32,
    /// [`Header::REQUEST`], [`Header::RPC`], or one of the kinds that only links use.
    pub kind: u16,
    /// Whom the frame is for, in the sender's numbering.
    pub peer: u16,
    /// See [`Tag`].
    pub tag: u64,
    /// The [`Key`] of a request. In an RPC, [`Header::PRIORITY`] or zero.
    pub key: u64,
}

impl Header {
    /// The body is a list of verbs.
    pub const REQUEST: u16 = 1;
    /// The body is a message for the process around the agent, which the agent does not look at.
    pub const RPC: u16 = 2;
    /// Marks an [`Outbox::priority_rpc`].
    pub const PRIORITY: u64 = 1;

    /// The header at the start of `words`, if there are enough of them.
    #[inline]
    pub fn parse(words: &[u64]) -> Option<Header> {
        words.first_chunk::<HEADER_WORDS>().map(|&words| zerocopy::transmute!(words))
    }

    /// The header as it goes on the wire.
    #[inline]
    pub fn words(self) -> [u64; HEADER_WORDS] {
        zerocopy::transmute!(self)
    }
}

/// Work for the fabric, in the order posted. All that goes to one peer is one queue.
#[derive(Debug, Default)]
pub struct Outbox {
    peers: Peers,
    frames: Vec<u64>,
}

impl Outbox {
    /// The number for the agent at `address`. It stays the same, unless it goes unused while all 65,535 others are used.
    pub fn peer(&mut self, address: SocketAddr) -> Peer {
        self.peers.number((address, false))
    }

    /// Another number for that agent, and so a second queue, whose requests never wait in a relay.
    pub fn direct_peer(&mut self, address: SocketAddr) -> Peer {
        self.peers.number((address, true))
    }

    /// Where `peer` listens.
    pub fn address(&self, peer: Peer) -> SocketAddr {
        self.peers.destination(peer).0
    }

    /// The numbers that have been given to an address since this was last asked. Those that had never been
    /// used come in rising order.
    pub fn take_newly_numbered(&mut self) -> impl Iterator<Item = (Peer, Destination)> {
        self.peers.take_newly_numbered()
    }

    /// Posts a frame taken from another outbox with the same numbering.
    pub fn repeat(&mut self, header: Header, body: &[u64]) {
        self.frames.extend(header.words());
        self.frames.extend_from_slice(body);
    }

    /// Starts a request. Its response is the responses of its verbs, one after another.
    pub fn request(&mut self, peer: Peer, key: Key, tag: Tag) -> WorkRequest<'_> {
        self.start(Header::REQUEST, peer, key, tag)
    }

    /// Sends a message to the process around an agent, for it to answer. Only the business of
    /// membership, tables and rebuilding goes this way, never a read or an update.
    pub fn rpc(&mut self, peer: Peer, tag: Tag, message: &[u64]) {
        self.start(Header::RPC, peer, Key(0), tag).frames.extend_from_slice(message);
    }

    /// An RPC that the cluster may need in order to recover. It has a queue of its own at the agent, so
    /// that no number of ordinary RPCs can have it turned away, or keep it waiting.
    pub fn priority_rpc(&mut self, peer: Peer, tag: Tag, message: &[u64]) {
        self.start(Header::RPC, peer, Key(Header::PRIORITY), tag).frames.extend_from_slice(message);
    }

    fn start(&mut self, kind: u16, peer: Peer, key: Key, tag: Tag) -> WorkRequest<'_> {
        self.peers.note_use(peer);
        let start = self.frames.len();
        self.frames.extend(Header { body_words: 0, kind, peer: peer.0, tag: tag.0, key: key.0 }.words());
        WorkRequest { frames: &mut self.frames, start, flags: 0 }
    }

    /// Whether nothing is waiting.
    pub fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    /// Each waiting frame's header and body.
    pub fn frames(&self) -> impl Iterator<Item = (Header, &[u64])> {
        let mut rest = &self.frames[..];
        std::iter::from_fn(move || {
            let header = Header::parse(rest)?;
            let body;
            (body, rest) = rest[HEADER_WORDS..].split_at(header.body_words as usize);
            Some((header, body))
        })
    }

    /// Forgets the waiting frames, once they have been taken.
    pub fn clear(&mut self) {
        self.frames.clear();
    }
}

/// A request being written. It is complete when dropped. Offsets are in bytes, and multiples of 8.
#[derive(Debug)]
pub struct WorkRequest<'a> {
    frames: &'a mut Vec<u64>,
    start: usize,
    /// For the next verb.
    flags: u64,
}

impl WorkRequest<'_> {
    /// Keeps the next verb from overtaking the READs before it.
    pub fn fence(&mut self) -> &mut Self {
        self.flags |= FENCE;
        self
    }

    /// Before its first verb, puts it in a lower class. The agent serves it only as fast as adds little delay to all else
    /// that its machine sends, and the requests behind it on its queue wait with it.
    pub fn bulk(&mut self) -> &mut Self {
        self.flags |= BULK;
        self
    }

    /// READs `words` words at each offset.
    pub fn read(
        &mut self,
        region: RegionId,
        words: usize,
        offsets: impl IntoIterator<Item = u64>,
    ) -> &mut Self {
        self.verb(READ, region, words, &[], offsets)
    }

    /// GATHERs from the block at each offset, which must start a line, or from where the `chain` leads. For each line of a
    /// block, `wanted` has a bit for each word to return.
    pub fn gather(
        &mut self,
        region: RegionId,
        wanted: &[u8],
        chain: Option<Chain>,
        offsets: &[u64],
    ) -> &mut Self {
        let all_bits = offsets.iter().fold(0, |all, offset| all | offset);
        assert!(all_bits.is_multiple_of(LINE_BYTES), "a block starts a line");
        let is_narrow = u32::try_from(all_bits / LINE_BYTES).is_ok();
        let flags = std::mem::take(&mut self.flags) | if is_narrow { NARROW } else { 0 };
        let sizes = wanted.len() as u64 | (offsets.len() as u64) << 32;
        self.frames.extend([GATHER | flags | u64::from(region.0) << 32, sizes]);
        self.frames.extend(Chain::encode(chain));
        self.push_bytes(wanted);
        if is_narrow {
            let (pairs, odd) = offsets.as_chunks();
            self.frames
                .extend(pairs.iter().map(|[low, high]| (low / LINE_BYTES) | (high / LINE_BYTES) << 32));
            self.frames.extend(odd.iter().map(|offset| offset / LINE_BYTES));
        } else {
            self.frames.extend(offsets.iter().map(|offset| offset / LINE_BYTES));
        }
        self
    }

    /// Replaces `expected` by `new` at each offset, by CAS.
    pub fn compare_and_swap(
        &mut self,
        region: RegionId,
        expected: u64,
        new: u64,
        offsets: impl IntoIterator<Item = u64>,
    ) -> &mut Self {
        self.verb(CAS, region, 1, &[expected, new], offsets)
    }

    /// WRITEs `words` at `offset`.
    pub fn write(&mut self, region: RegionId, offset: u64, words: &[u64]) -> &mut Self {
        self.verb(WRITE, region, words.len(), &[], [offset]).frames.extend_from_slice(words);
        self
    }

    /// WRITEs `bytes` at `offset`, padded with zeros to whole words.
    pub fn write_bytes(&mut self, region: RegionId, offset: u64, bytes: &[u8]) -> &mut Self {
        self.verb(WRITE, region, bytes.len().div_ceil(8), &[], [offset]).push_bytes(bytes);
        self
    }

    fn push_bytes(&mut self, bytes: &[u8]) {
        let start = self.frames.len();
        self.frames.resize(start + bytes.len().div_ceil(8), 0);
        self.frames[start..].as_mut_bytes()[..bytes.len()].copy_from_slice(bytes);
    }

    /// A one-word READ of `region`, whose completion shows that earlier WRITEs are in memory.
    pub fn flush(&mut self, region: RegionId) -> &mut Self {
        self.read(region, 1, [0])
    }

    fn verb(
        &mut self,
        code: u64,
        region: RegionId,
        words: usize,
        operands: &[u64],
        offsets: impl IntoIterator<Item = u64>,
    ) -> &mut Self {
        let heading = self.frames.len();
        self.frames.extend([code | self.flags | u64::from(region.0) << 32, words as u64]);
        self.frames.extend_from_slice(operands);
        self.frames.extend(offsets);
        match self.frames.len() - heading - 2 - operands.len() {
            // A pending fence passes on to the next verb.
            0 => self.frames.truncate(heading),
            count => {
                self.frames[heading + 1] |= (count as u64) << 32;
                self.flags = 0;
            }
        }
        self
    }
}

impl Drop for WorkRequest<'_> {
    fn drop(&mut self) {
        self.frames[self.start] |= (self.frames.len() - self.start - HEADER_WORDS) as u64;
    }
}

/// One verb of a request, as an agent sees it.
#[derive(Clone, Copy, Debug)]
pub struct Verb<'a> {
    /// The region that it works on.
    pub region: RegionId,
    /// Whether it must wait for earlier READs.
    pub fence: bool,
    /// What it does there.
    pub action: Action<'a>,
}

impl Verb<'_> {
    /// The region into which it may follow pointers, or else its own.
    pub fn onward_region(&self) -> RegionId {
        match self.action {
            Action::Gather(Gather { chain: Some(chain), .. }) => chain.region,
            _ => self.region,
        }
    }
}

/// See [`WorkRequest`] for what each does.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub enum Action<'a> {
    Read {
        words: usize,
        offsets: &'a [u64],
    },
    /// `items` is a run of: an offset, then `words` words.
    Write {
        words: usize,
        items: &'a [u64],
    },
    CompareAndSwap {
        expected: u64,
        new: u64,
        offsets: &'a [u64],
    },
    Gather(Gather<'a>),
}

impl Action<'_> {
    /// How many words it adds to the request's response.
    pub fn response_words(&self) -> usize {
        match *self {
            Action::Read { words, offsets } => words.saturating_mul(offsets.len()),
            Action::Write { .. } => 0,
            Action::CompareAndSwap { offsets, .. } => offsets.len(),
            Action::Gather(gather) => gather.wanted_words() * gather.count() + 1,
        }
    }
}

/// Whether the request with this body is [bulk](WorkRequest::bulk).
pub fn is_bulk(body: &[u64]) -> bool {
    body.first().is_some_and(|word| word & BULK != 0)
}

/// Parses the body of a request, which may be garbage. It ends after the first error.
pub fn parse(mut body: &[u64]) -> impl Iterator<Item = Result<Verb<'_>, Fault>> {
    let mut index = 0;
    std::iter::from_fn(move || {
        let rest = std::mem::take(&mut body);
        index += 1;
        (!rest.is_empty()).then(|| {
            let (verb, rest) =
                parse_verb(rest).map_err(|why| Fault::Invalid(format!("verb {index} {why}")))?;
            body = rest;
            Ok(verb)
        })
    })
}

fn parse_verb(body: &[u64]) -> Result<(Verb<'_>, &[u64]), &'static str> {
    const SHORT: &str = "runs past the end of the frame";
    let (&[first, second], rest) = body.split_first_chunk().ok_or(SHORT)?;
    let (words, count) = (second as u32 as usize, (second >> 32) as usize);
    let (action, rest) = match first & 0xFF {
        READ => {
            let (offsets, rest) = rest.split_at_checked(count).ok_or(SHORT)?;
            (Action::Read { words, offsets }, rest)
        }
        WRITE => {
            let (items, rest) = rest.split_at_checked(count.saturating_mul(words + 1)).ok_or(SHORT)?;
            (Action::Write { words, items }, rest)
        }
        CAS => {
            let (&[expected, new], rest) = rest.split_first_chunk().ok_or(SHORT)?;
            let (offsets, rest) = rest.split_at_checked(count).ok_or(SHORT)?;
            (Action::CompareAndSwap { expected, new, offsets }, rest)
        }
        GATHER => {
            let (gather, rest) = Gather::parse(rest, (words, count), first & NARROW != 0).ok_or(SHORT)?;
            (gather.flaw().map_or(Ok(Action::Gather(gather)), Err)?, rest)
        }
        _ => return Err("is not READ, WRITE, CAS or GATHER"),
    };
    Ok((Verb { region: RegionId((first >> 32) as u32), fence: first & FENCE != 0, action }, rest))
}
