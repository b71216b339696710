//! What a worker does besides visits: it loads records as `Client::load` does, or waits at a barrier whose parts
//! keep looking at each other's seats.

use crate::dice::millis;
use farline_protocol::Time;
use farline_protocol::client::{ClientEngine, Done, Token};
use farline_protocol::model::schema::{Schema, Type};
use farline_protocol::model::table::{Shape, TableSpec};
use farline_protocol::model::update::{Action, Change, Span, Step};
use std::ops::Range;
use std::time::Duration;

/// The tags of an errand's operations. Those of visits are lower.
pub const FIRST_TAG: u64 = 1 << 32;
const UPDATE: u64 = FIRST_TAG;
const LOOK: u64 = FIRST_TAG + 1;
const BEAT: u64 = FIRST_TAG + 2;

/// One update of a load has 128 KiB of records.
pub const LOAD_STEP_RECORDS: u64 = 1365;
const RECORD_WORDS: usize = 12;

const BEAT_PERIOD: Duration = millis(250);
const LOOK_PERIOD: Duration = millis(20);
/// The words of a seat.
const BEATS: usize = 0;
const STEP: usize = 1;
/// The records from one seat to the next.
const SEAT_STRIDE: u64 = 257;

pub fn load_spec(record_count: u64) -> TableSpec {
    let schema = Schema::new().plain("record", Type::Bytes(8 * RECORD_WORDS as u16));
    TableSpec { name: "loaded".into(), schema, record_count, nonce: 0 }
}

pub fn seats_spec(parts: usize) -> TableSpec {
    let schema =
        Schema::new().counter("beats", Type::U64).plain("step", Type::U64).plain("chunk", Type::Bytes(2048));
    TableSpec { name: "seats".into(), schema, record_count: parts as u64 * SEAT_STRIDE, nonce: 0 }
}

/// Each part posts its step when it arrives. Part 0 looks at all the seats until they have, and then posts its own,
/// at which all the others keep looking. Every part beats meanwhile.
#[derive(Debug)]
pub struct Barrier {
    part: u64,
    step: u64,
    /// The parts whose posts it has yet to see.
    awaited: Vec<u64>,
    has_posted: bool,
    /// `Time::MAX` while one is under way.
    next_look: Time,
    next_beat: Time,
}

#[derive(Debug)]
enum Purpose {
    /// The records that are left.
    Load(Range<u64>),
    Barrier(Barrier),
}

#[derive(Debug)]
pub struct Errand {
    shape: Shape,
    purpose: Purpose,
    /// Its updates other than beats, each by its token's serial. One that fails is sent again.
    updates: Vec<(u64, Vec<Step>)>,
}

fn step(shape: Shape, id: u64, word: usize, action: Action, operand: u64) -> Step {
    Step { place: shape.place(id), operand, span: Span::new(8 * word, 8), action }
}

impl Errand {
    /// All of its steps are under way at once.
    pub fn load(shape: Shape, records: Range<u64>) -> Errand {
        Errand { shape, purpose: Purpose::Load(records), updates: Vec::new() }
    }

    /// The part `arrives` at that moment of its own clock, at the barrier that has this `step`.
    pub fn barrier(shape: Shape, part: u64, step: u64, arrives: Time) -> Errand {
        let awaited = Vec::from_iter(if part == 0 { 1..shape.record_count / SEAT_STRIDE } else { 0..1 });
        let barrier =
            Barrier { part, step, awaited, has_posted: false, next_look: arrives, next_beat: Time::ZERO };
        Errand { shape, purpose: Purpose::Barrier(barrier), updates: Vec::new() }
    }

    pub fn is_over(&self) -> bool {
        self.updates.is_empty()
            && match &self.purpose {
                Purpose::Load(left) => left.is_empty(),
                Purpose::Barrier(barrier) => barrier.has_posted && barrier.awaited.is_empty(),
            }
    }

    /// Hands over what is due, with tokens from `serial` on, and returns when more will be.
    pub fn drive(&mut self, time: Range<Time>, engine: &mut ClientEngine, serial: &mut u64) -> Time {
        let (shape, now, mut wake) = (self.shape, time.start, Time::MAX);
        let mut token = |tag| {
            *serial += 1;
            Token { serial: *serial, tag }
        };
        match &mut self.purpose {
            Purpose::Load(left) => {
                while !left.is_empty() {
                    // Half of a record's words are as good as random, and the others small.
                    let word = |id: u64, word| {
                        let operand = if word % 2 == 0 { !id } else { 1 };
                        step(shape, id, word, Action::Plain(Change::Set), operand)
                    };
                    let ids = left.by_ref().take(LOAD_STEP_RECORDS as usize);
                    self.updates.push((
                        0,
                        ids.flat_map(|id| (0..RECORD_WORDS).map(move |it| word(id, it))).collect(),
                    ));
                }
            }
            Purpose::Barrier(barrier) => {
                let seat = barrier.part * SEAT_STRIDE;
                if now >= barrier.next_beat {
                    barrier.next_beat = Time::MAX;
                    engine.update(
                        token(BEAT),
                        time.clone(),
                        &[step(shape, seat, BEATS, Action::Counter(Change::AddInteger), 1)],
                    );
                }
                if now >= barrier.next_look && self.updates.is_empty() {
                    if !barrier.has_posted && (barrier.part > 0 || barrier.awaited.is_empty()) {
                        barrier.has_posted = true;
                        self.updates.push((
                            0,
                            vec![step(shape, seat, STEP, Action::Plain(Change::Set), barrier.step)],
                        ));
                    } else if !barrier.awaited.is_empty() {
                        barrier.next_look = Time::MAX;
                        let seats: Vec<_> =
                            barrier.awaited.iter().map(|part| shape.place(part * SEAT_STRIDE)).collect();
                        engine.read(token(LOOK), time.end, &seats, None);
                    }
                }
                wake = barrier.next_beat.min(if barrier.next_look > now {
                    barrier.next_look
                } else {
                    Time::MAX
                });
            }
        }
        for (serial, steps) in self.updates.iter_mut().filter(|(serial, _)| *serial == 0) {
            let token = token(UPDATE);
            *serial = token.serial;
            engine.update(token, time.clone(), steps);
        }
        wake
    }

    pub fn finish(&mut self, now: Time, token: Token, done: &Done) {
        if let Some(index) = self.updates.iter().position(|&(serial, _)| serial == token.serial) {
            match done {
                Done::Update(_, Ok(_)) => drop(self.updates.remove(index)),
                _ => self.updates[index].0 = 0,
            }
        }
        let Purpose::Barrier(barrier) = &mut self.purpose else { return };
        match done {
            Done::Read(_, result) => {
                barrier.next_look = now + LOOK_PERIOD;
                if let Ok(seats) = result {
                    let mut steps = (0..seats.len()).map(|index| seats.words(index)[STEP]);
                    barrier.awaited.retain(|_| steps.next() < Some(barrier.step));
                }
            }
            Done::Update(..) if token.tag == BEAT => barrier.next_beat = now + BEAT_PERIOD,
            _ => {}
        }
    }
}
