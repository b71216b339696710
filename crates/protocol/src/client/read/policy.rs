//! How reads are tuned. No promise depends on any of these values.

use std::time::Duration;

pub const ROUNDS_IN_FLIGHT: usize = 8;
/// With the light ones. Each state needs a round of its own, and its version chains may take seconds.
pub const ALL_ROUNDS_IN_FLIGHT: usize = 64;
/// A round takes no further read once it has this many records.
pub const ROUND_RECORDS: usize = 1 << 14;
/// The arrays of a round that had more are not kept for the next.
pub const SPARE_ROUND_RECORDS_MAX: usize = 1 << 18;
/// A read of no more than this tries so often before it has its state pinned, unless a try takes long.
pub const SHORT_READ_RECORDS: usize = 64;
pub const SHORT_READ_TRIES: u8 = 3;
/// More records than a short read has are pinned one by one only if their slots come to no more than this.
pub const PINNED_SLOTS_WORDS_MAX: usize = 1 << 14;
/// After a read of the latest state has had a long way back, first trips fetch the links for so long.
pub const LINKS_WANTED_FOR: Duration = Duration::from_secs(60);
/// A read of more than this has its state pinned at once, since trying twice would take too long. Any other first
/// tries without, because each pin uses up room that the earlier ones need.
pub const LONG_READ_WORDS: usize = 1 << 24;
/// A first trip that has taken this long no longer holds the next round back.
pub const LONG_TRIP: Duration = Duration::from_millis(6);
/// With so many waiting reads for each member, nor do any number of them.
pub const PLENTY_PER_MEMBER: usize = 4;
/// A trip this long waits for a member that runs only now and then. Under full load, 64 machines stay below it.
/// Two long trips hold a third back no longer, or a read that was still gathering would miss that member's turn.
pub const STALLED_TRIP: Duration = Duration::from_millis(150);
pub const PAUSE_AFTER_FAULT: Duration = Duration::from_millis(5);
/// A round that fails leaves its other requests under way. Repeated at full pace for seconds, they would bury
/// the nodes that are well. So the pause is this share of the time for which rounds have been failing.
const FAILING_PER_PAUSE: u32 = 16;
const PAUSE_AFTER_FAULT_MAX: Duration = Duration::from_millis(100);

/// The pause before the next try, when tries have been in vain for so long.
pub fn pause_after(in_vain: Duration) -> Duration {
    (in_vain / FAILING_PER_PAUSE).clamp(PAUSE_AFTER_FAULT, PAUSE_AFTER_FAULT_MAX)
}

/// Each round that fails also halves how many may be in flight, down to this. Each that succeeds allows one more.
pub const FAILING_ROUNDS_IN_FLIGHT: usize = 2;
/// The longest that a read waits for the end of a cut which has overwritten what it needs, before it tries again.
pub const WAIT_FOR_A_CUT_MAX: Duration = Duration::from_secs(1);
/// The longest that a round waits for the sequencer's clock. It takes up room that reads of a snapshot could use.
pub const WAIT_FOR_CLOCK_MAX: Duration = Duration::from_secs(2);
/// Rounds have stopped failing once none has for this long after a pause. One that succeeds does not show
/// it, since it may not have needed the node at fault.
pub const CALM_AFTER_PAUSE: Duration = Duration::from_millis(100);

/// Where trips take this long, reads are delivered ahead of their round once at most one request in so many is unanswered.
pub const EARLY_AFTER: Duration = Duration::from_millis(1);
pub const EARLY_ONE_IN: usize = 4;
/// A GATHER has a longer heading than a READ, and makes up for that from so many records on.
pub const GATHERED_RECORDS_MIN: usize = 3;

/// A read that has a round to itself, and no more records than this, is sent to as few members as it can be.
pub const LONE_RECORDS_MAX: usize = 32;
/// A column with more records than this for each member is not entrusted to a steward.
pub const ENTRUSTED_PER_MEMBER_MAX: usize = 128;
/// A worker reads by itself what its steward has not answered in this time.
pub const ENTRUSTED_LATE_AFTER: Duration = Duration::from_millis(400);
/// How often the replicas are chosen anew.
pub const CHOICE_INTERVAL: Duration = Duration::from_millis(100);
/// A member's usual response time is a mean over about so many responses.
pub const RESPONSE_MEMORY: u32 = 16;
/// What is left of it at each choice, if the member has not been heard since the last.
pub const FORGETTING: f64 = 0.98;
/// A replica is passed over if it takes longer than the quickest by one part in so many, and by this much besides.
pub const QUICKER_RATIO: u32 = 2;
pub const QUICKER_BY: Duration = Duration::from_micros(500);
/// A witness of a large cluster counts as so much slower. Any replica that is slower still is about to be set aside.
pub const WITNESS_HANDICAP: Duration = STALLED_TRIP;
/// The last few requests of a first trip are late when they take longer than the rest by one part in so many, and by
/// this much besides.
pub const LATE_RATIO: u32 = 2;
pub const LATE_BY: Duration = Duration::from_millis(1);

/// Keeps a long read from filling the agents' queues ahead of everybody else.
pub const UNANSWERED_WORDS_MAX: usize = 1 << 19;
pub const UNTIMED_TRIPS: u32 = 6;
/// Under overload those alone would take seconds. So a read that is overdue ends after so many trips of this length.
pub const SLOW_TRIPS_MAX: u32 = 3;
pub const SLOW_TRIP: Duration = Duration::from_millis(250);
/// A hurried trip grows with every response, up to so many requests.
pub const HURRIED_PARTS_MAX: usize = 1024;
