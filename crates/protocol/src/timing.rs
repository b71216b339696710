//! Every timeout of the protocol, and how they add up to the 2 s and the 5 s that are promised.
//!
//! Timeouts only decide when to act, never what is true. What merely tunes speed is in a `policy.rs`
//! beside the code that it tunes.
//!
//! # The 2 s of a paused writer
//!
//! Two checks share the work. The writer looks at its clock before it sends anything, and gives up the updates
//! with which it first stopped over [`READY_AGE_MAX`] ago. But a pause can begin just after that look. What the writer
//! then sends on waking bears the key of a writer id that it had before the pause, and the sequencer takes that writer id away
//! after [`PATIENCE`]. To get another, the writer must read an answer, and it looks at its clock again after that.
//!
//! That patience runs only while cuts close, and starts again with each heartbeat that arrives. So a ready line also
//! proves its age, and one that slow cuts or a slow link have kept for over [`READY_AGE_MAX`] is not taken.
//!
//! The lines of a writer that goes on after a pause are dated back to its first stop. So whatever else its update waits
//! for, such as a lock or a failover, it is taken within [`READY_AGE_MAX`] of that stop, or never.
//!
//! A fault may hold its commit up for any time. Reads then wait for it, from [`UNSEEN_MAX`] on.

#![allow(missing_docs, reason = "constants that belong together share a comment")]

use std::time::Duration;

/// Promise 4: a stopped writer's update appears within this time, or never.
pub const PROMISED_SETTLING: Duration = Duration::from_secs(2);

/// A writer that is silent for so long, or keeps the combiner waiting for so long, is evicted. That is
/// always safe. The limit leaves a pause of 300 ms alone.
pub const PATIENCE: Duration = Duration::from_millis(800);

/// A transaction's turn holds the other writers of its records up for no longer than a dead writer's lock does.
pub const TURN_MAX: Duration = PATIENCE;

/// For joining again and committing. In a healthy cluster each takes a few milliseconds.
const COMMIT_ALLOWANCE: Duration = Duration::from_millis(100);

/// A client cannot tell a shorter gap between its turns from the sleep that it has asked for. Any longer stop is a pause.
pub const GAP_MIN: Duration = EXPIRY_INTERVAL.saturating_add(Duration::from_millis(10));

/// A busy machine, or its hypervisor, may keep a process waiting for a core so long. A gap of up to this length is a stop
/// only if the kernel has stopped the process. A longer one is a stop whatever caused it.
pub const CORE_WAIT_MAX: Duration = Duration::from_millis(250);

/// No update is given up within this time of its writer's first stop: 1.1 s.
pub const HARMLESS_PAUSE: Duration =
    PROMISED_SETTLING.saturating_sub(PATIENCE).saturating_sub(COMMIT_ALLOWANCE);

/// A read waits for an update that is under way, if its writer may have stopped so long before the read began.
pub const UNSEEN_MAX: Duration = PROMISED_SETTLING.saturating_sub(COMMIT_ALLOWANCE);

/// An update that the sequencer has yet to take holds up no read that begins within this time.
pub const ASSURANCE_MAX: Duration = UNSEEN_MAX.saturating_sub(READY_AGE_MAX);

/// Two clocks differ by at most one part in so many. That is twice what NTP may make of one.
pub const DRIFT_ONE_IN: u32 = 1000;

// Stopping.

/// Changes are taken again when a stop's command has not been heard for so long. Another sequencer begins to count anew.
pub const STOP_LEASE: Duration = PROMISED_FAILOVER.saturating_add(SILENCE_LIMIT);

/// How long the nodes outlive the decision to end, so that writers still learn what became of their last updates.
pub const STOP_LINGER: Duration = Duration::from_secs(1);

/// How long a stop's command is left to end the nodes and clear the map, before others carry out its will.
pub const WILL_DELAY: Duration = STOP_LINGER.saturating_mul(3);

// Waiting.

/// The longest that [`retry_interval`] grows to.
pub const RETRY_INTERVAL_MAX: Duration = Duration::from_millis(100);

