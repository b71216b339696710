//! How much of its freedom an agent uses, and the dice that decide each case.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;
use std::time::{Duration, Instant};

/// How hard an agent works to expose code that assumes more order than the fabric promises.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Disorder {
    /// Shuffles the lines of every operation, and opens gaps and holds WRITEs back for a sample.
    #[default]
    Mild,
    /// Does so often and for long. For tests.
    Harsh,
}

impl FromStr for Disorder {
    type Err = String;

    fn from_str(text: &str) -> Result<Disorder, String> {
        match text {
            "mild" => Ok(Disorder::Mild),
            "harsh" => Ok(Disorder::Harsh),
            _ => Err(format!("the disorder is `mild` or `harsh`, not `{text}`")),
        }
    }
}

impl fmt::Display for Disorder {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Disorder::Mild => "mild",
            Disorder::Harsh => "harsh",
        })
    }
}

#[derive(Debug)]
struct Odds {
    /// One READ in so many leaves some of its lines to be fetched late.
    late_read_one_in: u32,
    /// One request in so many has a pause in it, if it has a gap or a WRITE of several lines.
    pause_one_in: u32,
    pause_microseconds: Range<u64>,
    /// One request in so many has a gap in every READ, and is parked while other queues are served.
    park_one_in: u32,
    park_microseconds: Range<u64>,
    /// One request in so many has its WRITEs held back.
    hold_one_in: u32,
    hold_microseconds: Range<u64>,
}

const MILD: Odds = Odds {
    late_read_one_in: 64,
    pause_one_in: 128,
    pause_microseconds: 10..50,
    park_one_in: 128,
    park_microseconds: 50..400,
    hold_one_in: 64,
    hold_microseconds: 200..1_000,
};

const HARSH: Odds = Odds {
    late_read_one_in: 3,
    pause_one_in: 8,
    pause_microseconds: 10..3_000,
    park_one_in: 16,
    park_microseconds: 50..3_000,
    hold_one_in: 2,
    hold_microseconds: 500..30_000,
};

/// A sleep overshoots by about this much, so shorter pauses spin.
const SLEEP_FROM: Duration = Duration::from_micros(60);

/// One serving thread's source of disorder.
#[derive(Debug)]
pub(crate) struct Dice {
    odds: &'static Odds,
    random: fastrand::Rng,
    reads_until_late: u32,
}

impl Dice {
    pub fn new(disorder: Disorder) -> Dice {
        let odds = match disorder {
            Disorder::Mild => &MILD,
            Disorder::Harsh => &HARSH,
        };
        Dice { odds, random: fastrand::Rng::new(), reads_until_late: odds.late_read_one_in }
    }

    #[inline]
    pub fn coin(&mut self) -> bool {
        self.random.bool()
    }

    /// Counts down, so that the common case costs no random number.
    #[inline]
    pub fn read_is_late(&mut self) -> bool {
        self.reads_until_late -= 1;
        let late = self.reads_until_late == 0;
        if late {
            self.reads_until_late = self.random.u32(1..2 * self.odds.late_read_one_in);
        }
        late
    }

    pub fn pause(&mut self) -> Option<Duration> {
        self.sample(self.odds.pause_one_in, &self.odds.pause_microseconds)
    }

    pub fn park(&mut self) -> Option<Duration> {
        self.sample(self.odds.park_one_in, &self.odds.park_microseconds)
    }

    pub fn hold(&mut self) -> Option<Duration> {
        self.sample(self.odds.hold_one_in, &self.odds.hold_microseconds)
    }

    /// Short times are far likelier than long ones, so that the long ones can be long.
    fn sample(&mut self, one_in: u32, microseconds: &Range<u64>) -> Option<Duration> {
        (self.random.u32(..one_in) == 0).then(|| {
            let ratio = microseconds.end as f64 / microseconds.start as f64;
            Duration::from_micros(microseconds.start).mul_f64(ratio.powf(self.random.f64()))
        })
    }

    /// The numbers below `count`, from a random one on, in a random direction. That is every order
    /// of up to three lines, and still lets the processor stream a long operation.
    #[inline]
    pub fn order(&mut self, count: usize) -> impl Iterator<Item = usize> + Clone + use<> {
        let bits = self.random.u64(..);
        let mut next = (((bits >> 32) * count as u64) >> 32) as usize;
        let step = if bits & 1 == 0 { 1 } else { count.saturating_sub(1) };
        (0..count).map(move |_| {
            next += step;
            next -= if next >= count { count } else { 0 };
            next
        })
    }
}

/// Lets `duration` pass.
pub(crate) fn linger(duration: Duration) {
    if duration >= SLEEP_FROM {
        return std::thread::sleep(duration);
    }
    let started = Instant::now();
    while started.elapsed() < duration {
        std::hint::spin_loop();
    }
}
