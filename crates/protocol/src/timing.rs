//! Every timeout of the protocol, and how they add up to the 2 s and the 5 s that are promised.
//!
//! Timeouts only decide when to act, never what is true. What merely tunes speed is in a `policy.rs`
//! beside the code that it tunes.
//!
//! # The 2 s of a paused writer
//!
//! Two checks share the work. The writer looks at its clock before it sends anything, and gives up the updates
//! that it has left alone for longer than [`PAUSE_MAX`]. But a pause can begin just after that look. What the writer
//! then sends on waking bears the key of a writer id that it had before the pause, and the sequencer takes that writer id away
//! after [`PATIENCE`]. To get another, the writer must read an answer, and it looks at its clock again after that.
//!
//! So the slowest update that still happens is carried on after the longest pause, then waits for one eviction,
//! such as that of a lock's holder, and then commits.

#![allow(missing_docs, reason = "constants that belong together share a comment")]

use std::time::Duration;

/// Promise 4: a stopped writer's update appears within this time, or never.
pub const PROMISED_SETTLING: Duration = Duration::from_secs(2);

/// A writer that is silent for so long, or keeps the combiner waiting for so long, is evicted. That is
/// always safe. The limit leaves a pause of 300 ms alone.
pub const PATIENCE: Duration = Duration::from_millis(800);

/// For joining again and committing. In a healthy cluster each takes a few milliseconds.
const COMMIT_ALLOWANCE: Duration = Duration::from_millis(100);

/// The longest pause after which a writer carries on with its updates: 1.1 s. Each pause counts by itself.
pub const PAUSE_MAX: Duration = PROMISED_SETTLING.saturating_sub(PATIENCE).saturating_sub(COMMIT_ALLOWANCE);

// Writers.

/// How often a writer with work under way shows that it is alive.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
/// The most that one cut, however long it took, counts against a writer. Otherwise one paused node
/// would have everybody evicted.
pub const CUT_TIME_MAX: Duration = Duration::from_millis(150);
/// While there are writers to time or replicas to rebuild, an idle cluster still makes a cut this often.
pub const IDLE_CUT_INTERVAL: Duration = Duration::from_millis(100);

// Clients.

/// How often deadlines are looked at. A session with work asks to be driven this often, so it can tell a pause
/// from its own sleep.
pub const EXPIRY_INTERVAL: Duration = Duration::from_millis(20);
/// When an operation takes longer than this, the map may have changed.
pub const VIEW_STALE_AFTER: Duration = Duration::from_millis(250);
/// The least time between two tries of a call.
pub const CLIENT_RETRY_INTERVAL: Duration = Duration::from_millis(25);
/// Every version on the way back costs a trip. After the first few, which may be large, a state that
/// takes this much longer to reach counts as too old, so that in a calm cluster no read takes 2 s.
pub const VERSION_CHAIN_MAX: Duration = Duration::from_millis(1250);
/// Or sooner, if a read has waited this long in all, as it may have behind a stalled link.
pub const SNAPSHOT_WAIT_MAX: Duration = Duration::from_millis(3800);

// Nodes.

/// The pause before a request or call that failed is made again.
pub const RETRY_INTERVAL: Duration = Duration::from_millis(10);
/// The pause before a node that did not answer well is asked again.
pub const INHERIT_RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// It counts as getting on for this long after a relic has answered.
pub const PROGRESS_LASTS: Duration = Duration::from_secs(3);

// Detecting failures.

