//! The timers by which a bad path is noticed and left, and what they add up to.
//!
//! The sum must stay within [`PATH_CHANGE_MAX`], which the protocol counts in the 5 s of a failover.

use farline_verbs::PATH_CHANGE_MAX;
use std::time::Duration;

/// How often the owner of a link that owes a response should look at it.
pub const WATCH_INTERVAL: Duration = Duration::from_millis(100);
/// A link that owes a response and says nothing for this long is broken.
pub const SILENCE_LIMIT: Duration = Duration::from_secs(3);

/// How long a link is quiet before it is pinged.
pub const PING_AFTER: Duration = Duration::from_millis(300);
/// And before a standby is opened, and other paths are searched for.
pub const STANDBY_AFTER: Duration = Duration::from_millis(500);
/// The pause after a standby that has failed.
pub const STANDBY_AGAIN_AFTER: Duration = Duration::from_millis(200);
/// TCP gets over two losses in a row within this, which costs less than repeating all that a link owes.
pub const REPLACE_AFTER: Duration = Duration::from_secs(1);
/// An agent that wakes finds both links waiting, and may turn to the new one first.
pub const HEAD_START: Duration = Duration::from_millis(200);
/// A member is late after 200 ms. So for a link by which it is judged, those timers are so many times shorter.
pub const HASTE: u32 = 8;
/// But only once in this time. A link that keeps stalling does say something of the member, or of an overload.
pub const HASTE_AGAIN_AFTER: Duration = Duration::from_secs(10);
/// How often its standby is moved on meanwhile.
pub const HASTY_WATCH_INTERVAL: Duration = Duration::from_millis(2);

/// Between two probes over bridges, and before the first, which leaves that long to a standby.
pub const BRIDGED_INTERVAL: Duration = Duration::from_millis(250);
/// Between two probes of the direct path. That must answer within the same time, or it would soon be left again.
pub const DIRECT_INTERVAL: Duration = REPLACE_AFTER;
/// Between two probes by ferry, and before the first. A client may end at any time, so the bridges have their turn first.
pub const FERRIED_INTERVAL: Duration = Duration::from_millis(500);
/// A search that nobody has wanted for so long is given up.
pub const FORGOTTEN_AFTER: Duration = Duration::from_secs(1);

/// With the time before its ping, a link may crawl for as long as it may be quiet.
pub const FIRST_PATIENCE: Duration = REPLACE_AFTER.saturating_sub(PING_AFTER);
/// A path is fast if it carries a whole sprint in this time, which takes some 3 MB a second.
pub const SPRINT_LIMIT: Duration = Duration::from_millis(250);
/// The longest pause between two searches for a faster path.
pub const SPRINT_GAP_MAX: Duration = Duration::from_secs(4);

/// When a timer of this length has been seen to run out, at the latest.
const fn noticed_ms(timer: Duration) -> u128 {
    timer.as_millis() + WATCH_INTERVAL.as_millis()
}

/// The bridges that a search may need. With two faulty machines, of which the peer's link is one, the second works.
const BRIDGES_TRIED: u128 = 2;
const LIMIT_MS: u128 = PATH_CHANGE_MAX.as_millis();

// A connection that has stalled gives way to its standby,
const _: () = assert!(noticed_ms(STANDBY_AFTER) + noticed_ms(HEAD_START) <= noticed_ms(REPLACE_AFTER));
const _: () = assert!(noticed_ms(REPLACE_AFTER) <= LIMIT_MS);
// a path that is down to a bridge, or else to a ferry that is on offer,
const _: () = assert!(
    noticed_ms(STANDBY_AFTER) + BRIDGES_TRIED * noticed_ms(BRIDGED_INTERVAL) + noticed_ms(HEAD_START)
        <= LIMIT_MS
);
const _: () =
    assert!(noticed_ms(STANDBY_AFTER) + noticed_ms(FERRIED_INTERVAL) + noticed_ms(HEAD_START) <= LIMIT_MS);
// and one that crawls, for the first time, to the first bridge if that is fast.
const _: () = assert!(noticed_ms(PING_AFTER) + noticed_ms(FIRST_PATIENCE) <= LIMIT_MS);
const _: () =
    assert!(noticed_ms(PING_AFTER) + 2 * noticed_ms(BRIDGED_INTERVAL) + noticed_ms(SPRINT_LIMIT) <= LIMIT_MS);
// All that happens before the link is given up as silent.
const _: () = assert!(LIMIT_MS < SILENCE_LIMIT.as_millis());
