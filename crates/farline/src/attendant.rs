//! The threads that stand in for a program while it is away from its clients. All the clients of a process share them.
//!
//! The *watcher* only notes that the process runs, so that work is never taken for a [stop](crate::stops), however long
//! a turn of any client takes. It sleeps while nothing is in hand. When it finds that a client has missed its turn, it
//! has the *carrier* take that. A program that keeps polling never needs a carrier, and none is started for it.
//!
//! With no carrier to be had, the watcher takes the turns. With no watcher, operations move only in calls, and the time
//! between those counts as a stop. Both threads end with the last client.

use crate::clock::{AtomicTime, Clock, since_boot};
use crate::lookout::Lookout;
use crate::shared::{SLOWEST_PACE, Shared, TAKEOVER_AFTER, TOP_PACE};
use crate::stops::Stops;
use farline_protocol::Time;
use farline_protocol::timing::EXPIRY_INTERVAL;
use farline_transport::Waker;
use nix::sys::signal::{SigSet, SigmaskHow, Signal};
use once_cell::race::OnceBox;
use rustix::event::{Timespec, poll};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, LazyLock, Mutex, MutexGuard, OnceLock, PoisonError, Weak};
use std::thread::{self, Thread};
use std::time::Duration;

/// Short enough that the watcher's own sleep is no gap.
const LOOK_INTERVAL: Duration = EXPIRY_INTERVAL;

/// Keeps the threads alive.
#[derive(Debug)]
pub(crate) struct Attendant(Arc<Duties>);

#[derive(Debug, Default)]
struct Duties {
    /// When the clock of all the clients started, since the machine's boot.
    origin: Duration,
    stops: Stops,
    clients: Mutex<Vec<Weak<Shared>>>,
    /// How many pieces of work are [in hand](crate::in_hand).
    works: AtomicUsize,
    /// Zero while the watcher keeps looking.
    asleep_until: AtomicTime,
    is_over: AtomicBool,
    /// Once there is a watcher.
    waker: OnceLock<Waker>,
}

/// Where a process keeps its attendant. A forked child has none of its parent's threads, and one of them may have held
/// the lock. So it adds a place of its own to the chain, which takes no lock.
struct Place {
    process: u32,
    attendant: Mutex<Weak<Attendant>>,
    child: OnceBox<Place>,
}

impl Place {
    fn of_this_process() -> &'static Place {
        static FIRST: OnceBox<Place> = OnceBox::new();
        let (process, mut link) = (std::process::id(), &FIRST);
        loop {
            let place = link.get_or_init(|| {
                Box::new(Place { process, attendant: Mutex::default(), child: OnceBox::new() })
            });
            if place.process == process && place.child.get().is_none() {
                return place;
            }
            link = &place.child;
        }
    }
}

impl Attendant {
    /// If it has no watcher, this tries to start one.
    pub fn of_this_process() -> Arc<Attendant> {
        let mut kept = Place::of_this_process().attendant.lock().unwrap_or_else(PoisonError::into_inner);
        let new = || Arc::new(Attendant(Arc::new(Duties { origin: since_boot(), ..Duties::default() })));
        let attendant = kept.upgrade().unwrap_or_else(new);
        *kept = Arc::downgrade(&attendant);
        if attendant.0.waker.get().is_none()
            && let Ok(waker) = Waker::new()
            && let own = waker.clone()
            && attendant.0.spawn("farline-watcher", move |duties| duties.watch(&own)).is_some()
        {
            attendant.0.waker.get_or_init(|| waker).wake();
        }
        attendant
    }

    pub fn clock(&self) -> Clock {
        Clock::since(self.0.origin)
    }

    #[inline]
    pub fn stops(&self) -> &Stops {
        &self.0.stops
    }

    /// Notes that the process runs, and returns the time.
    pub fn note_now(&self) -> Time {
        self.0.note_now()
    }

    /// Looks after `client` for as long as that exists.
    pub fn enrol(&self, client: &Arc<Shared>) {
        let mut clients = self.0.clients();
        clients.retain(|known| known.strong_count() > 0);
        clients.push(Arc::downgrade(client));
    }

    pub fn begin_work(&self) {
        self.0.works.fetch_add(1, SeqCst);
        self.be_awake_by(Time::ZERO);
    }

    pub fn end_work(&self) {
        self.0.works.fetch_sub(1, SeqCst);
    }