pub const PROBE_INTERVAL_MIN: Duration = Duration::from_millis(100);
/// In a large cluster, each node sends at most one probe in this time.
pub const PROBE_SPACING: Duration = Duration::from_micros(1600);
/// A member is suspected when a probe has gone unanswered for so long. A busy machine delays a healthy
/// node by far less, and the promise is 5 s.
pub const SILENCE_LIMIT: Duration = Duration::from_millis(1500);
/// Or when its links have been refused for so long, which takes a dead process and not a slow one.
pub const REFUSAL_LIMIT: Duration = Duration::from_millis(250);
/// So much of a silence outlasts a change of map.
pub const CARRIED_SILENCE_MAX: Duration = Duration::from_secs(1);
/// A probe that takes longer adds all its time to a member's lag, and other time wears the lag off. A
/// contended update takes some twenty such trips, and must fit in the promise together with a failover.
pub const BRISK: Duration = Duration::from_millis(100);
/// The same for a member that is busy being sent shards, or without which there would be too few machines.
pub const PROMPT: Duration = Duration::from_millis(150);
/// The same for one that is overworked. Updates may then take longer than is promised, but no copy is lost.
pub const OVERWORKED: Duration = Duration::from_millis(400);
/// A member that lags this much is too slow to keep, unless the whole cluster is busy.
pub const LAG_LIMIT: Duration = Duration::from_millis(1500);
/// A member that lags less counts as prompt.
pub const PROMPT_LAG_LIMIT: Duration = Duration::from_millis(375);
/// A member that has not heard by now that the map has opened is told, since the configuration store may be down.
pub const NEWS_LIMIT: Duration = Duration::from_millis(500);
/// A node that is no member has nothing to do. With longer gaps, it would only be dropped again.
pub const APPLICANT_GAP_MAX: Duration = Duration::from_millis(75);
/// One spell of silence adds no more than this, so that a member which comes back is not taken for slow.
pub const LAG_OF_ONE_SILENCE_MAX: Duration = Duration::from_secs(1);
/// A member that has been on time for this long has recovered, though its lag takes 4 s to wear off.
pub const ON_TIME_TO_RECOVER: Duration = Duration::from_secs(1);
/// Long enough to make another claim.
pub const CONDEMNATION: Duration = Duration::from_millis(500);
/// With a slow member, updates take up to this long to get over a change of map.
pub const RECOVERY: Duration = Duration::from_secs(3);
/// With one that crawls, this lets it hear of the map and answer a read.
pub const TURN_OF_READS: Duration = Duration::from_millis(1500);
/// Members whose probes take this long are kept, but make a recovery slow all the same.
pub const UNHURRIED: Duration = Duration::from_millis(70);
/// A gap so long between two looks shows this node that it is slow.
pub const NOTABLE_GAP: Duration = Duration::from_millis(100);
/// A longer gap between two looks was this node's own doing, and counts against nobody.
pub const OWN_GAP_MAX: Duration = Duration::from_millis(150);

// Changing the map.

/// How often the reconfiguration thinks, when no answer prompts it.
pub const TICK: Duration = Duration::from_millis(25);
/// How often a node that has a reason to looks at the configuration store.
pub const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A node applies to be a member once all have answered it promptly for this long.
pub const PROBATION: Duration = Duration::from_millis(300);
/// And, if it can wait, once the configuration store has been answering it for this long. A machine that comes back from a cut
/// may bring a member of etcd that deposes the leader, and members that have sealed for it would wait out the elections.
pub const REGISTER_PROBATION: Duration = Duration::from_secs(4);
/// It waits no longer than this once it hears every member. It can join without the configuration store, which may never answer it.
pub const REGISTER_WAIT_MAX: Duration = Duration::from_secs(10);
/// A node that is dropped again within this time serves a longer probation.
pub const DROP_MEMORY: Duration = Duration::from_secs(30);
/// A drained node may have opened the map that lets it go, and stays until the news has left.
pub const FAREWELL: Duration = Duration::from_millis(300);
/// A node that has been away for this long at a time takes no newcomers for a while. It would keep the
/// members sealed for seconds, and of two members neither is dropped for being slow.
pub const CRAWLING_GAP: Duration = Duration::from_millis(500);
/// After a gap this long, it lets the others claim first for a while. Each step of its claim might meet another.
pub const LIMPING_GAP: Duration = Duration::from_millis(250);
/// How long that while is, in both cases.
pub const GAP_MEMORY: Duration = Duration::from_millis(1500);
/// An applicant counts for this long after its last probe.
pub const APPLICATION_LASTS: Duration = Duration::from_millis(600);
/// A change that nothing forces is not tried again sooner after it has failed.
pub const PLANNING_PAUSE: Duration = Duration::from_secs(2);
/// Nodes that fail together are noticed within this of each other, and are dropped in one change.
pub const GATHERING: Duration = Duration::from_millis(120);
/// Each node lets those before it, and those that can keep more members, claim first.
pub const TURN: Duration = Duration::from_millis(250);
/// The turn of each later member of a large cluster. Those before it may all be out of the configuration store's reach.
pub const SHORT_TURN: Duration = Duration::from_millis(20);
/// A side that could take no updates gives the others this long to claim.
pub const MINORITY_DELAY: Duration = Duration::from_millis(1500);
/// Among the thousands of links of a large cluster, one stalls for a second or two every few minutes.
/// Waiting it out costs two machines that long, where a drop costs everybody a rebuild.
pub const LINK_PATIENCE: Duration = Duration::from_millis(1800);
/// How long another node's claim is left alone, if it has sealed somebody and still answers, and if not.
pub const GRACE: Duration = Duration::from_millis(1200);
pub const SHORT_GRACE: Duration = Duration::from_millis(400);
/// The same while it is waiting for its members, which takes two steps at most.
pub const LONG_GRACE: Duration = STEP_LIMIT.saturating_mul(2);
/// A change that restores no copy gives way to writers that have just rejoined, but they may never stop coming.
pub const PUTTING_OFF_MAX: Duration = Duration::from_secs(3);
/// The longest that one step may take.
pub const STEP_LIMIT: Duration = Duration::from_millis(1600);
/// Newcomers have just been answering promptly, and others may be waiting to join.
pub const ENLISTING_LIMIT: Duration = Duration::from_millis(500);
/// The same, when updates are waiting, and the newcomers that have answered are enough for them.
pub const STRAGGLER_LIMIT: Duration = Duration::from_millis(100);
/// The longest wait for the last cut to close. Going on without only costs the rebuild its progress.
pub const QUIET_LIMIT: Duration = Duration::from_millis(500);
/// What each founder of the crowd adds to the longest time between two requests of another.
pub const SPACING: Duration = Duration::from_millis(80);

