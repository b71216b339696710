//! Work that is handed over once and sent as many updates, such as a load. A long pause ends all of it: the
//! session ends the updates that it has, and the count kept here stops the others from being sent.

use crate::Client;
use farline_protocol::Time;
use farline_protocol::timing::{PAUSE_MAX, PAUSE_MIN, READY_AGE_MAX};
use std::time::Duration;

/// A transaction takes a turn for each of its reads, so pauses add up in it that are too short to delay a commit.
const ABSENCE_MIN: Duration = Duration::from_millis(100);
/// A commit has its line taken within four turns, and the waits for those may each be too short for a pause. Absences that
/// leave no time for that count as a pause themselves.
const ABSENCES_MAX: Duration = READY_AGE_MAX.saturating_sub(PAUSE_MIN.saturating_mul(4));

/// The moment at which some work was taken on. See [`Client::hand_over`].
#[derive(Clone, Copy, Debug)]
pub struct Handover {
    long_pauses: u64,
    /// For work that comes to one update: when it began. Short pauses add up from then. For work of many updates, which
    /// may take hours, they add up only for each.
    pub(crate) began: Option<Time>,
    away: Duration,
}

/// When a client last ran, and how often it has been away for too long.
#[derive(Debug, Default)]
pub(crate) struct Attendance {
    pub last_seen: Time,
    /// The sum of its absences of over [`ABSENCE_MIN`].
    away: Duration,
    long_pauses: u64,
}

impl Attendance {
    /// Notes that the client runs, and returns this moment.
    #[inline]
    pub fn note(&mut self, now: Time) -> Handover {
        let gap = now.saturating_sub(self.last_seen);
        self.long_pauses += u64::from(gap > PAUSE_MAX);
        if gap > ABSENCE_MIN {
            self.away += gap;
        }
        self.last_seen = self.last_seen.max(now);
        Handover { long_pauses: self.long_pauses, began: None, away: self.away }
    }

    #[inline]
    pub fn has_paused_since(&self, handover: Handover) -> bool {
        self.long_pauses > handover.long_pauses
    }

    /// When some work of one update began, if the absences since then come to a pause.
    #[inline]
    pub fn paused_work(&self, handover: Handover) -> Option<Time> {
        handover.began.filter(|_| self.away - handover.away > ABSENCES_MAX)
    }
}

impl Client {
    /// For code that takes on many updates at once, and submits them by and by, with
    /// [`submit_part`](Self::submit_part). They all count as handed over now.
    pub fn hand_over(&mut self) -> Handover {
        self.connection.attend(self.connection.now())
    }

    /// For an update that is yet to be worked out, and counts as handed over now.
    pub(crate) fn hand_over_one(&mut self) -> Handover {
        Handover { began: Some(self.connection.now()), ..self.hand_over() }
    }
}
