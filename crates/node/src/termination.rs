//! SIGTERM ends a node, but gives it a moment to sync its redo log, and to leave word of its end.
//! A reboot and a container's removal both send it.

use crate::fail_stop::LAST_WORDS_LIMIT;
use signal_hook::consts::SIGTERM;
use signal_hook::iterator::Signals;
use signal_hook::low_level;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

/// From the signal on, the process has a second left.
pub struct Termination(Arc<AtomicBool>);

impl Termination {
    /// Has `tell` called when the signal comes.
    pub fn catch(tell: impl FnOnce() + Send + 'static) -> std::io::Result<Termination> {
        let (mut signals, is_asked) = (Signals::new([SIGTERM])?, Arc::<AtomicBool>::default());
        let termination = Termination(Arc::clone(&is_asked));
        std::thread::Builder::new().name("termination".into()).spawn(move || {
            signals.forever().next();
            is_asked.store(true, Ordering::Relaxed);
            tell();
            std::thread::sleep(LAST_WORDS_LIMIT);
            Termination::end_process()
        })?;
        Ok(termination)
    }

    /// Whether it has come.
    pub fn is_asked(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }

    /// Ends it as the signal would have. The first process of a container cannot die of one, and gives a shell's status for it.
    pub fn end_process() -> ! {
        if std::process::id() != 1 {
            let _ = low_level::emulate_default_handler(SIGTERM);
        }
        low_level::exit(128 + SIGTERM)
    }
}
