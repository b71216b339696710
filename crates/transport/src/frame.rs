//! The frames that only links use, beside the requests and RPCs of [`verbs`](farline_verbs::outbox).
//!
//! In a frame that carries an outcome, the low byte of the header's key is a status: zero before a response's words,
//! and otherwise the kind of fault before its text. The rest of the key may be a [`Stride`].

use farline_verbs::Fault;
use farline_verbs::outbox::Header;
use std::net::SocketAddr;
use zerocopy::IntoBytes;

/// The outcome of a request, with its `peer` and tag. Each queue's come in order, but queues overtake each other.
pub const RESPONSE: u16 = 3;
/// The outcome of the RPC with the same tag.
pub const RPC_RESPONSE: u16 = 4;
/// The requests that follow belong to this queue. For a relay, the body says where `peer` listens.
pub const QUEUE: u16 = 5;
/// From a relay: `peer`'s queue of the generation in the tag is broken, and gets no more responses.
pub const QUEUE_BROKEN: u16 = 6;
/// There is no response yet, but none is due: a long frame is still on its way, or a relay is waiting itself.
pub const ALIVE: u16 = 7;
/// The agent's part of the handshake.
pub const CHALLENGE: u16 = 8;
/// Why the sender is closing the link.
pub const CLOSING: u16 = 9;
/// To an agent or a relay, which answers when it has taken in all that came before.
pub const PING: u16 = 10;
/// Answers a ping.
pub const PONG: u16 = 11;
/// To an agent or a relay: one of its frames arrived damaged, and the sender is closing the link.
pub const DAMAGED: u16 = 12;
/// To a relay, as a link's first frame: pass all others on to the agent whose address is the body, and back. The key is
/// the purpose of that link, and the tag says whether the caller is a node.
pub const BRIDGE: u16 = 13;
/// To an agent or a relay, which sends it back as it is. Unlike a ping, it shows that a way carries data.
pub const ECHO: u16 = 14;
/// Either way: whole frames, packed. The tag is their number of words. Its checksum stands for theirs.
pub const PACKED: u16 = 16;
/// From a relay to an agent, which counts it among its [callers](crate::relay::cadence). The tag is its name, and in
/// the answer their number. A gateway does not answer it, and only learns that its caller is a relay.
pub const CALLERS: u16 = 17;
/// Either way on a local link: whole frames lie in its ring. The tag is their number of words, and the key their place.
pub const IN_RING: u16 = 18;

/// More than any reason that farline gives.
const TEXT_WORDS_MAX: usize = 64;

const KEY_REJECTED: u64 = 1;
const INVALID: u64 = 2;
const DENIED: u64 = 3;
const BROKEN: u64 = 4;
const BUSY: u64 = 5;

/// One life of the queue from an endpoint to an agent. Its successor has a higher generation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct QueueName {
    pub id: u64,
    pub generation: u64,
}

impl QueueName {
    /// That of a queue's first request.
    pub const FIRST_GENERATION: u64 = 1;

    pub fn from_header(header: Header) -> QueueName {
        QueueName { id: header.tag, generation: header.key }
    }

    pub fn header(self, peer: u16) -> Header {
        Header { key: self.generation, ..header(QUEUE, peer, self.id) }
    }
}

/// Says that a response has records of one length, so that it can be [packed](crate::packing) record by record. It is only a hint.
#[derive(Clone, Copy, Debug)]
pub struct Stride {
    /// Where the first begins in the body.
    pub start: usize,
    /// The length of each, which is not zero.
    pub words: usize,
    /// How many words follow the last. Unlike their count that recurs, and so takes no room.
    pub rest: usize,
}

impl Stride {
    /// The key of a response.
    pub fn key(stride: Option<Stride>) -> u64 {
        let fitting = stride.filter(|it| it.start.max(it.words).max(it.rest) <= u16::MAX.into());
        fitting.map_or(0, |Stride { start, words, rest }| (rest << 40 | start << 24 | words << 8) as u64)
    }

    #[inline]
    pub fn of(header: Header) -> Option<Stride> {
        let [words, start, rest] = [8, 24, 40].map(|shift| usize::from((header.key >> shift) as u16));
        (header.kind == RESPONSE && words > 0).then_some(Stride { start, words, rest })
    }
}

/// A header whose length is filled in when the frame is queued.
pub fn header(kind: u16, peer: u16, tag: u64) -> Header {
    Header { body_words: 0, kind, peer, tag, key: 0 }
}

/// The status and the body that stand for `fault`.
pub fn encode_fault(fault: &Fault) -> (u64, Vec<u64>) {
    match fault {
        Fault::KeyRejected => (KEY_REJECTED, Vec::new()),
        Fault::Invalid(why) => (INVALID, encode_text(why)),
        Fault::Denied(why) => (DENIED, encode_text(why)),
        Fault::Broken(why) => (BROKEN, encode_text(why)),
        Fault::Busy(why) => (BUSY, encode_text(why)),
    }
}

pub fn decode_fault(header: Header, body: &[u64]) -> Fault {
    match header.key {
        KEY_REJECTED => Fault::KeyRejected,
        INVALID => Fault::Invalid(decode_text(body)),
        DENIED => Fault::Denied(decode_text(body)),
        BUSY => Fault::Busy(decode_text(body)),
        _ => Fault::Broken(decode_text(body)),
    }
}

pub fn decode_outcome(header: Header, body: &[u64]) -> Result<&[u64], Fault> {
    if header.key as u8 == 0 { Ok(body) } else { Err(decode_fault(header, body)) }
}

/// Text, padded with zeros to whole words.
pub fn encode_text(text: &str) -> Vec<u64> {
    let mut words = vec![0; text.len().div_ceil(8)];
    words.as_mut_bytes()[..text.len()].copy_from_slice(text.as_bytes());
    words
}

/// A peer's text ends up in logs and on terminals, so it is cut short, and all but printable ASCII is escaped.
pub fn decode_text(words: &[u64]) -> String {
    let mut text = String::new();
    let bytes = words[..words.len().min(TEXT_WORDS_MAX)].as_bytes();
    for letter in String::from_utf8_lossy(bytes).trim_end_matches('\0').chars() {
        match letter {
            ' '..='~' => text.push(letter),
            _ => text.extend(letter.escape_default()),
        }
    }
    text
}

/// The address in the body of a frame to a relay.
pub fn decode_address(header: Header, body: &[u64]) -> Result<SocketAddr, Fault> {
    let text = decode_text(body);
    text.parse()
        .map_err(|_| Fault::Invalid(format!("`{text:.80}` is not an address for peer {}", header.peer)))
}

/// The fault for a frame that has no business on the link where it came.
pub fn unexpected(header: Header) -> Fault {
    Fault::Invalid(format!("a frame of kind {} with tag {} is not expected here", header.kind, header.tag))
}
