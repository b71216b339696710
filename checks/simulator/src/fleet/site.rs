//! Shared virtual machines as they were measured: their budget of messages and bytes, and how late each is when.
//!
//! `lateness.bin` is an extract of 42 s of round trips among 64 such machines. It has a row for each machine, with
//! a byte for every 18 ms: by how many milliseconds that machine was later than the prompt ones. Whatever comes to
//! a machine is that much later, be it a request or an answer. journal/simulated-weather.md has the fit.

use crate::capacity::Costs;
use crate::dice::{Dice, micros, millis};
use crate::faults::script::Span;
use crate::stage::Machine;
use farline_protocol::Time;
use std::time::Duration;

const LATENESS: &[u8] = include_bytes!("lateness.bin");
const ROWS: usize = 64;
const COLUMNS: usize = LATENESS.len() / ROWS;
const COLUMN: Duration = millis(18);

/// Half of the least round trip between two machines, and within one.
pub const FLIGHT: Duration = millis(1);
const LOOPBACK: Duration = micros(32);

/// A machine has 20,000 requests answered in a second, and answers as many. That is 80,000 messages.
const MESSAGE: Duration = Duration::from_nanos(12_500);
/// Or it sends 225 MB and receives as much.
const KILOBYTE: Duration = Duration::from_nanos(2_275);
/// What an applier takes for one record, on one of several lanes.
const RECORD: Duration = Duration::from_nanos(100);

/// Scripts give some of the lower numbers a meaning of their own.
const FIRST_MACHINE: u16 = 256;

/// The machine with this index.
pub fn machine(index: usize) -> Machine {
    Machine(FIRST_MACHINE + index as u16)
}

/// The reverse.
pub fn index_of(machine: Machine) -> usize {
    usize::from(machine.0 - FIRST_MACHINE)
}

/// What work costs, where each simulated record stands for `scale` of them.
pub fn costs(scale: u32, budget_percent: u32) -> Costs {
    let [message, kilobyte] = [MESSAGE, KILOBYTE].map(|cost| Span(cost * 100 / budget_percent));
    Costs { message, kilobyte, record: Span(RECORD * scale) }
}

#[derive(Debug)]
pub struct Site {
    /// For each machine, its row and the column at which it starts.
    traces: Vec<(usize, usize)>,
    /// Whether every machine is prompt for now.
    pub is_calm: bool,
    /// How many records each simulated one stands for.
    pub scale: u32,
    /// A machine that has only so many percent of its budget.
    pub starved: Option<(Machine, u32)>,
    /// A machine that is always so much later than its trace says.
    pub delayed: Option<(Machine, Duration)>,
}

impl Site {
    /// Each 64 machines get the rows in some order, and one moment of the recording to start from.
    pub fn draw(dice: &mut Dice, machines: usize, is_calm: bool) -> Site {
        let mut traces = Vec::new();
        while traces.len() < machines {
            let (mut rows, start) = (Vec::from_iter(0..ROWS), dice.usize(..COLUMNS));
            dice.shuffle(&mut rows);
            traces.extend(rows.into_iter().map(|row| (row, start)));
        }
        Site { traces, is_calm, scale: 1, starved: None, delayed: None }
    }

    /// How long a machine takes over work of this `cost`.
    pub fn time_for(&self, machine: Machine, cost: Duration) -> Duration {
        self.starved.filter(|it| it.0 == machine).map_or(cost, |(_, percent)| cost * 100 / percent)
    }

    /// How long a frame that leaves `now` takes until the other machine has it in hand.
    pub fn crossing(&self, from: Machine, to: Machine, now: Time) -> Duration {
        let delay = self.delayed.filter(|it| it.0 == to).map_or(Duration::ZERO, |(_, delay)| delay);
        if from == to { LOOPBACK } else { FLIGHT + self.lateness(to, now) + delay }
    }

    fn lateness(&self, machine: Machine, now: Time) -> Duration {
        let (row, start) = self.traces[index_of(machine)];
        let column = (start + (now.as_micros() as u64 / COLUMN.as_micros() as u64) as usize) % COLUMNS;
        if self.is_calm { Duration::ZERO } else { millis(LATENESS[row * COLUMNS + column].into()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The figures are those of all 64 real machines, each asking all the others.
    #[test]
    fn rounds_take_about_as_long_as_the_recorded_ones() {
        let site = Site::draw(&mut Dice::new(0), ROWS, false);
        let mut rounds = Vec::new();
        for now in (0..COLUMNS as u32).map(|column| COLUMN * column) {
            for near in (0..ROWS).map(machine) {
                let trip = |far| {
                    let out = site.crossing(near, far, now);
                    (out + site.crossing(far, near, now + out)).as_millis() as i64
                };
                let mut trips: Vec<_> = (0..ROWS).map(machine).map(trip).collect();
                trips.sort();
                rounds.push(trips);
            }
        }
        for (left_out, recorded) in [(0, [28, 99]), (1, [18, 51]), (4, [11, 37]), (16, [6, 31])] {
            let mut waits: Vec<_> = rounds.iter().map(|trips| trips[ROWS - 1 - left_out]).collect();
            waits.sort();
            let waits = [50, 99].map(|percent| waits[waits.len() * percent / 100]);
            assert!(
                waits.iter().zip(recorded).all(|(wait, it)| (wait - it).abs() <= 3),
                "{left_out}: {waits:?}"
            );
        }
    }
}
