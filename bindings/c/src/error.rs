//! Errors as a code and a message, and the guard that stops panics at the boundary.

use crate::arguments::given;
use farline::Error;
use std::cell::{Cell, RefCell};
use std::ffi::{CString, c_char};
use std::mem::MaybeUninit;
use std::panic::{AssertUnwindSafe, catch_unwind};

/// Every error but FARLINE_UNKNOWN, FARLINE_PARTIAL, FARLINE_GROUP_CHANGED and FARLINE_BUG means that nothing has
/// changed, and nothing will.
pub type FarlineError = i32;
/// No error.
pub const FARLINE_OK: FarlineError = 0;
/// The call makes no sense: a null pointer, a wrong length or type, an id out of range.
pub const FARLINE_INVALID: FarlineError = 1;
/// There is no such table, or it has been dropped.
pub const FARLINE_NO_SUCH_TABLE: FarlineError = 2;
/// The name is taken.
pub const FARLINE_TABLE_EXISTS: FarlineError = 3;
/// The table does not fit in the nodes' memory.
pub const FARLINE_TOO_LARGE: FarlineError = 4;
/// Too many operations are in flight. Poll, and take some completions first.
pub const FARLINE_BUSY: FarlineError = 5;
/// The cluster was not found, or does not accept this client.
pub const FARLINE_CONNECT: FarlineError = 6;
/// The deadline passed, and the operation did not happen.
pub const FARLINE_TIMED_OUT: FarlineError = 7;
/// The deadline passed while the cluster could not be reached. The change may have happened, or may yet. An update does
/// so whole or not at all, and a load perhaps in part.
pub const FARLINE_UNKNOWN: FarlineError = 8;
/// Some of the snapshot's records are no longer kept.
pub const FARLINE_SNAPSHOT_TOO_OLD: FarlineError = 9;
/// A checkpoint, a verification or a restore did not get as far as changing anything.
pub const FARLINE_FAILED: FarlineError = 10;
/// The caller's own callback asked to stop.
pub const FARLINE_STOPPED: FarlineError = 11;
/// The library panicked. If the call had a client, that can only be freed.
pub const FARLINE_BUG: FarlineError = 12;
/// A load, a checkpoint or a restore stopped after it had changed something, or may have. It can be run again.
pub const FARLINE_PARTIAL: FarlineError = 13;
/// The record went with its shard's last complete replica, and an operator has given it up. The message names it.
pub const FARLINE_LOST: FarlineError = 14;
/// The process was stopped while it had the update, which did not happen in time.
pub const FARLINE_PAUSED: FarlineError = 15;
/// The change did not happen, because `farline stop` is saving the tables in order to end the nodes.
pub const FARLINE_CLUSTER_STOPPING: FarlineError = 16;
/// A member of the client's group was lost, or one has come or gone. Join the group again. An update that ends so did
/// not happen. Of a load, or of an update too large for one step, a part may have.
pub const FARLINE_GROUP_CHANGED: FarlineError = 17;
/// The cluster has been started anew, and has all that this client has seen. Connect anew, and open the tables again.
pub const FARLINE_WENT_BACK: FarlineError = 18;
/// The same, or it has been repaired, and it may lack changes that this client has read or has had acknowledged.
pub const FARLINE_WENT_BACK_LOST: FarlineError = 19;

thread_local! {
    static LAST_MESSAGE: RefCell<CString> = RefCell::default();
    static LAST_UPDATE_ID: Cell<u64> = const { Cell::new(0) };
}

/// What this thread's last error was. The text lasts until its next error.
#[unsafe(no_mangle)]
pub extern "C" fn farline_last_error() -> *const c_char {
    // A destructor may call this after the thread's own variables have gone.
    LAST_MESSAGE.try_with(|message| message.borrow().as_ptr()).unwrap_or(c"".as_ptr())
}

