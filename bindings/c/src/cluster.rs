//! The cluster as a whole: status, draining, checkpoints. Reports are JSON, as the command prints them.

use crate::arguments::{array, given, invalid, text};
use crate::client::{FarlineClient, enter};
use crate::error::{FarlineError, c_text, give, guard};
use farline::Result;
use farline_admin::{Admin, Progress, Restore, RestoreTable};
use std::ffi::{CString, c_char, c_void};
use std::mem::MaybeUninit;

/// Told how far long work has come. It is always optional.
pub type FarlineObserver =
    Option<extern "C" fn(context: *mut c_void, stage: *const c_char, done_bytes: u64, total_bytes: u64)>;

/// What to restore, and how. All zeros is the default.
#[repr(C)]
pub struct FarlineRestore {
    /// Optional: the checkpoint's name. The default is that of the stop before this cluster.
    pub checkpoint: *const c_char,
    /// Copies of other nodes' data directories. Each node looks for these paths on its own machine.
    pub from: *const *const c_char,
    /// How many there are.
    pub from_count: usize,
    /// Unless 0: if the cluster has to be bootstrapped anew, go ahead with so many nodes.
    pub nodes: usize,
    /// Give up what the cluster holds, even if it is serving or could still recover.
    pub force: bool,
    /// State that the nodes which are out of reach have ended, and are not just cut off or paused. It is required
    /// after their machines have been restarted, and with `force` if they hold every replica of the witnesses' shard.
    pub confirm_ended: bool,
}

fn report<T: serde::Serialize>(
    json: Option<&mut MaybeUninit<*mut c_char>>,
    work: impl FnOnce() -> Result<T>,
) -> FarlineError {
    give("json", json, || {
        Ok(c_text(&serde_json::to_string(&work()?).expect("a report has only text for keys")).into_raw())
    })
}

fn observer(observe: FarlineObserver, context: *mut c_void) -> impl FnMut(Progress) {
    move |progress| {
        if let Some(observe) = observe {
            observe(context, c_text(progress.stage).as_ptr(), progress.done_bytes, progress.total_bytes);
        }
    }
}

/// Frees the `json` that one of the functions below gave.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_json_free(json: *mut c_char) {
    if !json.is_null() {
        // SAFETY: it came from `into_raw` in `report`, and the caller gives it up.
        drop(unsafe { CString::from_raw(json) });
    }
}

/// Asks the cluster how it is. The `state` of each node is "active" or "trailing". The `cause` of one that trails
/// is "late", "behind", "lost", "draining" or "drained", and that of the others is null.
#[unsafe(no_mangle)]
pub extern "C" fn farline_status(
    client: Option<&FarlineClient>,
    json: Option<&mut MaybeUninit<*mut c_char>>,
) -> FarlineError {
    report(json, || enter(client)?.status())
}

/// Has the node at `address`, as the status gives it, hand its shards over and leave.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_drain(
    client: Option<&FarlineClient>,
    address: *const c_char,
) -> FarlineError {
    guard(|| {
        // SAFETY: by the header's rules it is text.
        let address = unsafe { text("address", address) }?;
        let address =
            address.parse().or_else(|_| invalid(format!("{address:?} is not an IP address and port")))?;
        enter(client)?.drain(address)
    })
}

/// Saves all tables at one committed state, and returns when that is synced. The report's `copies` says on how
/// many machines each shard is: three, unless members trailed or failed.
#[unsafe(no_mangle)]
pub extern "C" fn farline_checkpoint(
    client: Option<&FarlineClient>,
    observe: FarlineObserver,
    context: *mut c_void,
    json: Option<&mut MaybeUninit<*mut c_char>>,
) -> FarlineError {
    report(json, || enter(client)?.checkpoint(observer(observe, context)))
}

/// As farline_checkpoint, which keeps two, but it keeps the latest `keep` checkpoints, counting this one.
#[unsafe(no_mangle)]
pub extern "C" fn farline_checkpoint_keeping(
    client: Option<&FarlineClient>,
    keep: usize,
    observe: FarlineObserver,
    context: *mut c_void,
    json: Option<&mut MaybeUninit<*mut c_char>>,
) -> FarlineError {
    report(json, || {
        let keep = keep.try_into().or_else(|_| invalid("keep must be at least 1".into()))?;
        enter(client)?.checkpoint_keeping(keep, observer(observe, context))
    })
}

/// Compares all replicas at one committed state. The report's `differences` is empty if all is well.
#[unsafe(no_mangle)]
pub extern "C" fn farline_verify(
    client: Option<&FarlineClient>,
    observe: FarlineObserver,
    context: *mut c_void,
    json: Option<&mut MaybeUninit<*mut c_char>>,
) -> FarlineError {
    report(json, || enter(client)?.verify(observer(observe, context)))
}

/// Brings back a checkpoint's tables. Clients must connect or open their tables again.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_restore(
    cluster: *const c_char,
    restore: Option<&FarlineRestore>,
    observe: FarlineObserver,
    context: *mut c_void,
    json: Option<&mut MaybeUninit<*mut c_char>>,
) -> FarlineError {
    report(json, || {
        // SAFETY: by the header's rules they are text, and a struct of text and arrays.
        let (cluster, restore) = unsafe { (text("cluster", cluster)?, settings(restore)?) };
        farline_admin::restore(cluster, &restore, observer(observe, context))
    })
}

/// Brings back one `table` from a checkpoint. The others stay as they are, and in use.
/// `new_name` is optional. Here `force` gives up only a table that has the name, which clients must then open again.
/// `nodes` and `confirm_ended` must be left zero.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn farline_restore_table(
    cluster: *const c_char,
    table: *const c_char,
    new_name: *const c_char,
    restore: Option<&FarlineRestore>,
    observe: FarlineObserver,
    context: *mut c_void,
    json: Option<&mut MaybeUninit<*mut c_char>>,
) -> FarlineError {
    report(json, || {
        // SAFETY: by the header's rules they are text, and a struct of text and arrays.
        let (cluster, table, new_name, restore) = unsafe {
            (
                text("cluster", cluster)?,
                text("table", table)?,
                optional("new_name", new_name)?,
                settings(restore)?,
            )
        };
        let Restore { checkpoint, from, force, nodes: None, confirm_ended: false } = restore else {
            return invalid("`nodes` and `confirm_ended` are only for a restore of all tables".into());
        };
        let restore = RestoreTable { table: table.into(), new_name, checkpoint, from, force };
        farline_admin::restore_table(cluster, &restore, observer(observe, context))
    })
}

/// # Safety
/// As for [`text`].
unsafe fn optional(name: &str, start: *const c_char) -> Result<Option<String>> {
    // SAFETY: the caller's promise is the one that is needed.
    (!start.is_null()).then(|| unsafe { text(name, start) }.map(Into::into)).transpose()
}

/// # Safety
/// Its pointers must be as its fields say.
unsafe fn settings(restore: Option<&FarlineRestore>) -> Result<Restore> {
    let &FarlineRestore { checkpoint, from, from_count, nodes, force, confirm_ended } =
        given("restore", restore)?;
    // SAFETY: the caller's promise is the one that is needed.
    let (checkpoint, from) = unsafe {
        let paths = array("from", from, from_count)?.iter().map(|&path| text("from[]", path).map(Into::into));
        (optional("checkpoint", checkpoint)?, paths.collect::<Result<_>>()?)
    };
    Ok(Restore { checkpoint, from, nodes: (nodes > 0).then_some(nodes), force, confirm_ended })
}