// The budgets.

/// Promise 5: no operation waits longer during a failover.
pub const PROMISED_FAILOVER: Duration = Duration::from_secs(5);

const fn total_ms(parts: &[Duration]) -> u128 {
    match parts {
        [first, rest @ ..] => first.as_millis() + total_ms(rest),
        [] => 0,
    }
}

// The sequencer may see a heartbeat one cut late, and may wait for one more cut to evict the writer.
const _: () = assert!(
    total_ms(&[IDLE_CUT_INTERVAL, PATIENCE, IDLE_CUT_INTERVAL, COMMIT_ALLOWANCE])
        <= PROMISED_SETTLING.as_millis()
);
const _: () = assert!(total_ms(&[PAUSE_MAX, PATIENCE, COMMIT_ALLOWANCE]) <= PROMISED_SETTLING.as_millis());
// The brief's pause of 300 ms gets nobody evicted.
const _: () =
    assert!(total_ms(&[Duration::from_millis(300), HEARTBEAT_INTERVAL, CUT_TIME_MAX]) < PATIENCE.as_millis());
const _: () = assert!(SNAPSHOT_WAIT_MAX.as_millis() < PROMISED_FAILOVER.as_millis());

/// Noticing a silent member, and a client's noticing the new map.
const NOTICING_MS: u128 = total_ms(&[PROBE_INTERVAL_MIN, SILENCE_LIMIT, GATHERING, VIEW_STALE_AFTER]);

// One failure fits, even if the member whose turn it is comes last and one step takes as long as it may.
const _: () =
    assert!(NOTICING_MS + 4 * TURN.as_millis() + STEP_LIMIT.as_millis() <= PROMISED_FAILOVER.as_millis());
// These do NOT fit: both steps taking that long, a coordinator that stops midway, and a fault that is first
// blamed on links. They hold the failure detector to its present faults, and must turn round when it is mended.
const _: () = assert!(NOTICING_MS + 2 * STEP_LIMIT.as_millis() > PROMISED_FAILOVER.as_millis());
const _: () = assert!(NOTICING_MS + LONG_GRACE.as_millis() > PROMISED_FAILOVER.as_millis());
const _: () = assert!(NOTICING_MS + total_ms(&[LINK_PATIENCE, STEP_LIMIT]) > PROMISED_FAILOVER.as_millis());