/// The least that the last few of many requests are waited for, after the others have been answered.
pub const STRAGGLING_MARGIN: Duration = Duration::from_millis(1);

/// The pause before asking again, after having `waited` so long. Under overload everybody waits, and if each went on
/// asking at the `least` pause, that alone would keep the machines overloaded. It makes a wait an eighth longer at most.
pub fn retry_interval(waited: Duration, least: Duration) -> Duration {
    (waited / 8).min(RETRY_INTERVAL_MAX).max(least)
}

/// The pause before a node asks again for news, when a response takes this `trip`. Long trips mean busy machines.
pub fn rest_after(trip: Duration, least: Duration) -> Duration {
    (8 * trip).min(RETRY_INTERVAL_MAX).max(least)
}

// Writers.

/// How often a writer with work under way shows that it is alive.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
/// Where members may lag, joining waits for the last of them. So there a writer that has become idle keeps its session for
/// this long, which is for a worker that computes between its calls,
pub const IDLE_SESSION: Duration = Duration::from_secs(60);
/// with a heartbeat this often.
pub const IDLE_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(300);
/// A heartbeat that is unanswered for this long is waiting behind data, so the next ones take a queue of their own.
pub const DETOUR_AFTER: Duration = Duration::from_millis(200);
/// No batch is taken from a ready line that may be older than this. The rest of the 2 s is for its cut.
pub const READY_AGE_MAX: Duration = Duration::from_millis(1500);
/// The most that one cut, however long it took, counts against a writer. Otherwise one paused node
/// would have everybody evicted.
pub const CUT_TIME_MAX: Duration = Duration::from_millis(150);
/// The longest that a drop waits for the writers that have just had to join again, and for the combiner's earlier work.
pub const DROP_DELAY_MAX: Duration = Duration::from_millis(1500);
/// While there are writers to time, an idle cluster still makes a cut this often.
pub const IDLE_CUT_INTERVAL: Duration = Duration::from_millis(100);

// Stewards.

/// A steward hands back an update that it has not posted in this time.
pub const ENTRUSTED_MAX: Duration = Duration::from_secs(2);
/// Or once its worker may have been stopped for this long. What it has posted by then has the rest of [`READY_AGE_MAX`] to
/// reach a cut, and only after that would it have the other workers' updates evicted with it.
pub const UNVOUCHED_MAX: Duration = Duration::from_millis(400);

// Clients.

/// How often deadlines are looked at. A session with work asks to be driven this often, so it can tell a pause
/// from its own sleep.
pub const EXPIRY_INTERVAL: Duration = Duration::from_millis(20);
/// When an operation takes longer than this, the map may have changed.
pub const VIEW_STALE_AFTER: Duration = Duration::from_millis(250);
/// A member that has no news for a writer says so after this long, which is before the link would seem to have stalled.
pub const LISTENING_HOLD: Duration = Duration::from_millis(200);
/// While the map of a large cluster changes, a node keeps a request for the view for up to so long.
pub const DESCRIPTION_HOLD: Duration = Duration::from_millis(200);
/// An order must be put in a cut within this time of its ticket, so that of a stopped client is in time too.
pub const TICKET_LIFETIME: Duration = PROMISED_SETTLING.saturating_sub(COMMIT_ALLOWANCE);
/// The least time between two tries of a call.
pub const CLIENT_RETRY_INTERVAL: Duration = Duration::from_millis(25);
/// Every version on the way back costs a trip. After the first few, which may be large, a state that
/// takes this much longer to reach counts as too old, so that in a calm cluster no read takes 2 s.
pub const VERSION_CHAIN_MAX: Duration = Duration::from_millis(1250);
/// Or sooner, if a read has waited this long in all, as it may have behind a stalled link.
pub const SNAPSHOT_WAIT_MAX: Duration = Duration::from_millis(3800);

// Detecting failures and changing the map.

