//! What work costs. Each machine does one thing at a time, in the order in which it was asked, so its
//! queue grows when it is asked for more than it can do.

use super::dice::{Dice, micros, millis};
use super::faults::script::Span;
use super::stage::{Machine, Stage};
use farline_protocol::Time;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// A queue of this length counts as a sign of overload.
const LONG_QUEUE: Duration = millis(100);

/// How much of a machine's time each thing takes. By default, none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Costs {
    /// To send or to receive. Frames that are written together are one message.
    pub message: Span,
    pub kilobyte: Span,
    /// To apply a cut to one record.
    pub record: Span,
}

impl Costs {
    /// About what real machines take.
    pub fn ordinary(dice: &mut Dice) -> Costs {
        Costs::draw(dice, [micros(2), micros(1), Duration::from_nanos(200)], 8)
    }

    /// So high that a few workers can ask for too much, in few enough operations to simulate.
    pub fn high(dice: &mut Dice) -> Costs {
        Costs::draw(dice, [micros(100), micros(400), micros(400)], 4)
    }

    fn draw(dice: &mut Dice, least: [Duration; 3], spread: u32) -> Costs {
        let [message, kilobyte, record] = least.map(|least| Span::rounded(dice.time(least, spread * least)));
        Costs { message, kilobyte, record }
    }

    pub fn of_traffic(&self, messages: u32, bytes: usize) -> Duration {
        self.message.0 * messages + self.kilobyte.0 * bytes as u32 / 1024
    }
}

impl Stage {
    /// Puts work in a machine's queue, and returns when it will be done.
    pub fn work(&mut self, machine: Machine, cost: Duration) -> Time {
        let cost = self.site.as_ref().map_or(cost, |site| site.time_for(machine, cost));
        let done = &mut self.busy_until[usize::from(machine.0)];
        *done = self.now.max(*done) + cost;
        if *done > self.now + LONG_QUEUE {
            self.diary.count("capacity: work waits for over 100 ms");
        }
        *done
    }
}
