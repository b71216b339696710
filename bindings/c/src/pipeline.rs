//! Many operations in flight at once.

use crate::arguments::{duration, slots};
use crate::client::{FarlineClient, enter};
use crate::error::{FARLINE_OK, FarlineError, give, guard, report};
use crate::read::{FarlineRecordId, FarlineRecords, FarlineSnapshot, record_set};
use crate::update::{FarlineOutcome, FarlineUpdate};
use farline::Completion;
use std::mem::MaybeUninit;

/// What a completion is of.
pub type FarlineCompletionKind = u32;
/// No operation is over.
pub const FARLINE_COMPLETION_NONE: FarlineCompletionKind = 0;
/// A read.
pub const FARLINE_COMPLETION_READ: FarlineCompletionKind = 1;
/// An update.
pub const FARLINE_COMPLETION_UPDATE: FarlineCompletionKind = 2;

/// A submitted operation that is over.
#[repr(C)]
#[derive(Default)]
pub struct FarlineCompletion {
    /// What it was.
    pub kind: FarlineCompletionKind,
    /// The operation's own error. farline_last_error() has its message.
    pub error: FarlineError,
    /// As submitted.
    pub tag: u64,
    /// For a read that succeeded: the records, which the caller must free. Otherwise null.
    pub records: Option<Box<FarlineRecords>>,
    /// For an update.
    pub outcome: FarlineOutcome,
}

impl FarlineCompletion {
    pub(crate) fn of(completion: Completion) -> FarlineCompletion {
        let nothing = FarlineCompletion::default();
        match completion {
            Completion::Read { tag, result } => FarlineCompletion {
                kind: FARLINE_COMPLETION_READ,
                error: result.as_ref().err().map_or(FARLINE_OK, report),
                tag,
                records: result.ok().map(|records| Box::new(FarlineRecords(records))),
                ..nothing
            },
            Completion::Update { tag, result } => FarlineCompletion {
                kind: FARLINE_COMPLETION_UPDATE,
                error: result.as_ref().err().map_or(FARLINE_OK, report),
                tag,
                outcome: FarlineOutcome::of(result.as_ref()),
                ..nothing
            },
        }
    }
}

/// Queues a read. Unless this fails, one completion with `tag` will follow. Operations that are in flight
/// together may take effect in any order.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_submit_read(
    client: Option<&FarlineClient>,
    tag: u64,
    set: *const FarlineRecordId,
    count: usize,
) -> FarlineError {
    // SAFETY: by the header's rules it is an array of that length.
    guard(|| enter(client)?.submit_read(tag, unsafe { record_set(set, count) }?))
}

/// As farline_submit_read, from the state of `snapshot`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_submit_read_at(
    client: Option<&FarlineClient>,
    tag: u64,
    snapshot: Option<&FarlineSnapshot>,
    set: *const FarlineRecordId,
    count: usize,
) -> FarlineError {
    guard(|| {
        // SAFETY: by the header's rules it is an array of that length.
        let set = unsafe { record_set(set, count) }?;
        enter(client)?.submit_read_at(tag, FarlineSnapshot::unpack(snapshot)?, set)
    })
}

/// Says that an update of these records' plain fields is likely to follow a read. Their locks are then taken beside
/// that read, which saves the update a round trip. Call it just before a blocking read, or just after submitting
/// reads. It is only a hint, so the update still needs its conditions.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_reserve(
    client: Option<&FarlineClient>,
    set: *const FarlineRecordId,
    count: usize,
) -> FarlineError {
    // SAFETY: by the header's rules it is an array of that length.
    guard(|| enter(client)?.reserve(unsafe { record_set(set, count) }?))
}

/// Queues a copy of an update. Unless this fails, one completion with `tag` will follow.
#[unsafe(no_mangle)]
pub extern "C" fn farline_submit_update(
    client: Option<&FarlineClient>,
    tag: u64,
    update: Option<&FarlineUpdate>,
) -> FarlineError {
    guard(|| enter(client)?.submit_update(tag, FarlineUpdate::whole(update)?))
}

/// Sends all that is queued, and receives. It returns once a completion is waiting, or after the wait.
#[unsafe(no_mangle)]
pub extern "C" fn farline_poll(client: Option<&FarlineClient>, wait_seconds: f64) -> FarlineError {
    guard(|| {
        enter(client)?.poll(duration("wait_seconds", wait_seconds)?);
        Ok(())
    })
}

/// The next operation that is over, without waiting.
#[unsafe(no_mangle)]
pub extern "C" fn farline_next_completion(
    client: Option<&FarlineClient>,
    completion: Option<&mut MaybeUninit<FarlineCompletion>>,
) -> FarlineError {
    give("completion", completion, || {
        Ok(enter(client)?.next_completion().map(FarlineCompletion::of).unwrap_or_default())
    })
}

/// Takes up to `capacity` operations that are over, without waiting, and says how many. It stops after one that has
/// an error, so that farline_last_error() has its message.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_next_completions(
    client: Option<&FarlineClient>,
    completions: *mut FarlineCompletion,
    capacity: usize,
    count: Option<&mut MaybeUninit<usize>>,
) -> FarlineError {
    give("count", count, || {
        // SAFETY: by the header's rules it is an array of that length.
        let (completions, mut client) =
            (unsafe { slots("completions", completions, capacity) }?, enter(client)?);
        let (mut count, mut error) = (0, FARLINE_OK);
        while count < capacity
            && error == FARLINE_OK
            && let Some(completion) = client.next_completion()
        {
            error = completions[count].write(FarlineCompletion::of(completion)).error;
            count += 1;
        }
        Ok(count)
    })
}

/// How many submitted operations have not been taken as completions.
#[unsafe(no_mangle)]
pub extern "C" fn farline_in_flight(
    client: Option<&FarlineClient>,
    count: Option<&mut MaybeUninit<usize>>,
) -> FarlineError {
    give("count", count, || Ok(enter(client)?.in_flight()))
}