    /// To be called once the reason is there for the watcher to find. It costs a system call only if that sleeps.
    #[inline]
    pub fn be_awake_by(&self, moment: Time) {
        if moment < self.0.asleep_until.get() {
            self.0.waker.get().inspect(|waker| waker.wake());
        }
    }
}

impl Drop for Attendant {
    fn drop(&mut self) {
        self.0.is_over.store(true, SeqCst);
        self.0.waker.get().inspect(|waker| waker.wake());
    }
}

impl Duties {
    /// It sleeps only in `poll`. A freezer may take a thread in an ordinary sleep as it lies, which the lookout would miss.
    fn watch(self: Arc<Duties>, waker: &Waker) {
        let carrier = LazyLock::new(|| self.spawn("farline-carrier", Duties::carry));
        let mut lookout = Lookout::new(&self.stops, || self.now());
        let interval = Timespec::try_from(LOOK_INTERVAL).expect("it is short");
        while !self.is_over.load(SeqCst) {
            let now = lookout.around(|| _ = poll(&mut [], Some(&interval)));
            let due = self.next_turn(Time::ZERO);
            if due <= now {
                carrier.as_ref().map_or_else(|| self.take_turns(now), Thread::unpark);
            } else if self.has_nothing_in_hand(now, due) {
                lookout.around(|| self.sleep(now, waker));
            }
        }
        LazyLock::get(&carrier).and_then(Option::as_ref).inspect(|carrier| carrier.unpark());
    }

    /// A client with operations under way has its next turn soon, unless it rests in a crowd. So does the watcher then.
    fn has_nothing_in_hand(&self, now: Time, due: Time) -> bool {
        self.works.load(SeqCst) == 0 && due > now + 2 * TAKEOVER_AFTER
    }

    /// Whoever brings work after the look that this takes finds the watcher asleep, and wakes it.
    fn sleep(&self, now: Time, waker: &Waker) {
        self.asleep_until.set(Time::MAX);
        let due = self.next_turn(Time::ZERO);
        if self.has_nothing_in_hand(now, due) {
            self.asleep_until.set(due);
            waker.wait(due - now);
        }
        self.asleep_until.set(Time::ZERO);
    }

    fn carry(self: Arc<Duties>) {
        while !self.is_over.load(SeqCst) {
            let began = self.now();
            self.take_turns(began);
            // A client that is still due is in a call. The watcher says when to try that one again.
            match self.next_turn(began).saturating_sub(self.now()) {
                rest if rest <= SLOWEST_PACE => thread::sleep(rest.max(TOP_PACE)),
                _ => thread::park(),
            }
        }
    }

    fn take_turns(&self, now: Time) {
        self.living_clients()
            .iter()
            .filter(|client| client.due() <= now)
            .for_each(|client| client.stand_in());
    }

    /// The first that is due from this moment on.
    fn next_turn(&self, from: Time) -> Time {
        let dues = self.living_clients().into_iter().map(|client| client.due());
        dues.filter(|&due| due >= from).min().unwrap_or(Time::MAX)
    }

    fn living_clients(&self) -> Vec<Arc<Shared>> {
        self.clients().iter().filter_map(Weak::upgrade).collect()
    }

    fn clients(&self) -> MutexGuard<'_, Vec<Weak<Shared>>> {
        self.clients.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn now(&self) -> Time {
        since_boot() - self.origin
    }

    fn note_now(&self) -> Time {
        let now = self.now();
        self.stops.note(now);
        now
    }

    /// The thread takes none of the program's signals, not even in its first moment. It keeps those of its own faults.
    fn spawn(
        self: &Arc<Duties>,
        name: &str,
        work: impl FnOnce(Arc<Duties>) + Send + 'static,
    ) -> Option<Thread> {
        let (duties, mut blocked) = (Arc::clone(self), SigSet::all());
        [Signal::SIGSEGV, Signal::SIGBUS].into_iter().for_each(|fault| blocked.remove(fault));
        let before = blocked.thread_swap_mask(SigmaskHow::SIG_BLOCK).expect("the mask is valid");
        let spawned = thread::Builder::new().name(name.into()).spawn(move || work(duties));
        before.thread_set_mask().expect("the mask is valid");
        spawned.ok().map(|handle| handle.thread().clone())
    }
}