/// The pause before a node repeats a request that failed, or asks again for a log that had no more.
pub const RETRY_INTERVAL: Duration = Duration::from_millis(10);
/// How often a spare looks for new batches, and is asked which it has the images for.
pub const IMAGE_LOOK_INTERVAL: Duration = Duration::from_millis(4);
/// How often a node judges the others, and thinks about the map.
pub const TICK: Duration = Duration::from_millis(25);
/// How often a monitor probes each node.
pub const PROBE_INTERVAL: Duration = Duration::from_millis(50);
/// In a large cluster, each node adds this much to that,
pub const PROBE_SPACING: Duration = Duration::from_micros(1500);
/// up to this.
pub const PROBE_INTERVAL_MAX: Duration = PROBE_SPACING.saturating_mul(256);
/// How often a node that is no monitor probes another, once that has responded under the present map.
pub const LINK_CHECK_INTERVAL: Duration = Duration::from_millis(400);
/// Between two rounds of a node's knocks.
pub const KNOCK_INTERVAL: Duration = Duration::from_millis(250);
/// A response is not overdue by less than this. Waiting for a core takes about as long.
pub const MARGIN: Duration = Duration::from_millis(3);
/// Where responses take long but hardly vary, one is overdue when it takes this much longer than is usual.
pub const STEADY_MARGIN: Duration = Duration::from_millis(25);
/// A copy's READs shrink when their bytes take longer than this. A member that is copying may respond so much later.
pub const COPY_READ_TIME: Duration = Duration::from_millis(50);
/// A member is late when its responses have been overdue for this long, beyond what is common.
/// Where all machines respond erratically it takes longer, and only [`SILENCE_LIMIT`] is certain.
pub const DELAY_LIMIT: Duration = Duration::from_millis(200);
/// That sum fades over about this time. So a member may cost the others a tenth of their time.
pub const DELAY_MEMORY: Duration = Duration::from_secs(2);
/// A member that has not responded for this long is set aside, even if fewer than three machines are left.
/// A member that no witness has probed for this long becomes a monitor itself.
pub const SILENCE_LIMIT: Duration = Duration::from_millis(1000);
/// Where members may lag, one is set aside when it is this far behind the cuts. Until then it holds up only what waits for
/// settling, so a writer's places must last as long. So is one whose every trip has been [`DELAY_LIMIT`] late for this long,
/// since it would make each of the trips of a failover as long.
pub const LAG_MAX: Duration = SILENCE_LIMIT;
/// One that stands still is set aside sooner if updates wait for it, as they do for a spare, or for two replicas of a shard.
/// The writers must then have joined again well within their 2 s. The limit leaves a pause of 300 ms alone.
pub const STALL_MAX: Duration = Duration::from_millis(450);
/// Among over 32 members, so is any that has lately been steady after this long. Its workers' locks then hold nobody up for 2 s.
pub const STALL_IN_A_CROWD_MAX: Duration = Duration::from_millis(700);
/// Among over 32 members, one that still answers may be this far behind, though the writers then wait for their places. While
/// a member trails there, the others make a third to a half less (journal/failures-at-peak.md).
pub const LAG_IN_A_CROWD_MAX: Duration = Duration::from_secs(2);
/// A monitor of a crowd that hears most members late waits up to this much longer.
pub const FLOODED_SILENCE_MAX: Duration = Duration::from_secs(2);
/// A node that keeps standing still for this long, and hardly runs between, is late even if most others do the same.
pub const STARVING_PAUSE: Duration = Duration::from_millis(400);
/// A member that has waited in vain for another's records or log goes on probing for this long.
pub const PROBING_AFTER_STALL: Duration = Duration::from_secs(3);
/// After this long, its shards are copied.
pub const LOST_AFTER: Duration = Duration::from_secs(5);
/// In a crowd, that waits up to this long for other members that have fallen silent since.
pub const LOST_TOGETHER_AFTER: Duration = Duration::from_secs(8);
/// The longest that a job may go without progress, before its disk is taken to have stopped.
pub const STANDSTILL_MAX: Duration = Duration::from_secs(60);
/// A member that trails is replaced if it takes longer than this to replay the backlog that it had. If it has to take
/// over, it replays only a part of its shards, and this leaves time for the change of map.
pub const TRIAL: Duration = Duration::from_secs(3);
/// Or if all its responses in that time come this much later than is usual. A takeover and an update need up to 13.
pub const TAKEOVER_TRIP_MAX: Duration = Duration::from_millis(300);
/// A node becomes active when it has been prompt for this long.
pub const PROBATION: Duration = Duration::from_millis(500);
/// To be late again so soon after coming back is a relapse.
pub const RELAPSE_WITHIN: Duration = Duration::from_secs(10);
/// The member then trails for at least this long.
pub const PROBATION_AFTER_RELAPSE: Duration = Duration::from_secs(7);
/// Among over 32 members some one is always late, and each change of map stops them all. So there both of those are this long,
pub const RELAPSE_IN_A_CROWD: Duration = Duration::from_secs(30);
/// and probations end only once in this time, so that members come back together.
pub const RETURN_INTERVAL: Duration = Duration::from_secs(3);
/// A node that such a cluster has replaced for being too slow stays out for this long. Idle, it looks prompt, and each try
/// costs six changes of map and two copies of its shards.
pub const ABSENCE_WHEN_TOO_SLOW: Duration = Duration::from_secs(600);
/// A change of map that can wait leaves the last one time for so many of its longest cuts, which is what the writers
/// need to join again and to redo their work.
pub const CUTS_TO_SETTLE: u32 = 16;
/// But no more than this.
pub const SETTLING_MAX: Duration = Duration::from_secs(4);
/// The roles go to steadier machines at most once in this time, on average. Each change of map lengthens the slowest waits.
pub const CAST_INTERVAL: Duration = Duration::from_secs(80);
/// Fewer machines leave little to choose from, and too few without a role to compare with.
pub const CAST_MACHINES_MIN: usize = 8;
/// A read and its move take about as long as so many waits for all members.
pub const WAITS_PER_MOVE: u32 = 4;
/// A cut that takes this long is a sign of overload.
pub const SLOW_CUT: Duration = Duration::from_millis(50);
/// A monitor lets each one before it have so long to propose, and a rival so long to finish.
pub const TURN: Duration = Duration::from_millis(200);
/// A monitor that would leave out more machines than it keeps lets those go first.
pub const MINORITY_DELAY: Duration = Duration::from_millis(1000);
/// The witnesses of a map with no cuts have so long to object to a takeover, besides the store's own time.
pub const OBJECTION_TIME: Duration = Duration::from_millis(600);
/// How often a node that has a reason to reads the configuration store, and one that is no member applies.
pub const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A drained node may have opened the map that lets it go, and stays until the news has left.
pub const FAREWELL: Duration = Duration::from_millis(300);
/// What each founder of a large cluster adds to the longest time between two requests of another.
pub const BOOTSTRAP_SPACING: Duration = Duration::from_millis(80);
/// What each node of a large cluster adds to the time over which all but the witnesses spread their reads of the store.
pub const POLL_SPACING: Duration = Duration::from_millis(2);
/// And to the pause between two such reads.
pub const REPEATED_POLL_SPACING: Duration = Duration::from_millis(10);
/// How often the witnesses of a healthy cluster look at the configuration store.
pub const LOOKOUT_INTERVAL: Duration = Duration::from_secs(1);
/// By then they have put their map back in a store that has lost it, if they reach that.
pub const PUTTING_BACK_TIME: Duration = LOOKOUT_INTERVAL.saturating_add(Duration::from_millis(500));
/// A store that is out of reach for less may only have been electing a leader.
pub const LONG_STORE_OUTAGE: Duration = Duration::from_secs(3);

