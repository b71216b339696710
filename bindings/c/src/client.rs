//! Connecting, and what a client says of itself.

use crate::arguments::{chosen, duration, given, invalid, text};
use crate::error::{FarlineError, give, guard};
use crate::turn::Turn;
use farline::{Caller, Client, Options, Result, Route};
use std::ffi::{c_char, c_void};
use std::mem::MaybeUninit;
use std::sync::{Arc, MutexGuard, TryLockError};

/// A connection to a cluster. While the program is away, a thread of the library carries its operations on.
pub struct FarlineClient {
    pub(crate) connection: Arc<Turn<Client>>,
    /// That of the group's view whose handle this is.
    pub(crate) caller: Option<Caller>,
}

/// How a client's requests reach the nodes.
pub type FarlineRoute = u32;
/// As FARLINE_ROUTE says; without that, shared if a node runs on this machine, and otherwise direct.
pub const FARLINE_ROUTE_AUTO: FarlineRoute = 0;
/// Over a link of its own to each node.
pub const FARLINE_ROUTE_DIRECT: FarlineRoute = 1;
/// Through the agent of one node.
pub const FARLINE_ROUTE_SHARED: FarlineRoute = 2;

/// A step of a commit.
pub type FarlineCommitStep = u32;
/// Take the locks.
pub const FARLINE_STEP_LOCK: FarlineCommitStep = 0;
/// Write the changes to every replica.
pub const FARLINE_STEP_POST: FarlineCommitStep = 1;
/// Tell the sequencer.
pub const FARLINE_STEP_READY: FarlineCommitStep = 2;
/// Ask whether the cut has closed.
pub const FARLINE_STEP_WAIT: FarlineCommitStep = 3;

/// How to connect. Start from farline_default_options().
#[repr(C)]
pub struct FarlineOptions {
    /// How long any call may take.
    pub timeout_seconds: f64,
    /// How requests reach the nodes.
    pub route: FarlineRoute,
    // It saves the caller from handling a pause. It is off because it gives up the 2 s of promise 4: when this was
    // the rule, 36 of 48 writers that had been paused for 3 or 10 s had their updates take effect on waking
    // (journal/paused-writers.md). Turn it on when nobody acts on an update's absence, as in Louvain.
    /// Whether an update is sent again after a long pause, however late, where it would end with FARLINE_PAUSED.
    pub resend_after_pause: bool,
    // This and the next are unset for the reasons that `farline::Options` gives, with their gains and uses
    // (journal/paused-writers.md and journal/python.md).
    /// Optional, for tracing and fault tests: called as each step of a commit is about to be sent.
    /// With this set, updates move only during the client's calls.
    pub on_commit_step: Option<extern "C" fn(context: *mut c_void, step: FarlineCommitStep)>,
    /// Optional: asked about 20 times a second while the client waits. While it says yes, every operation
    /// ends at once as though its deadline had passed.
    pub is_interrupted: Option<extern "C" fn(context: *mut c_void) -> bool>,
    /// Passed to both, on the thread that is calling the client, for as long as the client lives.
    pub context: *mut c_void,
}

/// What a client has seen so far.
#[repr(C)]
pub struct FarlineCounters {
    /// Records that arrived torn, and were fetched again.
    pub torn_reads: u64,
    /// Extra round trips that reads made, for records that were changing.
    pub extra_trips: u64,
    /// Updates on contended records that were handed to the combiner.
    pub forwarded: u64,
    /// Times that an update found a lock taken.
    pub lock_conflicts: u64,
    /// Times that this client had to join again with updates in flight.
    pub evictions: u64,
    /// Requests that a node rejected because this client had been evicted.
    pub late_writes_rejected: u64,
    /// Bytes sent and received.
    pub wire_bytes: u64,
}

/// The client, for the length of one call.
pub(crate) fn enter(client: Option<&FarlineClient>) -> Result<MutexGuard<'_, Client>> {
    let handle = given("client", client)?;
    let mut client = handle.connection.try_lock().or_else(|error| match error {
        TryLockError::WouldBlock => {
            invalid("the client is in another call, on this thread or another".into())
        }
        TryLockError::Poisoned(_) => invalid("the client has met a bug, and can only be freed".into()),
    })?;
    client.call_as(handle.caller);
    Ok(client)
}

