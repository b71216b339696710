//! Tells a link that has stalled from a peer that has. There is no I/O here, so the simulator runs it too.
//!
//! One connection can stall while both its ends are well: its packets take a bad path, or TCP is still backing
//! off after a loss. A link that owes a response and is quiet gets a *ping*, which an agent answers without its
//! node's help. If that brings nothing either, a second link, the *standby*, is opened and sent an echo. An agent that
//! answers the standby is not to blame, so the standby takes the link's place. One that answers neither may only be
//! slow or paused, and keeps its link until the [`SILENCE_LIMIT`](crate::SILENCE_LIMIT).

use super::timing::{HASTE, PING_AFTER, STANDBY_AGAIN_AFTER};
use std::time::Duration;

pub use super::timing::{HEAD_START, REPLACE_AFTER, STANDBY_AFTER};

/// What the owner of a link is to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Send a ping on the link.
    Ping,
    /// Open a standby, and try that.
    Standby,
    /// Give the link up as broken.
    Replace,
}

/// The watch over one spell of quiet on a link. Times are from any fixed moment.
#[derive(Clone, Copy, Debug)]
pub struct StallDetector {
    quiet_since: Duration,
    stage: Stage,
    /// By how many times its timers are shortened.
    haste: u32,
}

#[derive(Clone, Copy, Debug)]
enum Stage {
    Listening,
    /// A standby is to be opened then.
    Pinged(Duration),
    Probing,
    /// The standby was answered then.
    Outrun(Duration),
}

impl StallDetector {
    /// For a link that owes a response. It is to be dropped, with any standby, as soon as a byte moves on the link.
    pub fn begin(now: Duration) -> StallDetector {
        StallDetector { quiet_since: now, stage: Stage::Listening, haste: 1 }
    }

    /// The same for a link by which its peer is judged. If the first standby is answered, that has its place before the
    /// peer would be found late.
    pub fn begin_in_haste(now: Duration) -> StallDetector {
        StallDetector { haste: HASTE, ..StallDetector::begin(now) }
    }

    /// Whether that standby is under way, and can still be in time at `looked`.
    pub fn is_racing(&self, looked: Duration) -> bool {
        self.haste > 1 && self.has_standby() && self.quiet_for(looked) < PING_AFTER
    }

    /// For how long the link had been quiet at `looked`.
    pub fn quiet_for(&self, looked: Duration) -> Duration {
        looked.saturating_sub(self.quiet_since)
    }

    /// Whether a standby has been asked for, and has not been lost.
    pub fn has_standby(&self) -> bool {
        matches!(self.stage, Stage::Probing | Stage::Outrun(_))
    }

    /// The standby has been answered.
    pub fn hear_standby(&mut self, now: Duration) {
        if let Stage::Probing = self.stage {
            self.haste = if self.is_racing(now) { self.haste } else { 1 };
            self.stage = Stage::Outrun(now);
        }
    }

    /// The standby has failed.
    pub fn lose_standby(&mut self, now: Duration) {
        (self.stage, self.haste) = (Stage::Pinged(now + STANDBY_AGAIN_AFTER), 1);
    }

    /// What to do about a link that was still quiet at `looked`.
    pub fn step(&mut self, looked: Duration) -> Option<Step> {
        let quiet = self.quiet_for(looked);
        let step;
        (step, self.stage) = match self.stage {
            Stage::Listening if quiet >= PING_AFTER / self.haste => {
                (Step::Ping, Stage::Pinged(self.quiet_since + STANDBY_AFTER / self.haste))
            }
            Stage::Pinged(moment) if looked >= moment => (Step::Standby, Stage::Probing),
            Stage::Outrun(answered)
                if quiet >= REPLACE_AFTER / self.haste && looked >= answered + HEAD_START / self.haste =>
            {
                (Step::Replace, self.stage)
            }
            _ => return None,
        };
        Some(step)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Looks every 100 ms for 5 s, and returns each step with its time.
    fn steps(standby_answered_ms: Option<u64>) -> Vec<(u64, Step)> {
        let (mut stall_detector, mut steps) = (StallDetector::begin(Duration::ZERO), Vec::new());
        for now_ms in (0..5000).step_by(100) {
            if standby_answered_ms.is_some_and(|answered_ms| answered_ms <= now_ms) {
                stall_detector.hear_standby(Duration::from_millis(now_ms));
            }
            steps.extend(stall_detector.step(Duration::from_millis(now_ms)).map(|step| (now_ms, step)));
        }
        steps.truncate(3);
        steps
    }

    #[test]
    fn a_link_is_replaced_only_if_its_standby_is_answered() {
        assert_eq!(steps(None), [(300, Step::Ping), (500, Step::Standby)]);
        assert_eq!(steps(Some(600))[2], (1000, Step::Replace));
    }

    #[test]
    fn haste_replaces_a_link_early_only_if_the_standby_is_prompt() {
        let at = Duration::from_millis;
        for (answered_ms, step) in [(100, Some(Step::Replace)), (400, None)] {
            let mut stall_detector = StallDetector::begin_in_haste(Duration::ZERO);
            assert_eq!(
                [40, 70].map(|ms| stall_detector.step(at(ms))),
                [Some(Step::Ping), Some(Step::Standby)]
            );
            stall_detector.hear_standby(at(answered_ms));
            assert_eq!(stall_detector.step(at(answered_ms + 30)), step);
        }
    }

    #[test]
    fn a_standby_that_fails_is_soon_followed_by_another() {
        let (mut stall_detector, at) = (StallDetector::begin(Duration::ZERO), Duration::from_millis);
        assert_eq!(
            [300, 500].map(|now_ms| stall_detector.step(at(now_ms))),
            [Some(Step::Ping), Some(Step::Standby)]
        );
        stall_detector.lose_standby(at(600));
        assert_eq!([700, 800].map(|now_ms| stall_detector.step(at(now_ms))), [None, Some(Step::Standby)]);
    }

    #[test]
    fn an_agent_that_wakes_has_time_to_answer_the_old_link() {
        assert_eq!(steps(Some(2000))[2], (2200, Step::Replace));
    }
}
