//! What a group is made with. It is kept in the store, and is the same for all members.

use std::time::Duration;

use farline::{Error, Result};
use serde::{Deserialize, Serialize};

const PARTITIONS_MAX: u32 = 1 << 16;
const MEMBERS_MAX: u32 = 1 << 14;
const WINDOW_BYTES_MAX: usize = 64 << 20;
const SILENCE_MIN: Duration = Duration::from_secs(1);
/// Shorter than the time after which an idle writer is evicted.
const BEAT_MAX: Duration = Duration::from_millis(500);

/// What becomes of a group that has begun, when its members change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Policy {
    /// The survivors go on, and anybody may join them.
    #[default]
    Replace,
    /// The survivors go on, and nobody may join them.
    Shrink,
    /// Nobody may join, and any loss ends the group. It is for work whose state dies with its process.
    End,
}

/// The settings of a group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    /// Into how many shares the work is cut, at most 65,536.
    pub partitions: u32,
    /// How many members must have come before the group begins. Later it goes on with any number. The default is 1.
    pub min_members: u32,
    /// How long they may take to come. The default is 10 minutes.
    pub start_timeout: Duration,
    /// A member is lost once it has not run for this long, while the store served. The default is 10 s.
    pub silence: Duration,
    /// How much a member sends in one step of an exchange. The store holds two windows for each. The default is 256 KiB.
    pub window_bytes: usize,
    /// The default is [`Policy::Replace`].
    pub policy: Policy,
}

impl Plan {
    /// The defaults.
    pub fn new(partitions: u32) -> Plan {
        Plan {
            partitions,
            min_members: 1,
            start_timeout: Duration::from_secs(600),
            silence: Duration::from_secs(10),
            window_bytes: 256 << 10,
            policy: Policy::Replace,
        }
    }

    pub(crate) fn check(&self) -> Result<()> {
        let complaint = if !(1..=PARTITIONS_MAX).contains(&self.partitions) {
            format!("a group has from 1 to {PARTITIONS_MAX} partitions, not {}", self.partitions)
        } else if !(1..=MEMBERS_MAX).contains(&self.min_members) {
            format!("min_members must be from 1 to {MEMBERS_MAX}, not {}", self.min_members)
        } else if !(1..=WINDOW_BYTES_MAX).contains(&self.window_bytes) {
            format!("window_bytes must be from 1 to {WINDOW_BYTES_MAX}, not {}", self.window_bytes)
        } else if self.silence < SILENCE_MIN {
            format!("silence must be at least {SILENCE_MIN:?}, not {:?}", self.silence)
        } else {
            return Ok(());
        };
        Err(Error::Invalid(complaint))
    }

    /// Most are free, so that a newcomer finds one by chance, also while a whole group of dead members holds theirs.
    pub(crate) fn seats(&self) -> u32 {
        4 * self.partitions.max(self.min_members).clamp(256, MEMBERS_MAX)
    }

    pub(crate) fn beat(&self) -> Duration {
        (self.silence / 10).min(BEAT_MAX)
    }
}