/// What to ask farline_outcome about, if this thread's last error was the FARLINE_UNKNOWN of a load or an update.
#[unsafe(no_mangle)]
pub extern "C" fn farline_last_update_id() -> u64 {
    LAST_UPDATE_ID.get()
}

/// Runs the body of a function that C has called.
pub(crate) fn guard(body: impl FnOnce() -> farline::Result<()>) -> FarlineError {
    // What a panic may leave half changed is a client, and its lock is then poisoned.
    match catch_unwind(AssertUnwindSafe(body)) {
        Ok(Ok(())) => FARLINE_OK,
        Ok(Err(error)) => report(&error),
        Err(panic) => {
            let text = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
            remember(format!("a bug in farline: {}", text.unwrap_or("it panicked")));
            FARLINE_BUG
        }
    }
}

/// As [`guard`], for a function whose result goes to the argument called `name`. That is checked first, so
/// that no work is done whose result would be lost.
pub(crate) fn give<T>(
    name: &str,
    result: Option<&mut MaybeUninit<T>>,
    body: impl FnOnce() -> farline::Result<T>,
) -> FarlineError {
    guard(|| {
        given(name, result)?.write(body()?);
        Ok(())
    })
}

/// Keeps the message for the caller, and returns the code.
pub(crate) fn report(error: &Error) -> FarlineError {
    remember(error.to_string());
    match error {
        Error::Invalid(_) => FARLINE_INVALID,
        Error::NoSuchTable(_) => FARLINE_NO_SUCH_TABLE,
        Error::TableExists(_) => FARLINE_TABLE_EXISTS,
        Error::TooLarge(_) => FARLINE_TOO_LARGE,
        Error::Busy => FARLINE_BUSY,
        Error::Connect { .. } => FARLINE_CONNECT,
        Error::TimedOut(_) => FARLINE_TIMED_OUT,
        Error::Unknown { update, .. } => {
            LAST_UPDATE_ID.set(update.map_or(0, u64::from));
            FARLINE_UNKNOWN
        }
        Error::Partial(_) => FARLINE_PARTIAL,
        Error::SnapshotTooOld => FARLINE_SNAPSHOT_TOO_OLD,
        Error::Lost { .. } => FARLINE_LOST,
        Error::Paused => FARLINE_PAUSED,
        Error::Stopping => FARLINE_CLUSTER_STOPPING,
        Error::GroupChanged { .. } => FARLINE_GROUP_CHANGED,
        Error::WentBack { lost: false } => FARLINE_WENT_BACK,
        Error::WentBack { lost: true } => FARLINE_WENT_BACK_LOST,
        Error::Io(_) => FARLINE_STOPPED,
        _ => FARLINE_FAILED,
    }
}

/// The error for a callback that returned `code`, and not zero.
pub(crate) fn stopped(callback: &str, code: i32) -> std::io::Error {
    std::io::Error::other(format!("`{callback}` returned {code}"))
}

fn remember(message: String) {
    let _ = LAST_MESSAGE.try_with(|last| last.replace(c_text(&message)));
}

pub(crate) fn c_text(text: &str) -> CString {
    CString::new(text.replace('\0', "\\0")).expect("no zero is left")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lost_record_has_a_code_of_its_own_and_is_named() {
        assert_eq!(guard(|| Err(Error::Lost { table: "graph".into(), id: 7 })), FARLINE_LOST);
        let message = LAST_MESSAGE.with_borrow(|message| message.to_str().unwrap().to_owned());
        assert!(message.starts_with("record 7 of table \"graph\" is lost"), "{message}");
    }

    #[test]
    fn a_panic_becomes_an_error_with_its_message() {
        let last = || LAST_MESSAGE.with_borrow(|message| message.to_str().unwrap().to_owned());
        assert_eq!((guard(|| panic!("plain")), last()), (FARLINE_BUG, "a bug in farline: plain".into()));
        let number = std::hint::black_box(7);
        assert_eq!((guard(|| panic!("\0{number}")), last()), (FARLINE_BUG, "a bug in farline: \\07".into()));
    }
}
