//! Turns Ctrl-C and its like into a flag, so that a run can end in good order.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use farline::Options;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::flag;

/// How long a program has to end in good order, before another signal ends it at once.
const GRACE: Duration = Duration::from_secs(5);
const LOOK_INTERVAL: Duration = Duration::from_millis(100);

/// A flag that a signal sets. More of them do nothing at first, since `timeout` sends two at once. But a program may be
/// stuck in a file or a pipe, where it never looks at the flag, so one that comes much later ends the process.
pub fn by_any_signal() -> io::Result<Arc<AtomicBool>> {
    // A handler would undo `nohup`, here and in the processes that this one starts.
    by_signals([SIGINT, SIGTERM].into_iter().chain((!is_ignored(SIGHUP)).then_some(SIGHUP)))
}

/// As [`by_any_signal`], for these alone.
pub fn by_signals(signals: impl Iterator<Item = i32>) -> io::Result<Arc<AtomicBool>> {
    let (interrupted, is_overdue) = (Arc::<AtomicBool>::default(), Arc::default());
    for signal in signals {
        flag::register_conditional_default(signal, Arc::clone(&is_overdue))?;
        flag::register(signal, Arc::clone(&interrupted))?;
    }
    let has_come = Arc::clone(&interrupted);
    let time_grace = move || {
        while !has_come.load(Ordering::Relaxed) {
            thread::sleep(LOOK_INTERVAL);
        }
        thread::sleep(GRACE);
        is_overdue.store(true, Ordering::Relaxed);
    };
    // A program that is short of threads can do without.
    let _ = thread::Builder::new().name("grace".into()).spawn(time_grace);
    Ok(interrupted)
}

/// Whether this process ignores a signal, as `nohup` or a script's `&` has it do.
pub fn is_ignored(signal: i32) -> bool {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let ignored = status.lines().find_map(|line| line.strip_prefix("SigIgn:"));
    ignored
        .and_then(|mask| u64::from_str_radix(mask.trim(), 16).ok())
        .is_some_and(|mask| mask >> (signal - 1) & 1 == 1)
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