// Receipts.

/// P6: the least time between two receipts.
pub const RECEIPT_INTERVAL: Duration = Duration::from_millis(200);
/// P8: while `durable` is stuck, the floor follows the changes at this distance,
pub const FLOOR_LAG: Duration = Duration::from_secs(60);
/// and rises so many times in that span.
pub const FLOOR_STEPS: u32 = 12;
/// P4: how long a node waits before it tries again to write, read, list or delete the log's files.
pub const DISK_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// P4: `status` names a disk that is further behind.
pub const DISK_LAG_MAX: Duration = Duration::from_secs(5);
/// The leader of a recovery is taken to have gone when it has not called for so long, and so is its operator.
pub const LEADER_PATIENCE: Duration = SILENCE_LIMIT.saturating_mul(2);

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
// A harmless pause leaves time to join and to have a line taken, and the brief's to wait for an eviction.
const _: () =
    assert!(total_ms(&[HARMLESS_PAUSE, HEARTBEAT_INTERVAL, COMMIT_ALLOWANCE]) < READY_AGE_MAX.as_millis());
const _: () = assert!(
    total_ms(&[Duration::from_millis(300), IDLE_CUT_INTERVAL, PATIENCE, COMMIT_ALLOWANCE])
        < READY_AGE_MAX.as_millis()
);
// The brief's pause of 300 ms gets nobody evicted.
const _: () =
    assert!(total_ms(&[Duration::from_millis(300), HEARTBEAT_INTERVAL, CUT_TIME_MAX]) < PATIENCE.as_millis());
