//! When a link that [crawls](super::crawl_detector) may be left, and how often a faster path is tried for.
//!
//! The link may be slow for a reason that every path shares, such as an overload. A search then adds to the load,
//! and a change of path loses what was under path. So both become rarer each time.

use super::timing::{BRIDGED_INTERVAL, FIRST_PATIENCE, SPRINT_GAP_MAX};
use foldhash::HashMap;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

/// A patience that has not run out in so many times its length starts afresh.
const PATIENCES_REMEMBERED: u32 = 16;

#[derive(Debug, Default)]
pub struct SlowPaths {
    /// When a link to each of these was last left for crawling, and how long the next may crawl.
    left: HashMap<SocketAddr, (Instant, Duration)>,
    /// When the last probe set out for a faster path to anywhere, and how long the next must wait.
    last_sprint: Option<(Instant, Duration)>,
}

impl SlowPaths {
    /// How long a link to `address` may crawl. It doubles, so that in the end any frame has time to get through.
    pub fn patience(&self, address: SocketAddr, now: Instant) -> Duration {
        let lately =
            self.left.get(&address).filter(|&&(at, patience)| now < at + patience * PATIENCES_REMEMBERED);
        lately.map_or(FIRST_PATIENCE, |&(_, patience)| patience)
    }

    pub fn leave(&mut self, address: SocketAddr, now: Instant) {
        self.left.insert(address, (now, 2 * self.patience(address, now)));
        self.last_sprint = None;
    }

    pub fn has_left(&self, address: SocketAddr) -> bool {
        self.left.contains_key(&address)
    }

    pub fn retain(&mut self, is_known: impl Fn(&SocketAddr) -> bool) {
        self.left.retain(|address, _| is_known(address));
    }

    /// Says whether a probe may set out for a faster path now, and if so counts it.
    pub fn takes_sprint(&mut self, now: Instant) -> bool {
        let gap = match self.last_sprint {
            Some((at, gap)) if now < at + gap => return false,
            Some((at, gap)) if now < at + 2 * SPRINT_GAP_MAX => (2 * gap).min(SPRINT_GAP_MAX),
            _ => BRIDGED_INTERVAL,
        };
        self.last_sprint = Some((now, gap));
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn searches_that_find_nothing_and_changes_that_do_not_help_become_rare() {
        let (mut paths, start, address) = (SlowPaths::default(), Instant::now(), ([127, 0, 0, 1], 1).into());
        let at = |milliseconds| start + Duration::from_millis(milliseconds);
        let sprints: Vec<_> = (0..12_000).filter(|&now_ms| paths.takes_sprint(at(now_ms))).collect();
        assert_eq!(sprints, [0, 250, 750, 1750, 3750, 7750, 11_750]);

        let patiences = [0, 2000, 6000, 600_000].map(|now_ms| {
            let patience = paths.patience(address, at(now_ms));
            paths.leave(address, at(now_ms));
            patience.as_millis()
        });
        assert_eq!(patiences, [700, 1400, 2800, 700]);
    }
}
