//! Counts what passes between machines, for each machine and each kind of traffic.
//!
//! A call's kind is the name of its request. A work request's is what its verbs do, and where. Both are read from
//! the frame itself, so a new message needs nothing here. An answer counts as traffic of the kind that it answers.

use crate::stage::Machine;
use farline_protocol::model::ids::WriterId;
use farline_protocol::model::limits::{FIRST_TABLE, WRITERS_MAX};
use farline_protocol::wire::layout::{self, control};
use farline_protocol::wire::message::{self, Request};
use farline_verbs::outbox::{self, Action, Verb};
use foldhash::HashMap;
use std::ops::AddAssign;
use std::time::Duration;

/// A frame's header, once packed.
const HEADER_BYTES: usize = 18;

const ACTIONS: [&str; 3] = ["READ", "WRITE", "CAS"];
const TARGETS: [&str; 8] =
    ["last cut", "ready line", "acknowledgement", "inbox", "history", "outcomes", "records", "other"];

/// What a frame with this body takes on the wire. The transport leaves out each word's leading zero bytes.
pub fn packed_bytes(body: &[u64]) -> usize {
    HEADER_BYTES + packed_words_bytes(body)
}

/// The same for some words of a body.
pub fn packed_words_bytes(words: &[u64]) -> usize {
    words.len() / 2 + words.iter().map(|word| (71 - word.leading_zeros() as usize) / 8).sum::<usize>()
}

/// What a machine has sent and received.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Load {
    /// Requests and answers.
    pub frames: u64,
    /// Frames that are written together are one message, which counts for the kind of the first.
    pub messages: u64,
    /// As they are on the wire.
    pub bytes: u64,
}

impl Load {
    pub(crate) fn of_frame(begins_message: bool, bytes: usize) -> Load {
        Load { frames: 1, messages: begins_message.into(), bytes: bytes as u64 }
    }

    /// The larger of each figure.
    pub(crate) fn most(self, other: Load) -> Load {
        Load {
            frames: self.frames.max(other.frames),
            messages: self.messages.max(other.messages),
            bytes: self.bytes.max(other.bytes),
        }
    }
}

impl AddAssign for Load {
    fn add_assign(&mut self, other: Load) {
        self.frames += other.frames;
        self.messages += other.messages;
        self.bytes += other.bytes;
    }
}

/// A place among the meter's kinds.
#[derive(Clone, Copy, Debug)]
pub struct Kind(usize);

/// Enough of a frame to tell its kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Signature {
    /// A bit for each pair of an action and a target.
    Verbs(u32),
    /// The number of the request, and that of its command.
    Call(u8, u8),
    Named(&'static str),
}

/// All the traffic of one kind.
#[derive(Debug, Default)]
pub struct Reading {
    pub name: String,
    /// By the machine's number.
    pub loads: Vec<Load>,
    /// The longest that an answer has taken.
    pub longest_trip: Duration,
}

#[derive(Debug, Default)]
pub struct Meter {
    kinds: HashMap<(&'static str, Signature), Kind>,
    readings: Vec<Reading>,
}

fn bit_of(verb: Verb) -> u32 {
    let (action, offset) = match verb.action {
        Action::Read { offsets, .. } => (0, offsets.first().copied()),
        Action::Gather(gather) => (0, gather.offsets().next()),
        Action::Write { items, .. } => (1, items.first().copied()),
        Action::CompareAndSwap { offsets, .. } => (2, offsets.first().copied()),
    };
    let offset = offset.unwrap_or_default();
    let target = match verb.region {
        layout::CONTROL if offset < control::ready(WriterId(0)) => 0,
        layout::CONTROL if offset < control::acknowledgement(WriterId(0)) => 1,
        layout::CONTROL if offset <= control::acknowledgement(WriterId(WRITERS_MAX as u16 - 1)) => 2,
        layout::INBOXES => 3,
        layout::HISTORY => 4,
        layout::OUTCOMES => 5,
        region if region.0 >= FIRST_TABLE.0 => 6,
        _ => 7,
    };
    1 << (action * TARGETS.len() + target)
}

fn name_of_verbs(bits: u32) -> String {
    let of_action = |(row, action): (usize, &&str)| {
        let is_touched = |&(column, _): &(usize, &&str)| bits >> (row * TARGETS.len() + column) & 1 == 1;
        let targets: Vec<_> = TARGETS.iter().enumerate().filter(is_touched).map(|(_, &it)| it).collect();
        (!targets.is_empty()).then(|| format!("{action} {}", targets.join(" + ")))
    };
    let parts: Vec<_> = ACTIONS.iter().enumerate().filter_map(of_action).collect();
    if parts.is_empty() { "flush".into() } else { parts.join(", ") }
}

fn variant(value: &impl std::fmt::Debug) -> String {
    format!("{value:?}").chars().take_while(char::is_ascii_alphabetic).collect()
}

impl Meter {
    fn kind(&mut self, sender: &'static str, signature: Signature, name: impl FnOnce() -> String) -> Kind {
        *self.kinds.entry((sender, signature)).or_insert_with(|| {
            let name = format!("{sender}: {}", name());
            let known = self.readings.iter().position(|reading| reading.name == name);
            self.readings.extend(known.is_none().then(|| Reading { name, ..Reading::default() }));
            Kind(known.unwrap_or(self.readings.len() - 1))
        })
    }

    pub fn named(&mut self, sender: &'static str, name: &'static str) -> Kind {
        self.kind(sender, Signature::Named(name), || name.into())
    }

    pub fn kind_of_verbs(&mut self, sender: &'static str, body: &[u64]) -> Kind {
        let bits = outbox::parse(body).flatten().fold(0, |bits, verb| bits | bit_of(verb));
        self.kind(sender, Signature::Verbs(bits), || name_of_verbs(bits))
    }

    /// Only the first call that begins with each two bytes is decoded.
    pub fn kind_of_call(&mut self, sender: &'static str, body: &[u64]) -> Kind {
        let [request, command, ..] = body[0].to_le_bytes();
        self.kind(sender, Signature::Call(request, command), || {
            match message::decode(body).expect("nothing here damages a call") {
                Request::Command(it) | Request::CommandHolding(it, _) | Request::Order(it, ..) => {
                    format!("Command::{}", variant(&it))
                }
                request => variant(&request),
            }
        })
    }

    /// Counts a frame for both of its ends.
    pub fn count(&mut self, Kind(kind): Kind, ends: [Machine; 2], load: Load) {
        let loads = &mut self.readings[kind].loads;
        for end in ends.map(|machine| usize::from(machine.0)) {
            loads.resize(loads.len().max(end + 1), Load::default());
            loads[end] += load;
        }
    }

    pub fn time(&mut self, Kind(kind): Kind, trip: Duration) {
        self.readings[kind].longest_trip = self.readings[kind].longest_trip.max(trip);
    }

    /// The kinds that there have been since the last call.
    pub fn take_readings(&mut self) -> Vec<Reading> {
        let take =
            |it: &mut Reading| std::mem::replace(it, Reading { name: it.name.clone(), ..Reading::default() });
        self.readings.iter_mut().filter(|it| !it.loads.is_empty()).map(take).collect()
    }
}
