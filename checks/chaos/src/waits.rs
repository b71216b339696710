//! The promises about time: nothing waits over 5 s during a failover, or over 2 s for a stopped writer.

use farline_history::SETTLED_WITHIN;
use farline_protocol::Time;
use std::ops::Range;
use std::time::Duration;

const STALL_MAX: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub struct Waits {
    /// Until when more was wrong than stopped workers. It lies in the future while that lasts.
    pub troubled_until: Time,
    /// The longest wait of an operation whose own worker was neither stopped nor cut off.
    pub longest: Duration,
}

impl Waits {
    /// Judges one wait, by a worker that was stopped or cut off until `excused_until`.
    pub fn judge(&mut self, wait: Range<Time>, excused_until: Time) -> Result<(), String> {
        let waited = wait.end.saturating_sub(wait.start.max(excused_until));
        let (limit, cause) = match wait.start > self.troubled_until {
            true => (SETTLED_WITHIN, "although no node had failed"),
            false => (STALL_MAX, "during a failover"),
        };
        if wait.start > excused_until {
            self.longest = self.longest.max(waited);
        }
        if waited > limit {
            return Err(format!("an operation waited {waited:.2?} {cause}, and {limit:?} is promised"));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_is_held_to_the_limit_that_applies() {
        let second = Duration::from_secs;
        let mut waits = Waits { troubled_until: second(20), ..Waits::default() };
        assert!(waits.judge(second(10)..second(15), second(0)).is_ok());
        assert!(waits.judge(second(1)..second(19), second(15)).is_ok());
        assert_eq!(waits.longest, second(5));
        assert!(waits.judge(second(1)..second(19), second(13)).is_err());
        assert!(waits.judge(second(10)..second(16), second(0)).is_err());
        assert!(waits.judge(second(21)..second(23), second(0)).is_ok());
        assert!(waits.judge(second(21)..second(24), second(0)).is_err());
    }
}
