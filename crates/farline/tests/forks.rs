//! A child that is forked during another thread's first calls inherits no lock that it needs.
//!
//! Its allocator holds every thread of the process up, so this file has only one test.

#![expect(unsafe_code, reason = "an allocator can hold a thread at any step, and a `Command` need not fork")]

// It prepares for forks as it is loaded.
use farline as _;
use farline_config::ClusterName;
use nix::libc;
use rustix::net::{AddressFamily, SocketType, bind, getsockname, socket};
use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::{fs, thread};

static IS_HOLDING: AtomicBool = AtomicBool::new(false);
/// How many allocations have been held, and how many of those may go on.
static HELD: AtomicU64 = AtomicU64::new(0);
static RELEASED: AtomicU64 = AtomicU64::new(0);

thread_local!(static IS_FORKER: Cell<bool> = const { Cell::new(false) });

/// Rust's own `main` watches for stack overflows, unless these signals are taken. Every thread then takes a lock as it starts,
/// which no library can keep from a child. A program in Python or C has no such lock.
#[used]
// SAFETY: the loader calls each function in this section once, and this one only makes two system calls.
#[unsafe(link_section = ".init_array")]
static BEFORE_MAIN: extern "C" fn() = {
    extern "C" fn take_signals() {
        // SAFETY: a fault ends the process all the same.
        unsafe { _ = [libc::SIGSEGV, libc::SIGBUS].map(|signal| libc::signal(signal, libc::SIG_IGN)) };
    }
    take_signals
};

struct Holding;

#[global_allocator]
static ALLOCATOR: Holding = Holding;

// SAFETY: it only waits before it calls the system's allocator.
unsafe impl GlobalAlloc for Holding {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if IS_HOLDING.load(SeqCst) && !IS_FORKER.get() {
            let turn = HELD.fetch_add(1, SeqCst);
            while IS_HOLDING.load(SeqCst) && RELEASED.load(SeqCst) <= turn {
                thread::sleep(std::time::Duration::from_micros(50));
            }
        }
        // SAFETY: the caller's promises are passed on.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: likewise.
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// Returns whether `work` has ended well in a child.
fn ends_in_a_child(work: impl Fn() -> bool) -> bool {
    let mut status = 0;
    // SAFETY: the child never returns from here, and is ended if it hangs.
    unsafe {
        let child = libc::fork();
        if child == 0 {
            IS_HOLDING.store(false, SeqCst);
            libc::alarm(30);
            libc::_exit(i32::from(!work()));
        }
        libc::waitpid(child, &raw mut status, 0) == child && status == 0
    }
}

#[test]
fn a_child_can_ask_etcd_at_whichever_allocation_of_the_first_request_it_is_forked() {
    // It is bound and does not listen, so every request fails at once.
    let closed = socket(AddressFamily::INET, SocketType::STREAM, None).unwrap();
    bind(&closed, &SocketAddr::from(([127, 0, 0, 1], 0))).unwrap();
    let address = SocketAddr::try_from(getsockname(&closed).unwrap()).unwrap();
    let cluster: ClusterName = format!("etcd://{address}/forks").parse().unwrap();
    // A request whose thread hangs fails too, but as unanswered.
    let ask = || {
        let mut store = cluster.config_store();
        (0..4).any(|_| store.read().is_err_and(|error| error.to_string().contains("refused")))
    };
    // The request's own thread outlives the call if the forks use its time up.
    let has_request = || {
        let names = fs::read_dir("/proc/self/task").unwrap().flatten().map(|it| it.path().join("comm"));
        names.flat_map(fs::read_to_string).any(|name| name == "etcd\n")
    };
    IS_FORKER.set(true);
    IS_HOLDING.store(true, SeqCst);
    let mut all_ended = true;
    thread::scope(|scope| {
        let first = scope.spawn(ask);
        while all_ended && (!first.is_finished() || has_request()) {
            if HELD.load(SeqCst) > RELEASED.load(SeqCst) {
                all_ended = ends_in_a_child(ask);
                RELEASED.fetch_add(1, SeqCst);
            }
        }
        IS_HOLDING.store(false, SeqCst);
    });
    assert!(all_ended, "the child that was forked at allocation {RELEASED:?} could not ask");
    assert!(RELEASED.load(SeqCst) > 20, "only {RELEASED:?} children were forked");
}