fn boxed(client: Client) -> Box<FarlineClient> {
    Box::new(FarlineClient { connection: Arc::new(Turn::new(client)), caller: None })
}

/// The options that farline_connect uses.
#[unsafe(no_mangle)]
pub extern "C" fn farline_default_options() -> FarlineOptions {
    FarlineOptions {
        timeout_seconds: Options::default().timeout.as_secs_f64(),
        route: FARLINE_ROUTE_AUTO,
        resend_after_pause: false,
        on_commit_step: None,
        is_interrupted: None,
        context: std::ptr::null_mut(),
    }
}

/// Connects to the cluster that FARLINE_CLUSTER names.
#[unsafe(no_mangle)]
pub extern "C" fn farline_from_environment(
    client: Option<&mut MaybeUninit<Box<FarlineClient>>>,
) -> FarlineError {
    give("client", client, || Ok(boxed(Client::from_environment()?)))
}

/// Connects to a cluster: a directory, or `etcd://host:port,.../name`. It waits until that serves.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_connect(
    cluster: *const c_char,
    client: Option<&mut MaybeUninit<Box<FarlineClient>>>,
) -> FarlineError {
    // SAFETY: both functions are under the header's rules.
    unsafe { farline_connect_with(cluster, Some(&farline_default_options()), client) }
}

/// As farline_connect, with other options than the defaults.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_connect_with(
    cluster: *const c_char,
    options: Option<&FarlineOptions>,
    client: Option<&mut MaybeUninit<Box<FarlineClient>>>,
) -> FarlineError {
    guard(|| {
        // SAFETY: by the header's rules it is text.
        let cluster = unsafe { text("cluster", cluster) }?;
        let (wanted, client) = (given("options", options)?, given("client", client)?);
        // As a number it may move between threads with the client, which only ever hands it back.
        let address = wanted.context.expose_provenance();
        let context = move || std::ptr::with_exposed_provenance_mut(address);
        let options = Options {
            timeout: duration("timeout_seconds", wanted.timeout_seconds)?,
            route: chosen("route", &[Route::Auto, Route::Direct, Route::Shared], wanted.route)?,
            resend_after_pause: wanted.resend_after_pause,
            timeout_skips_stops: false,
            on_commit_step: wanted
                .on_commit_step
                .map(|call| Box::new(move |step: farline::CommitStep| call(context(), step as u32)) as _),
            is_interrupted: wanted.is_interrupted.map(|call| Box::new(move || call(context())) as _),
        };
        client.write(boxed(Client::connect_with(cluster, options)?));
        Ok(())
    })
}

/// Ends a client, which must be in no call. Updates in flight happen whole or not at all.
/// If it has joined a group, its connection lasts until that is freed too.
#[unsafe(no_mangle)]
pub extern "C" fn farline_client_free(client: Option<Box<FarlineClient>>) {
    guard(|| {
        // That of a view is its group's to free.
        match client {
            Some(client) if client.caller.is_some() => std::mem::forget(client),
            client => drop(client),
        }
        Ok(())
    });
}

/// Sets how long the operations submitted from now on may take.
#[unsafe(no_mangle)]
pub extern "C" fn farline_set_timeout(client: Option<&FarlineClient>, seconds: f64) -> FarlineError {
    guard(|| {
        enter(client)?.set_timeout(duration("seconds", seconds)?);
        Ok(())
    })
}

/// Waits until every change that any client had seen before this call is on the disks of three machines. It then outlasts a
/// power cut. After FARLINE_TIMED_OUT, the message says what it was waiting for.
#[unsafe(no_mangle)]
pub extern "C" fn farline_sync(client: Option<&FarlineClient>) -> FarlineError {
    guard(|| enter(client)?.sync())
}

/// What this client has seen so far.
#[unsafe(no_mangle)]
pub extern "C" fn farline_counters(
    client: Option<&FarlineClient>,
    counters: Option<&mut MaybeUninit<FarlineCounters>>,
) -> FarlineError {
    give("counters", counters, || {
        let seen = enter(client)?.counters();
        Ok(FarlineCounters {
            torn_reads: seen.torn_reads,
            extra_trips: seen.extra_trips,
            forwarded: seen.forwarded,
            lock_conflicts: seen.lock_conflicts,
            evictions: seen.evictions,
            late_writes_rejected: seen.late_writes_rejected,
            wire_bytes: seen.wire_bytes,
        })
    })
}
