//! How commits are tuned. No promise depends on any of these values.

use std::time::Duration;

/// Updates wait for company while those in batches outnumber them by more than this.
pub const UNDER_WAY_PER_WAITING_MAX: usize = 4;
/// But they go on at least so often in the time of a commit, unless that would be more often than this.
pub const GATHERINGS_PER_COMMIT: u32 = 6;
/// Twice as often, if they are so many for each member that the messages cost little beside them.
pub const PLENTY_PER_MEMBER: usize = 4;
/// For each of the last so many batches that may be in flight, they gather twice as long as for the one before.
pub const LAST_PLACES: usize = 3;
pub const GATHERING_MIN: Duration = Duration::from_millis(2);

/// The next wave waits for the last, unless it would be over this many times as large.
pub const WAITING_PER_LOCKING_MAX: usize = 4;
/// A wave's requests straggle when no more than one in so many is unanswered, or after so many usual trips.
pub const STRAGGLERS_ONE_IN: usize = 4;
pub const USUAL_TRIPS_AWAITED: u32 = 2;
/// The most waves with a request that is awaited, and with one that is unanswered.
pub const WAVES_MAX: usize = 64;
pub const LATE_WAVES_MAX: usize = 1024;
/// Where a lock may be two words, a request is late if it takes longer than its wave's others by one part in so many.
pub const LATE_RATIO: u32 = 2;

/// A reserved lock is kept for so many usual commits, within these bounds. Its read and its caller have that long.
pub const RESERVED_FOR_COMMITS: u32 = 2;
pub const RESERVED_FOR_MIN: Duration = Duration::from_millis(20);
pub const RESERVED_FOR_MAX: Duration = Duration::from_millis(250);
/// The most reservations that wait for their reads, and the most that the copies of those under way come to.
pub const RESERVATIONS_MAX: usize = 1 << 16;
pub const RESERVED_WORDS_MAX: usize = 1 << 20;
/// When so many more of them have gone unused than not, none is taken for so many of their lifetimes.
pub const WASTE_MAX: isize = 8;
pub const RESTS_AFTER_WASTE: u32 = 16;
/// Those that were used count against that for about so many waves.
pub const CREDIT_MEMORY: isize = 32;

/// The load that a writer may have under way at first, and at most.
pub const FIRST_WINDOW_BYTES: usize = 4 << 20;
pub const WINDOW_BYTES_MAX: usize = 64 << 20;
/// A steward has the windows of at most so many workers.
pub const WINDOWS_POOLED_MAX: usize = 8;
/// A queue on the way is long if a heartbeat that is sent this much later gets round it first.
pub const LONG_QUEUE: Duration = Duration::from_millis(400);
/// A long queue shrinks a window no further than this, since others may be filling it.
pub const MODEST_WINDOW_BYTES: usize = 256 << 10;
/// Lost work shrinks it to this.
pub const LEAST_WINDOW_BYTES: usize = 32 << 10;
/// A batch whose updates have so much load each is taken for part of a load of a table.
pub const BULK_UPDATE_BYTES: usize = 128 << 10;
/// So many batches fill a window, which lets one take its locks while the others are posted and cut.
pub const BATCHES_PER_WINDOW: usize = 4;

/// By its second try the holder that it met has finished, so a further loss means a hot record.
pub const LOSSES_BEFORE_FORWARDING: u8 = 2;
/// The loser of a race is nearly always refused on its next try, which costs the combiner nothing.
pub const RACE_LOSSES_BEFORE_FORWARDING: u8 = 4;
/// If that is its only lock, it also goes on trying for so many usual commits, but no longer than this.
pub const RACE_COMMITS_AWAITED: u32 = 4;
pub const RACE_PATIENCE_MAX: Duration = Duration::from_millis(700);
/// In a large cluster it goes on while the combiner has as many older updates as so many writers do, if all do as this one.
pub const BACKLOGS_FOR_THE_COMBINER: usize = 2;
/// How often a loser tries in the time of a commit: such a one, and any other.
pub const RACE_TRIES_PER_COMMIT: u32 = 8;
pub const TRIES_PER_COMMIT: u32 = 2;
/// After so long, or when it gives up, its writer asks whether the holder has been evicted.
pub const SUSPECT_AFTER: Duration = Duration::from_millis(400);
/// The longest time between the starts of two tries, unless the first takes longer.
pub const REST_MAX: Duration = Duration::from_millis(75);
/// Repeating a request costs far less than joining again, unless its node is gone.
pub const REPEATS_MAX: u8 = 4;
/// If nothing needs to wait for it, each repetition after the first comes so much later than the last did.
pub const REPEAT_PAUSE: Duration = Duration::from_millis(100);

/// All hints are dropped this often, so that a record which has cooled is locked by its writers again.
pub const LIFETIME: Duration = Duration::from_millis(100);
pub const HINTS_MAX: usize = 4096;
/// Beside a slow node there is no time for further tries. Large batches make them all the same, since under
/// a backlog all trips are this slow, and the combiner would be flooded.
pub const SLOW_TRIP: Duration = Duration::from_millis(75);
pub const SMALL_BATCH_MAX: usize = 64;
/// Long enough to outlast a change of map, after which every update under way starts again.
pub const SLOW_TRIP_MEMORY: Duration = Duration::from_secs(3);
/// An update that has waited this long tries no lock either, unless all the writers may have more such updates than this.
pub const LATE_AFTER: Duration = Duration::from_secs(1);
pub const LATE_UPDATES_MAX: usize = 16_384;
/// Or unless one of its size from each of them would come to more steps than this.
pub const LATE_STEPS_MAX: usize = 8 * LATE_UPDATES_MAX;

/// How often a writer tells the sequencer where its operations spend their time.
pub const STAGES_INTERVAL: Duration = Duration::from_millis(250);

/// A shorter pause between two polls is left out. Cuts are that quick only under a light load, where
/// polls cost little, and a timer and the sleep that it ends would be a large part of the wait.
pub const PAUSE_MIN: Duration = Duration::from_micros(300);
pub const PAUSE_MAX: Duration = Duration::from_millis(10);
/// How many polls there are in a usual wait.
pub const POLLS_PER_WAIT: u32 = 3;
/// So many writers all listen at the sequencer, and so many do if they have no node on their machines.
pub const FEW_WRITERS_MAX: usize = 16;
pub const REMOTE_LISTENERS_MAX: usize = 512;
/// A writer polls too when it has heard nothing for so many usual waits, and at least for this long.
pub const USUAL_WAITS_LISTENING: u32 = 3;
pub const LISTENING_PATIENCE_MIN: Duration = Duration::from_millis(20);
