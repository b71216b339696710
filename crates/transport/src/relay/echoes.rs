//! The echoes by which the relay times this machine's link for the agent's [bulk](crate::bulk) requests.

use super::uplink::Uplink;
use crate::bulk::{ECHO_INTERVAL, Meter};
use crate::waker::lock;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

pub struct Echoes {
    meter: Arc<Mutex<Meter>>,
    next: Instant,
    sent: usize,
}

impl Echoes {
    pub fn new(meter: Arc<Mutex<Meter>>) -> Echoes {
        Echoes { meter, next: Instant::now(), sent: 0 }
    }

    /// Takes the trips that have ended on the uplinks to `others`, which take turns with the next. Returns how long the relay
    /// may then wait.
    pub fn turn<'a>(&mut self, others: impl Iterator<Item = &'a mut Uplink>) -> Duration {
        let now = Instant::now();
        if !lock(&self.meter).needs_echoes(now) {
            return Duration::MAX;
        }
        if now >= self.next {
            self.next = now + ECHO_INTERVAL;
            let mut others = Vec::from_iter(others);
            let mut meter = lock(&self.meter);
            others
                .iter_mut()
                .filter_map(|it| it.echoed.take())
                .for_each(|(sent, trip)| meter.note_trip(sent, trip));
            if others.is_empty() {
                // With nobody to ask, no delay is known to be added.
                meter.note_trip(now, Duration::ZERO);
            }
            drop(meter);
            others.retain(|it| it.echo_sent.is_none());
            self.sent += 1;
            self.sent.checked_rem(others.len()).into_iter().for_each(|turn| others[turn].send_echo());
        }
        self.next - now
    }
}
