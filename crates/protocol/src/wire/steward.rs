//! What passes through a *pipe*, between a worker and the steward in its machine's node (docs/design/stewards.md).
//!
//! ```text
//! message   words of the heading (32) | words of the heading and the tail (32),  heading,  tail
//! place     offset;  table (32) | shard (16) | record bytes (16)
//! row       parcel (32) | row (16) | answer (16)
//! ```
//!
//! A heading is encoded as an RPC is. The tail has the columns, as plain words. All times are by the steward's clock.

use crate::Time;
use crate::model::bounded::Guard;
use crate::model::history::History;
use crate::model::ids::{BatchNumber, CutNumber, Incarnation, RequestId, ShardId, TableId};
use crate::model::stages::StageTimes;
use crate::model::table::Place;
use crate::model::update::Outcome;
use crate::wire::message;
use crate::wire::snapshot::Snapshot;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// No message has more words.
pub const MESSAGE_WORDS_MAX: usize = 1 << 21;
/// The most rows in a parcel.
pub(crate) const ROWS_MAX: usize = 1 << 16;
/// The most words of records that one worker may have asked its steward for.
pub(crate) const READ_WORDS_MAX: usize = 1 << 20;
/// The most updates that one worker may have with its steward. All that it is told of them fits in its pipe.
pub(crate) const UPDATES_MAX: usize = 8192;
/// The most steps of one of them, and of them all.
pub(crate) const STEPS_MAX: usize = 256;
pub(crate) const ALL_STEPS_MAX: usize = 32 * UPDATES_MAX;

/// A node has a steward for each of these, on a thread of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Duty {
    /// Reads of the latest state.
    Reads,
    /// Updates that fetch no value.
    Updates,
}

impl Duty {
    /// Both, in the order of their numbers.
    pub const ALL: [Duty; 2] = [Duty::Reads, Duty::Updates];
}

/// From a worker. A *parcel* is a column of reads or of updates, which it numbers. Its places belong to some `history` of a cluster.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum ToSteward {
    /// The tail has the length of each read, and then their places. A selection names words of a table's records.
    Reads { parcel: u32, history: (u64, History), rows: u32, selection: Option<(TableId, Vec<u16>)> },
    /// The tail has their form as a forwarded update, then their places, and then their operands.
    Updates { parcel: u32, history: (u64, History), rows: u32, terms: Terms },
    /// The tail has a place and two words of lines for each lock that is worth reserving.
    Reserve,
    /// It has updates, and would entrust the next ones if a session were on offer.
    Want,
    /// S3: it had not stopped before this moment with any of the updates that the steward has.
    Vouch(Time),
    /// It no longer waits for some of this parcel's updates.
    Withdraw(u32),
}

/// What the updates of a parcel have in common.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Terms {
    /// S1: the only session that may carry them.
    pub session: Incarnation,
    /// No later than their handover.
    pub handed_over: Time,
    pub guard: Option<Place>,
}

/// From a steward. With its answers it names the latest cut that they may show (P15).
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum ToWorker {
    /// For each of some reads, the tail has its row and then its records.
    Records {
        parcel: u32,
        snapshot: Snapshot,
        seen: CutNumber,
    },
    /// It will not answer the rest of these reads.
    Declined(u32),
    Status(Status),
    /// S2: the rows in the tail happen if this batch is in a cut. One that has a guard in place of its answer needs the ruling too.
    InBatch(BatchNumber),
    /// S2: each row in the tail is followed by the id under which it goes to the combiner.
    Forwarded,
    /// The rows in the tail are over, and have their answers.
    Over(CutNumber),
    /// What its engine has counted since it last told any worker.
    Figures([u64; 6], StageTimes),
}

/// How the steward of updates stands.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Status {
    /// The session to which updates may be entrusted.
    pub offer: Option<Incarnation>,
    pub clock: Time,
    /// The latest that it has seen of the sequencer's clock, which changes for as long as its heartbeats are answered.
    pub reading: Time,
    /// When it last found that the whole machine had stood still.
    pub hidden_pause_found_at: Option<Time>,
}

