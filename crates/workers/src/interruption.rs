//! Turns Ctrl-C and its like into a flag, so that a run can end in good order.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use farline::Options;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::flag;

/// A flag that a signal sets. No number of them ends the process, since `timeout` sends two at once.
pub fn by_any_signal() -> io::Result<Arc<AtomicBool>> {
    let interrupted = Arc::default();
    for signal in [SIGINT, SIGTERM].into_iter().chain((!is_under_nohup()).then_some(SIGHUP)) {
        flag::register(signal, Arc::clone(&interrupted))?;
    }
    Ok(interrupted)
}

/// Whether hangups are ignored. A handler would undo that, here and in the processes that this one starts.
fn is_under_nohup() -> bool {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let ignored = status.lines().find_map(|line| line.strip_prefix("SigIgn:"));
    ignored
        .and_then(|mask| u64::from_str_radix(mask.trim(), 16).ok())
        .is_some_and(|mask| mask >> (SIGHUP - 1) & 1 == 1)
}

/// Options for a client whose calls end at once when `interrupted` is set.
pub fn ending_calls(interrupted: &Arc<AtomicBool>) -> Options {
    let interrupted = Arc::clone(interrupted);
    Options {
        is_interrupted: Some(Box::new(move || interrupted.load(Ordering::Relaxed))),
        ..Options::default()
    }
}

/// A flag that the first signal sets. A second one ends the process at once.
pub fn by_first_signal() -> io::Result<Arc<AtomicBool>> {
    let interrupted = Arc::default();
    for signal in [SIGINT, SIGTERM] {
        flag::register_conditional_default(signal, Arc::clone(&interrupted))?;
        flag::register(signal, Arc::clone(&interrupted))?;
    }
    Ok(interrupted)
}
