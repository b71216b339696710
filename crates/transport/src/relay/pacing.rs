//! When the relay writes. All its tuning is here, and the time is an argument, so the simulator runs this too.
//!
//! A machine manages only so many messages a second, however small. While the relay stays within its
//! budget, everything leaves at once. Beyond that it writes in *sweeps*: all sockets together, and then
//! none until the sweep is paid for. A trip to many peers then waits for one moment, not for the last
//! of many, and the network's own threads wake once for many messages.
//!
//! The relay finds that budget for itself. A trip's *queueing* is what it takes beyond the least that its uplink has
//! taken. Sweeps are a few times the usual queueing apart. Closer ones would lengthen the queues by more than they save.

use std::num::NonZeroU32;
use std::time::{Duration, Instant};

/// For all local endpoints together. An endpoint's last outstanding response never waits.
pub const RESPONSE_WRITES_PER_SECOND: u32 = 3_000;
/// With this much waiting for a socket, gathering more would save nothing.
pub const AMPLE_BYTES: usize = 256 << 10;
/// How far a relay that has been quiet may run ahead of its budget: two rounds to 64 machines.
const BURST_WRITES: u32 = 128;

/// What all uplinks together may write until something has been measured, and however slow the network is.
/// Fewer writes than this would not cure a machine that is late for other reasons, and its workers would wait long.
const UPLINK_WRITES_PER_SECOND_MIN: f64 = 3_000.0;
const UPLINK_WRITES_PER_SECOND_MAX: f64 = 200_000.0;
/// The gap between two sweeps of small messages, in usual queueings. Half of it makes trips a little quicker, and cuts slower.
const QUEUEINGS_PER_SWEEP: f64 = 10.0;
/// So many bytes cost a network about as much as one request and its response do, be it quick or slow.
const MESSAGE_WORTH_BYTES: f64 = 32_768.0;
/// A pressing request leaves between sweeps only if its uplink has rested for so many of its own usual queueings.
const QUEUEINGS_PER_PRESSING_WRITE: f64 = 3.0;
/// The most by which one sweep raises a usual value. So a hiccup, however long, hardly changes the pace.
const STEP: f64 = 1.0 / 16.0;
/// The least trip grows by one part in so many of each queueing, in case the path has become longer.
const LEAST_TRIP_MEMORY: u32 = 1024;
/// Of 65,536. Steps of this length spread evenly.
const GOLDEN_SECTION: u16 = 40_503;

/// Shares one budget of writes among several sockets.
#[derive(Debug)]
pub struct Pacer {
    /// The time that one write uses up.
    cost: Duration,
    /// The time up to which the budget has been spent. It is never far in the past.
    spent_until: Instant,
}

impl Pacer {
    /// With no writes saved up yet.
    pub fn new(writes_per_second: u32, now: Instant) -> Pacer {
        Pacer { cost: Duration::from_secs(1) / writes_per_second, spent_until: now }
    }

    /// How long it is until the next sweep. Zero means now.
    pub fn delay(&self, now: Instant) -> Duration {
        self.spent_until.saturating_duration_since(now)
    }

    /// Charges a sweep to the budget.
    pub fn record(&mut self, writes: u32, now: Instant) {
        let earliest = now.checked_sub(self.cost * BURST_WRITES).unwrap_or(now);
        self.spent_until = self.spent_until.max(earliest) + self.cost * writes;
    }
}

/// Moves a value a `step` towards a `sample`. It settles where a third of the samples are below it, and so is the same
/// however late the later half of the trips are.
fn usual(value: f64, sample: f64, step: f64) -> f64 {
    if sample > value { value * (1.0 + step) } else { value / (1.0 + 2.0 * step) }
}

/// The budget of all of a relay's uplinks.
#[derive(Debug)]
pub struct Sweeps {
    pacer: Pacer,
    /// The budget that an operator has given, in place of the one that is found.
    pub fixed: Option<NonZeroU32>,
    /// What a write has been found to cost.
    cost_seconds: f64,
    /// How many uplinks there were at the last sweep, and how long the relay took to write it.
    uplinks: usize,
    writing: Duration,
    /// Where the next sweep starts, as a fraction of 65,536.
    start: u16,
}

/// What the pacing knows of one uplink.
#[derive(Debug)]
pub struct Tempo {
    pub(super) written: Instant,
    /// Whether a pressing request is among those not yet written.
    is_pressing: bool,
    /// How many requests those are, and how many have been written and not answered.
    unwritten: usize,
    unanswered: usize,
    /// When the write that is being timed left, and how many earlier requests are still to be answered.
    timed: Option<(Instant, usize)>,
    least_trip: Duration,
    queueing_seconds: f64,
    /// Of requests and responses since the last write, and the running mean of that.
    bytes: usize,
    bytes_per_write: usize,
}