/// What decides whether an update happens.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    /// It does if this batch is in a cut, unless the ruling on that refuses its guard.
    InBatch(BatchNumber, Guard),
    /// The combiner does, under this id.
    Forwarded(RequestId),
}

/// One update of a parcel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Row {
    pub parcel: u32,
    pub index: u16,
}

impl Row {
    /// With no outcome, the update is *handed back*: it has not happened, and the steward will never send it.
    #[inline]
    pub fn to_word(self, outcome: Option<Outcome>) -> u64 {
        let answer = outcome.map_or(0, |outcome| match outcome {
            Outcome::Committed => 1,
            Outcome::Refused { condition } => condition as u64 + 2,
        });
        u64::from(self.parcel) << 32 | u64::from(self.index) << 16 | answer
    }

    #[inline]
    pub fn to_guarded_word(self, guard: Guard) -> u64 {
        self.to_word(None) | u64::from(guard.0)
    }

    #[inline]
    pub fn guard_in(word: u64) -> Guard {
        Guard(word as u16)
    }

    #[inline]
    pub fn from_word(word: u64) -> (Row, Option<Outcome>) {
        let outcome = match usize::from(word as u16) {
            0 => None,
            1 => Some(Outcome::Committed),
            answer => Some(Outcome::Refused { condition: answer - 2 }),
        };
        (Row { parcel: (word >> 32) as u32, index: (word >> 16) as u16 }, outcome)
    }
}

#[inline]
pub(crate) fn place_to_words(place: Place) -> [u64; 2] {
    let rest = u64::from(place.shard.0) << 16 | u64::from(place.record_bytes);
    [place.offset, u64::from(place.table.0) << 32 | rest]
}

/// It has not been checked.
#[inline]
pub(crate) fn place_from_words([offset, rest]: [u64; 2]) -> Place {
    let (table, shard) = (TableId((rest >> 32) as u32), ShardId((rest >> 16) as u16));
    Place { offset, table, shard, record_bytes: rest as u16 }
}

/// Messages that have yet to be written to a pipe.
#[derive(Debug, Default)]
pub struct Mail {
    words: Vec<u64>,
    /// Where the last begins.
    last: usize,
}

impl Mail {
    /// Begins a message.
    pub fn push(&mut self, heading: &impl Serialize) -> &mut Mail {
        let heading = message::encode(heading);
        self.last = self.words.len();
        self.words.push((heading.len() as u64) << 32);
        self.append(&heading)
    }

    /// Adds to the tail of the last.
    #[inline]
    pub(crate) fn append(&mut self, words: &[u64]) -> &mut Mail {
        self.words.extend_from_slice(words);
        self.words[self.last] += words.len() as u64;
        self
    }

    /// The same.
    #[inline]
    pub(crate) fn extend(&mut self, words: impl IntoIterator<Item = u64>) -> &mut Mail {
        let before = self.words.len();
        self.words.extend(words);
        self.words[self.last] += (self.words.len() - before) as u64;
        self
    }

    /// The same.
    #[inline]
    pub(crate) fn append_places(&mut self, places: &[Place]) -> &mut Mail {
        self.extend(places.iter().flat_map(|&place| place_to_words(place)))
    }

    /// Whether it has no message.
    pub fn is_empty(&self) -> bool {
        self.words.is_empty()
    }

    /// How long its messages are together.
    pub fn words(&self) -> usize {
        self.words.len()
    }

    /// Moves its messages to the end of `stream`.
    pub fn move_to(&mut self, stream: &mut Vec<u64>) {
        if stream.is_empty() {
            std::mem::swap(stream, &mut self.words)
        } else {
            stream.append(&mut self.words)
        }
    }
}

/// How many words the message has that begins with this one.
pub fn message_words(first: u64) -> usize {
    1 + first as u32 as usize
}

/// The heading and the tail of one whole message, unless it is garbage.
pub fn open<T: DeserializeOwned>(message: &[u64]) -> Option<(T, &[u64])> {
    let (&first, rest) = message.split_first()?;
    let (heading, tail) = rest.split_at_checked((first >> 32) as usize)?;
    Some((message::decode(heading).ok()?, tail))
}
