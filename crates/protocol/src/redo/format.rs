//! The bytes of the redo log, in format 1. `docs/design/redo-log.md` lays them out, and they never change.

use crate::model::ids::{CutNumber, ShardId};
use crate::model::reach::Origin;
use crate::wire::log::{push_number, take_number};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

/// In every format, a file's first line is this and the format's number.
pub const TITLE: &str = "farline redo ";
pub const FORMAT: u32 = 1;
const EXTENSION: &str = ".redo";
/// The length of a frame's body, and its checksum.
pub const FRAME_HEADING_BYTES: usize = 12;

pub fn file_name(number: u64) -> String {
    format!("{number:010}{EXTENSION}")
}

/// The reverse, for a name that is one of the log's.
pub fn file_number(name: &str) -> Option<u64> {
    let number = name.strip_suffix(EXTENSION)?.parse().ok()?;
    (file_name(number) == name && number < u64::MAX / 2).then_some(number)
}

/// Where a frame stands in the log. Each file begins with that of its first frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heading {
    pub origin: Origin,
    /// Drawn for each *run*: frames between which nothing has been left out.
    pub run: u64,
    /// How many frames of the run have come before.
    pub serial: u64,
}

impl Heading {
    /// A frame's checksum begins with this, so the frame is valid in no other place.
    pub fn seed(self) -> u64 {
        self.run.wrapping_add(self.serial)
    }

    /// That of the frame after this one.
    pub fn next(self) -> Heading {
        Heading { serial: self.serial.wrapping_add(1), ..self }
    }

    /// What a file begins with.
    pub fn encode(self) -> Vec<u8> {
        let mut frame = postcard::to_extend(&self, vec![0; FRAME_HEADING_BYTES]).expect("it is plain data");
        seal(&mut frame, 0);
        [format!("{TITLE}{FORMAT}\n").as_bytes(), &frame].concat()
    }
}

/// Fills in the heading for which a frame has left room.
pub fn seal(frame: &mut [u8], seed: u64) {
    let (heading, body) = frame.split_at_mut(FRAME_HEADING_BYTES);
    heading.copy_from_slice(&frame_heading(body, seed));
}

pub fn frame_heading(body: &[u8], seed: u64) -> [u8; FRAME_HEADING_BYTES] {
    let length = u32::try_from(body.len()).expect("a frame is no larger than the queue");
    let mut heading = [0; FRAME_HEADING_BYTES];
    heading[..4].copy_from_slice(&length.to_le_bytes());
    heading[4..].copy_from_slice(&XxHash3_64::oneshot_with_seed(seed, body).to_le_bytes());
    heading
}

/// What a note says of its shard and its cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind<'a> {
    /// Some of the cut's changes.
    Chunk(&'a [u8]),
    /// Every chunk since this earlier cut has come.
    Span(CutNumber),
    /// A base begins after the cut.
    Begin,
    /// A part of that base, as it was after the cut.
    Piece(&'a [u8]),
    /// The base is whole.
    End,
    /// The shard's chains go no further.
    Break,
}

/// A frame's body is a row of these.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Note<'a> {
    pub shard: ShardId,
    pub cut: CutNumber,
    pub kind: Kind<'a>,
}

impl Note<'_> {
    /// The same if it is a *mark*, which says something of a chain and has no bytes.
    pub fn as_mark(self) -> Option<Note<'static>> {
        let kind = match self.kind {
            Kind::Chunk(_) | Kind::Piece(_) => return None,
            Kind::Span(after) => Kind::Span(after),
            Kind::Begin => Kind::Begin,
            Kind::End => Kind::End,
            Kind::Break => Kind::Break,
        };
        Some(Note { shard: self.shard, cut: self.cut, kind })
    }
}

const KINDS: u64 = 8;

/// A frame that is being filled.
#[derive(Debug)]
pub struct Frame {
    /// With room for the heading.
    pub bytes: Vec<u8>,
    /// The marks among those, so that the writer need not look for them.
    pub marks: Vec<Note<'static>>,
    cut: CutNumber,
}

impl Frame {
    pub fn with_room(bytes: usize) -> Frame {
        let mut bytes = Vec::with_capacity(bytes);
        bytes.extend([0; FRAME_HEADING_BYTES]);
        Frame { bytes, marks: Vec::new(), cut: CutNumber(0) }
    }

    pub fn push(&mut self, note @ Note { shard, cut, kind }: Note) {
        self.marks.extend(note.as_mark());
        let (code, number, content) = match kind {
            Kind::Chunk(bytes) => (0, Some(bytes.len() as u64), bytes),
            Kind::Span(after) => (1, Some(cut.0 - after.0), &[][..]),
            Kind::Begin => (2, None, &[][..]),
            Kind::Piece(bytes) => (3, Some(bytes.len() as u64), bytes),
            Kind::End => (4, None, &[][..]),
            Kind::Break => (5, None, &[][..]),
        };
        let distance = cut.0.wrapping_sub(std::mem::replace(&mut self.cut, cut).0) as i64;
        push_number(&mut self.bytes, u64::from(shard.0) * KINDS + code);
        push_number(&mut self.bytes, (distance << 1 ^ distance >> 63) as u64);
        number.into_iter().for_each(|number| push_number(&mut self.bytes, number));
        self.bytes.extend_from_slice(content);
    }
}

/// The notes in a frame's body, unless one is malformed.
pub fn notes(mut body: &[u8]) -> Option<Vec<Note<'_>>> {
    fn take_bytes<'a>(body: &mut &'a [u8]) -> Option<&'a [u8]> {
        let length = usize::try_from(take_number(body)?).ok()?;
        body.split_off(..length)
    }
    let (mut notes, mut cut) = (Vec::new(), 0u64);
    while !body.is_empty() {
        let (tag, distance) = (take_number(&mut body)?, take_number(&mut body)?);
        cut = cut.wrapping_add(distance >> 1 ^ (distance & 1).wrapping_neg());
        let kind = match tag % KINDS {
            0 => Kind::Chunk(take_bytes(&mut body)?),
            1 => Kind::Span(CutNumber(cut.checked_sub(take_number(&mut body)?)?)),
            2 => Kind::Begin,
            3 => Kind::Piece(take_bytes(&mut body)?),
            4 => Kind::End,
            5 => Kind::Break,
            _ => return None,
        };
        notes.push(Note { shard: ShardId((tag / KINDS).try_into().ok()?), cut: CutNumber(cut), kind });
    }
    Some(notes)
}