impl Tempo {
    /// For an uplink that has just been opened.
    pub fn new(now: Instant) -> Tempo {
        Tempo {
            written: now,
            is_pressing: false,
            unwritten: 0,
            unanswered: 0,
            timed: None,
            least_trip: Duration::MAX,
            queueing_seconds: 1e-3,
            bytes: 0,
            bytes_per_write: 0,
        }
    }

    /// Notes a request that waits to be written.
    pub fn gather(&mut self, bytes: usize, is_pressing: bool) {
        self.is_pressing |= is_pressing;
        self.unwritten += 1;
        self.bytes += bytes;
    }

    /// Notes that all those have left.
    pub fn write(&mut self, now: Instant) {
        if self.unwritten > 0 {
            self.timed.get_or_insert((now, self.unanswered));
            self.unanswered += std::mem::take(&mut self.unwritten);
            self.bytes_per_write = (3 * self.bytes_per_write + std::mem::take(&mut self.bytes)) / 4;
        }
        (self.written, self.is_pressing) = (now, false);
    }

    /// Notes a response, and returns its queueing if it is the first to a write that was being timed.
    fn take_response(&mut self, bytes: usize, now: Instant) -> Option<Duration> {
        self.bytes += bytes;
        // A link that has just opened, or has room again, writes without being asked.
        match self.unanswered.checked_sub(1) {
            Some(fewer) => self.unanswered = fewer,
            None => self.unwritten = self.unwritten.saturating_sub(1),
        }
        let (left, earlier) = self.timed.take()?;
        if earlier > 0 {
            self.timed = Some((left, earlier - 1));
            return None;
        }
        let trip = now.saturating_duration_since(left);
        let queueing = trip.saturating_sub(self.least_trip);
        self.least_trip = trip - queueing + queueing / LEAST_TRIP_MEMORY;
        self.queueing_seconds = usual(self.queueing_seconds, queueing.as_secs_f64(), STEP).max(1e-5);
        Some(queueing)
    }
}

impl Sweeps {
    /// It starts at the slowest pace.
    pub fn new(now: Instant) -> Sweeps {
        Sweeps {
            pacer: Pacer::new(UPLINK_WRITES_PER_SECOND_MIN as u32, now),
            fixed: None,
            cost_seconds: UPLINK_WRITES_PER_SECOND_MIN.recip(),
            uplinks: 1,
            writing: Duration::ZERO,
            start: 0,
        }
    }

    /// The budget that has been found, even while another is [fixed](Self::fixed).
    pub fn found_writes_per_second(&self) -> u64 {
        self.cost_seconds.recip().round() as u64
    }

    /// How long what has been gathered for an uplink must wait. Zero means not at all.
    pub fn delay(&self, uplink: &Tempo, unsent_bytes: usize, now: Instant) -> Duration {
        if unsent_bytes >= AMPLE_BYTES {
            return Duration::ZERO;
        }
        let sweep = self.pacer.delay(now);
        if !uplink.is_pressing {
            return sweep;
        }
        let rest = Duration::from_secs_f64(QUEUEINGS_PER_PRESSING_WRITE * uplink.queueing_seconds);
        sweep.min((uplink.written + rest).saturating_duration_since(now))
    }

    /// Puts the uplinks in the order in which to write them. Each is near the front now and then. Otherwise its wait
    /// behind the others would pass for a part of its least trip.
    pub fn order<T>(&self, uplinks: &mut [T]) {
        uplinks.rotate_left((uplinks.len() * usize::from(self.start)) >> u16::BITS);
    }

    /// Notes that the relay has made so many `writes` to its `uplinks`. If a sweep was due when it `began`, they are one.
    pub fn record(&mut self, writes: u32, uplinks: usize, began: Instant, ended: Instant) {
        if writes > 0 && self.pacer.delay(began).is_zero() {
            (self.uplinks, self.writing) = (uplinks, ended - began);
            self.start = self.start.wrapping_add(GOLDEN_SECTION);
            let fixed = self.fixed.map(|writes| Duration::from_secs(1) / writes.get());
            self.pacer.cost = fixed.unwrap_or(Duration::from_secs_f64(self.cost_seconds));
            self.pacer.record(writes, began);
        }
    }

    /// Notes a response on an uplink.
    pub fn take_response(&mut self, uplink: &mut Tempo, bytes: usize, now: Instant) {
        let Some(queueing) = uplink.take_response(bytes, now) else { return };
        // Only the messages' share of the queueing can be saved by waiting. If the bytes counted in full, a longer gap
        // would make longer messages, and those a longer gap.
        let share = 1.0 / (1.0 + uplink.bytes_per_write as f64 / MESSAGE_WORTH_BYTES);
        let gap_seconds = QUEUEINGS_PER_SWEEP * queueing.max(self.writing).as_secs_f64() * share.sqrt();
        let uplinks = self.uplinks as f64;
        self.cost_seconds = usual(self.cost_seconds, gap_seconds / uplinks, STEP / uplinks)
            .clamp(UPLINK_WRITES_PER_SECOND_MAX.recip(), UPLINK_WRITES_PER_SECOND_MIN.recip());
    }
}