// An idle writer's does not either.
const _: () = assert!(
    total_ms(&[Duration::from_millis(300), IDLE_HEARTBEAT_INTERVAL, CUT_TIME_MAX]) < PATIENCE.as_millis()
);
// Nor does data that holds a heartbeat up, with as long again for opening a link.
const _: () = assert!(
    total_ms(&[HEARTBEAT_INTERVAL, DETOUR_AFTER, HEARTBEAT_INTERVAL, DETOUR_AFTER, CUT_TIME_MAX])
        < PATIENCE.as_millis()
);
const _: () =
    assert!(total_ms(&[READY_AGE_MAX, DELAY_LIMIT, COMMIT_ALLOWANCE]) <= PROMISED_SETTLING.as_millis());
// With no fault, the oldest line that is taken holds no read up.
const _: () = assert!(total_ms(&[READY_AGE_MAX, DELAY_LIMIT, COMMIT_ALLOWANCE]) <= UNSEEN_MAX.as_millis());
const _: () = assert!(total_ms(&[DROP_DELAY_MAX, CUT_TIME_MAX]) < TICKET_LIFETIME.as_millis());
const _: () = assert!(SNAPSHOT_WAIT_MAX.as_millis() < PROMISED_FAILOVER.as_millis());

/// Not a timeout: what the budgets allow for two swaps in the configuration store, the three steps of a proposal, and
/// the first cut. 64 loaded machines take 60 to 260 ms.
pub const CHANGE_ALLOWANCE: Duration = Duration::from_millis(400);
/// Nor this: what they allow for replaying the log, if a replica that trails has to serve.
const REPLAY_ALLOWANCE: Duration = Duration::from_millis(1000);

// However large the cluster is, no member becomes a monitor between two probes.
const _: () = assert!(total_ms(&[PROBE_INTERVAL_MAX, PROBE_INTERVAL_MAX]) < SILENCE_LIMIT.as_millis());
// A member that stops is set aside within half a second in a small, quiet cluster, and a client has asked for the map by then.
const _: () = assert!(
    total_ms(&[PROBE_INTERVAL, TICK, COPY_READ_TIME, DELAY_LIMIT, TICK, CLIENT_RETRY_INTERVAL]) <= 400
);
const _: () = assert!(total_ms(&[VIEW_STALE_AFTER, EXPIRY_INTERVAL]) <= 400);
// Where members may lag, one of 64 that stops holds no update up for as long as a ready line lasts. One that pauses stays.
const _: () = assert!(
    total_ms(&[RETRY_INTERVAL_MAX, STALL_MAX, TICK, CHANGE_ALLOWANCE, VIEW_STALE_AFTER, COMMIT_ALLOWANCE])
        < READY_AGE_MAX.as_millis()
);
const _: () = assert!(total_ms(&[Duration::from_millis(300), CUT_TIME_MAX]) <= STALL_MAX.as_millis());
// One that is paused for 3 s has none of its shards copied.
const _: () = assert!(total_ms(&[Duration::from_secs(3), SILENCE_LIMIT]) <= LOST_AFTER.as_millis());
// However often that happens to it, it is active again 5 s after it wakes.
const _: () = assert!(
    total_ms(&[DELAY_LIMIT, CHANGE_ALLOWANCE, PROBATION_AFTER_RELAPSE, CHANGE_ALLOWANCE]) <= 3000 + 5000
);

