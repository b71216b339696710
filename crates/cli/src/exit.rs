//! How the command ends: the message for an error, and an exit status that says whether anything changed.

use std::io::{self, ErrorKind};
use std::process::ExitCode;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock, mpsc};
use std::thread;
use std::time::Duration;

use farline_workers::{eprintln, interruption, printing};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM, SIGXFSZ};

/// A condition of an update did not hold.
pub const REFUSED: u8 = 3;
const MAY_HAVE_CHANGED: u8 = 4;
const SIGNAL_INTERVAL: Duration = Duration::from_millis(5);
const SAYING_LIMIT: Duration = Duration::from_secs(5);

/// For `--help`. The argument parser is what gives 2.
pub const STATUSES: &str = "\
Exit status:
  1  An error, other than that below
  2  A wrong command line
  3  An update was refused by one of its conditions
  4  A change failed, but all or part of it may have happened";

static HAS_HAD_CTRL_C: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

/// A limit on the size of files should fail a write, as a full disk does, and not end the process in mid-work.
pub fn outlive_a_file_size_limit() -> io::Result<()> {
    signal_hook::flag::register(SIGXFSZ, Arc::default()).map(drop)
}

/// For a short command that catches Ctrl-C. A shell stops its script only if the command dies of that.
pub fn pass_on_ctrl_c() -> io::Result<()> {
    signal_hook::flag::register(SIGINT, Arc::clone(&HAS_HAD_CTRL_C)).map(drop)
}

/// For a command whose work the nodes carry on, or that is safe to cut short anywhere. A signal still ends it at once,
/// but with `aftermath` said, and the status of a change that may have happened.
pub fn explain_any_signal(aftermath: &'static str) -> io::Result<()> {
    if !interruption::is_ignored(SIGINT) {
        pass_on_ctrl_c()?;
    }
    let heeded = [SIGINT, SIGHUP].into_iter().filter(|&signal| !interruption::is_ignored(signal));
    let interrupted = interruption::by_signals(heeded.chain([SIGTERM]))?;
    let watch = move || {
        while !interrupted.load(Ordering::Relaxed) {
            thread::sleep(SIGNAL_INTERVAL);
        }
        // Standard error may block, and must not keep the command alive.
        let (said, is_said) = mpsc::channel::<()>();
        let _ = thread::Builder::new().spawn(move || {
            eprintln!("farline: interrupted; {aftermath}");
            drop(said);
        });
        let _ = is_said.recv_timeout(SAYING_LIMIT);
        die_of_any_ctrl_c();
        signal_hook::low_level::exit(MAY_HAVE_CHANGED.into())
    };
    thread::Builder::new().name("signals".to_owned()).spawn(watch).map(drop)
}

/// Call this once all has been said.
pub fn die_of_any_ctrl_c() {
    if HAS_HAD_CTRL_C.load(Ordering::Relaxed) {
        let _ = signal_hook::low_level::emulate_default_handler(SIGINT);
    }
}

/// The status of a command that has done its work. If that was a change, the status must say how the change went
/// even though the output was lost, or a script would make it again.
pub fn after_printing(status: ExitCode, makes_a_change: bool) -> ExitCode {
    let Some(error) = printing::failure() else { return status };
    if makes_a_change {
        eprintln!("farline: the exit status tells the outcome, which could not be printed: {error}");
        status
    } else {
        eprintln!("farline: cannot print: {error}");
        ExitCode::FAILURE
    }
}

pub fn report(error: anyhow::Error) -> ExitCode {
    // A reader such as `head` has seen enough.
    let is_closed_pipe = |cause: &io::Error| cause.kind() == ErrorKind::BrokenPipe;
    if error.chain().count() > 1 || !error.downcast_ref().is_some_and(is_closed_pipe) {
        eprintln!("farline: {error:#}");
    }
    if error.downcast_ref().is_some_and(farline::Error::may_have_happened)
        || error.is::<farline_graph::InDoubt>()
    {
        MAY_HAVE_CHANGED.into()
    } else {
        ExitCode::FAILURE
    }
}
