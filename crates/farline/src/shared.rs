//! A client's [`Driver`], behind the lock at which the program and the [attendant](crate::attendant) take turns.
//!
//! The program holds the lock only for the library's own work and waits, never while it runs code of its own. Whoever
//! lets go says when the next turn is *due*, so the attendant leaves the lock alone until the program has missed that.

use crate::attendant::Attendant;
use crate::clock::AtomicTime;
use crate::driver::Driver;
use farline_protocol::Time;
use farline_protocol::timing::GAP_MIN;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::AtomicUsize;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, TryLockError};
use std::time::Duration;

/// A program that has not polled for this long is away. One that waits in a call takes its turns more often.
pub(crate) const TAKEOVER_AFTER: Duration = GAP_MIN;
/// The attendant never waits on a client's sockets, since a program that came back would have to wait for it. It takes
/// turns at a pace between these two, which slows while nothing is sent or answered.
pub(crate) const TOP_PACE: Duration = Duration::from_millis(1);
pub(crate) const SLOWEST_PACE: Duration = Duration::from_millis(10);

pub(crate) struct Shared {
    driver: Mutex<Driver>,
    /// Held by a [third thread](crate::Submitted) while it waits for the driver, so that a long call lets it in.
    turnstile: Mutex<()>,
    /// How many completions such threads have taken.
    pub taken_aside: AtomicUsize,
    due: AtomicTime,
    pub attendant: Arc<Attendant>,
    process: u32,
}

impl Shared {
    pub fn enrol(driver: Driver, attendant: Arc<Attendant>) -> Arc<Shared> {
        let shared = Arc::new(Shared {
            driver: Mutex::new(driver),
            turnstile: Mutex::default(),
            taken_aside: AtomicUsize::new(0),
            due: AtomicTime::default(),
            attendant,
            process: std::process::id(),
        });
        shared.due.set(Time::MAX);
        shared.attendant.enrol(&shared);
        shared
    }

    #[inline]
    pub fn lock(&self) -> MutexGuard<'_, Driver> {
        self.driver.try_lock().unwrap_or_else(|refusal| {
            drop(refusal);
            self.wait_for_lock()
        })
    }

    /// A panic in the program's own `on_commit_step` leaves the driver whole.
    #[cold]
    fn wait_for_lock(&self) -> MutexGuard<'_, Driver> {
        assert!(self.process == std::process::id(), "a forked process must make a client of its own");
        let driver = self.driver.lock().unwrap_or_else(PoisonError::into_inner);
        assert!(!driver.is_with_attendant, "the client has met a bug while the program was away");
        self.driver.clear_poison();
        driver
    }

    /// Takes the lock ahead of a long call, which lets go of it [when it is wanted](Self::is_wanted).
    pub fn lock_in_line(&self) -> MutexGuard<'_, Driver> {
        let _in_line = self.turnstile.lock();
        self.lock()
    }

    /// The driver, unless this is a forked child or the client has met a bug.
    pub fn lock_if_sound(&self) -> Option<MutexGuard<'_, Driver>> {
        (self.process == std::process::id()).then(|| self.driver.lock().ok())?
    }

    pub fn is_wanted(&self) -> bool {
        matches!(self.turnstile.try_lock(), Err(TryLockError::WouldBlock))
    }

    pub fn due(&self) -> Time {
        self.due.get()
    }

    /// Has the attendant take over, unless the program takes another turn soon.
    #[inline]
    pub fn expect_program(&self, driver: &mut Driver) {
        self.plan_turn(driver, TAKEOVER_AFTER);
    }

    fn plan_turn(&self, driver: &mut Driver, rest: Duration) {
        let idle_until = driver.engine.idle_until();
        driver.is_watched = idle_until.is_none();
        let due = idle_until.unwrap_or_default().max(driver.clock.now() + rest + driver.engine.rest());
        self.due.set(due);
        self.attendant.be_awake_by(due);
    }

    /// The attendant's turn, unless the program is in a call.
    pub fn stand_in(&self) {
        let turn = || {
            let Ok(mut driver) = self.driver.try_lock() else { return };
            driver.is_with_attendant = true;
            let quiet = driver.take_turn();
            self.plan_turn(&mut driver, (quiet / 2).clamp(TOP_PACE, SLOWEST_PACE));
            driver.is_with_attendant = false;
        };
        // The other clients carry on, and this one's next call reports the bug.
        if catch_unwind(AssertUnwindSafe(turn)).is_err() {
            self.due.set(Time::MAX);
        }
    }
}