/// The slowest way to a verdict: the member cannot be done without unless it is silent.
const NOTICING_MS: u128 = total_ms(&[PROBE_INTERVAL_MAX, TICK, SILENCE_LIMIT, TICK]);
/// The last witness lets the two others go first, and finds a proposal that one of them has left half done.
const WAITING_MS: u128 = total_ms(&[TURN, TURN, POLL_INTERVAL, TURN]);
/// From the new map's proposal to the commit of an update that had to begin again.
const RESUMING_MS: u128 = total_ms(&[CHANGE_ALLOWANCE, VIEW_STALE_AFTER, COMMIT_ALLOWANCE]);

/// Whether a failover is in time that has all of that, and these further waits.
const fn fits_in_a_failover(further: &[Duration]) -> bool {
    NOTICING_MS + WAITING_MS + RESUMING_MS + total_ms(further) <= PROMISED_FAILOVER.as_millis()
}

// These are the failovers that two faults can make. Those leave at most one proposal half done, so no turn is doubled,
// and they leave a witness unless the map had only two. A timer that can hold a failover up belongs in one of these sums.

// Two of three or four machines are gone. The rest lets a larger side try first, and a replica that trails takes over.
const _: () = assert!(fits_in_a_failover(&[MINORITY_DELAY, REPLAY_ALLOWANCE]));
// Among more machines there is no minority, but a client may have to go round to a node of the new map.
const _: () = assert!(fits_in_a_failover(&[farline_verbs::PATH_CHANGE_MAX]));
// Or the coordinator loses the configuration store during its last swap, and its rivals wait until it has noticed.
const _: () = assert!(fits_in_a_failover(&[SILENCE_LIMIT]));
// Or a member of a crowd is found to be too far behind only after the crash of another.
const _: () = assert!(fits_in_a_failover(&[LAG_IN_A_CROWD_MAX]));
// Or the monitors of a crowd are flooded.
const _: () = assert!(fits_in_a_failover(&[FLOODED_SILENCE_MAX]));
// Both witnesses of a map of two are gone. Another member becomes a monitor, has the next turn, and awaits objections.
const _: () = assert!(
    NOTICING_MS + total_ms(&[SILENCE_LIMIT, TURN, OBJECTION_TIME, REPLAY_ALLOWANCE]) + RESUMING_MS
        <= PROMISED_FAILOVER.as_millis()
);
// The configuration store has only just come back. The time counts from then, and the verdicts are in by its end.
const _: () = assert!(NOTICING_MS <= PUTTING_BACK_TIME.as_millis());
const _: () = assert!(
    total_ms(&[POLL_INTERVAL, PUTTING_BACK_TIME, POLL_INTERVAL, REPLAY_ALLOWANCE]) + WAITING_MS + RESUMING_MS
        <= PROMISED_FAILOVER.as_millis()
);
// One in a crowd rests once before it sees that there is a new map, and once more if the node that it asks is silent.
const _: () = assert!(total_ms(&[RETRY_INTERVAL_MAX, RETRY_INTERVAL_MAX]) <= VIEW_STALE_AFTER.as_millis());
// A member that has passed its trial can replay all its backlog in a failover that follows two crashes.
const _: () =
    assert!(total_ms(&[DELAY_LIMIT, TURN, TURN, TRIAL]) + RESUMING_MS <= PROMISED_FAILOVER.as_millis());
// A takeover waits for objections instead, and a witness has two looks at the store in that time.
const _: () = assert!(OBJECTION_TIME.as_millis() <= MINORITY_DELAY.as_millis());
const _: () = assert!(total_ms(&[POLL_INTERVAL, TICK, POLL_INTERVAL, TICK]) < OBJECTION_TIME.as_millis());
// A larger side has had all its turns before a smaller one moves.
const _: () = assert!(WAITING_MS < MINORITY_DELAY.as_millis());
// A verdict outlasts the change of map that it leads to.
const _: () = assert!(CHANGE_ALLOWANCE.as_millis() < PROBATION.as_millis());
