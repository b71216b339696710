//! When a writer shows that it is alive, on which queue, and what it learns from the responses.
//!
//! A ready line usually goes with the writer's other requests, where the relay can gather it with its neighbours'.
//! But there it waits behind all their data. So while one is overdue, the next ones make a *detour*, on a link that
//! carries nothing else. R4 does not mind, since a batch is called ready only once its flushes have been answered.

use super::policy::LONG_QUEUE;
use crate::Time;
use crate::timing::{DETOUR_AFTER, HEARTBEAT_INTERVAL, IDLE_HEARTBEAT_INTERVAL, PATIENCE};
use crate::wire::heartbeat::Heartbeat;
use crate::wire::layout::control;
use std::collections::VecDeque;
use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    Usual,
    Detour,
}

#[derive(Debug, Default)]
pub struct Pulse {
    /// When the next heartbeat is due.
    pub next: Time,
    /// Until when it keeps its session, even with nothing under way.
    lasts_until: Time,
    /// How many writers there are. It is zero before the first response of any session.
    pub writers: usize,
    /// Among how many the cluster's room is shared. That is more than the writers while cuts take long.
    pub sharers: usize,
    /// How often that has halved the shares.
    pub halvings: u32,
    /// The bits of the writers whose petitions wait for a turn.
    pub kept: u16,
    /// How long the last response took, if that came by the detour.
    pub detour_trip: Option<Duration>,
    /// The latest that it has seen of the sequencer's clock.
    pub reading: Time,
    last: Heartbeat,
    /// By this moment of its own clock, the sequencer's had shown `reading`, or had let it join.
    read_by: Option<Time>,
    /// When the last heartbeat that has come back by the detour was sent.
    overtaking: Time,
    /// For each way, when its unanswered heartbeats were sent.
    unanswered: [VecDeque<Time>; 2],
}

impl Pulse {
    /// The pulse of a new session.
    pub fn after(&self, now: Time) -> Pulse {
        Pulse {
            next: now + HEARTBEAT_INTERVAL,
            writers: self.writers,
            sharers: self.sharers,
            halvings: self.halvings,
            detour_trip: self.detour_trip,
            ..Pulse::default()
        }
    }

    pub fn go_on_until(&mut self, moment: Time) {
        self.lasts_until = moment;
    }

    /// When the next heartbeat is due while nothing is under way, if any is.
    pub fn next_while_idle(&self) -> Option<Time> {
        Some(self.next + (IDLE_HEARTBEAT_INTERVAL - HEARTBEAT_INTERVAL)).filter(|&it| it < self.lasts_until)
    }

    /// When a writer with nothing under way should next be driven, or `None` while it expects a response.
    pub fn idle_until(&self, now: Time) -> Option<Time> {
        let Some(next) = self.next_while_idle() else { return Some(Time::MAX) };
        let is_awaited = |sent: &Time| now < *sent + DETOUR_AFTER;
        (!self.unanswered.iter().flatten().any(is_awaited)).then_some(next)
    }

    /// To be called in each turn. A response is taken before the clock is read, and a pause may lie between the two.
    pub fn date_reading(&mut self, now: Time) {
        self.read_by.get_or_insert(now);
    }

    /// The heartbeat to send now, and its way.
    pub fn beat(&mut self, now: Time, ready_bytes: usize, first_stop: Option<Time>) -> (Heartbeat, Way) {
        let is_held_up =
            self.unanswered[Way::Usual as usize].front().is_some_and(|&sent| now >= sent + DETOUR_AFTER);
        let way = if is_held_up { Way::Detour } else { Way::Usual };
        self.unanswered[way as usize].push_back(now);
        self.next = now + HEARTBEAT_INTERVAL;
        let backdating =
            first_stop.map_or(Duration::ZERO, |stop| self.read_by.unwrap_or(now).saturating_sub(stop));
        let count = self.last.count.wrapping_add(1);
        self.last =
            Heartbeat { reading: self.reading, backdating, ready_bytes, count, ..Heartbeat::default() };
        (self.last, way)
    }

    /// Notes that the oldest heartbeat on `way` has had its response, or has failed.
    pub fn end(&mut self, now: Time, way: Way) {
        let sent = self.unanswered[way as usize].pop_front();
        let trip = sent.map(|sent| now.saturating_sub(sent));
        self.overtaking = sent.filter(|_| way == Way::Detour).unwrap_or(self.overtaking);
        if way == Way::Detour || trip < Some(DETOUR_AFTER) {
            self.detour_trip = trip.filter(|_| way == Way::Detour);
        }
    }

    /// When a heartbeat was sent that is still in a long queue. One that is only far from the sequencer, or waits for
    /// it to wake, is not overtaken.
    pub fn queued_since(&self) -> Option<Time> {
        self.unanswered[Way::Usual as usize]
            .front()
            .copied()
            .filter(|&sent| self.overtaking >= sent + LONG_QUEUE)
    }

    /// Takes the sequencer's clock and its counts of writers and sharers.
    pub fn learn(&mut self, now: Time, clock_ms: u64, writers: u64) {
        if Time::from_millis(clock_ms) > self.reading {
            (self.reading, self.read_by) = (Time::from_millis(clock_ms), None);
        }
        (self.writers, self.sharers, self.halvings, self.kept) = control::writers_in(writers);
        // One of the two has stood still, so the last line may have been too old.
        if !self.last.reading.is_zero() && self.reading > self.last.reading + PATIENCE {
            self.next = now;
        }
    }
}
