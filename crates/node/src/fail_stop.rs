//! A node that finds an invariant broken stops, and does not answer.
//!
//! The agent serves reads on threads of its own. If a panic ended only the thread that it happened on, the
//! agent would go on serving memory that nobody vouches for. The cluster survives a node that is gone.

use crate::log_queue;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use std::time::Duration;

/// The same as for a panic on the main thread of any Rust program.
const EXIT_STATUS: i32 = 101;

/// A pipe that can be written to takes this much without blocking.
const MESSAGE_BYTES_MAX: usize = 4096;

/// A file always seems ready to be written to, but one on a disk that has hung blocks for ever.
pub const LAST_WORDS_LIMIT: Duration = Duration::from_secs(1);

/// Makes a panic on any thread but a steward's end the process, with no unwinding. There is no backtrace and no core dump,
/// since the agent would serve during the one, and its sockets would stay open during the other.
pub fn end_process_on_panic() {
    std::panic::set_hook(Box::new(|panic| {
        // Rust panics if a new thread is refused the memory for its signals' stack. That thread has done nothing yet,
        // and cannot be made to ask again. To whoever started it, it is one that hangs.
        while panic.payload_as_str().is_some_and(|text| text.contains("alternative stack")) {
            std::thread::sleep(Duration::MAX);
        }
        // A steward is a client, and vouches for no memory. It starts afresh, and its workers go on by themselves meanwhile.
        if std::thread::current().name().is_some_and(|name| name.starts_with(farline::steward::THREAD_PREFIX))
        {
            return log_without_waiting(format!("a steward starts afresh: it {panic}\n").as_bytes());
        }
        let _ = std::thread::Builder::new().spawn(|| {
            std::thread::sleep(LAST_WORDS_LIMIT);
            signal_hook::low_level::exit(EXIT_STATUS)
        });
        log_queue::take_lines().iter().for_each(|line| log_without_waiting(line));
        let thread = std::thread::current();
        let message = format!("the node stops: thread {} {panic}\n", thread.name().unwrap_or("?"));
        log_without_waiting(message.as_bytes());
        signal_hook::low_level::exit(EXIT_STATUS)
    }));
}

/// A lack of memory breaks no invariant, and may reach all nodes alike. So one that holds records does not end for it.
pub fn wait_if_refused_memory() {
    farline_verbs::shortage::wait_from_now_on(|| {
        log_without_waiting(
            b"the node waits for memory, and keeps its records: raise its limits with `prlimit --as --data`, \
              or free some memory\n",
        );
    });
}

/// Neither a full pipe nor another thread that holds the lock of standard error may keep the node alive.
fn log_without_waiting(message: &[u8]) {
    let log = std::io::stderr();
    if poll(&mut [PollFd::new(&log, PollFlags::OUT)], Some(&Timespec::default())) == Ok(1) {
        let _ = rustix::io::write(&log, &message[..message.len().min(MESSAGE_BYTES_MAX)]);
    }
}

#[cfg(test)]
mod tests {
    use crate::thread_pool::Threads;
    use farline_protocol::node::ThreadPool;
    use std::process::Command;
    use std::time::Duration;

    const IN_CHILD: &str = "FARLINE_TEST_PANICKING_LANE";

    #[test]
    fn a_thread_that_is_refused_memory_as_it_starts_does_not_end_the_node() {
        use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
        if std::env::var_os(IN_CHILD).is_some() {
            super::end_process_on_panic();
            super::wait_if_refused_memory();
            // The next thread gets this one's stack.
            std::thread::spawn(|| ()).join().unwrap();
            setrlimit(Resource::Data, Rlimit { current: Some(1), ..getrlimit(Resource::Data) }).unwrap();
            let _ = std::thread::Builder::new().spawn(|| ());
            std::thread::sleep(Duration::from_millis(500));
            signal_hook::low_level::exit(0);
        }
        let mut child = Command::new(std::env::current_exe().unwrap());
        let output = child.arg(std::thread::current().name().unwrap()).env(IN_CHILD, "").output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }

    /// Left to itself, the pool would catch the panic and hold it until the other lanes are done.
    #[test]
    fn a_panic_in_one_lane_does_not_wait_for_the_others() {
        if std::env::var_os(IN_CHILD).is_some() {
            super::end_process_on_panic();
            let outlive = || {
                std::thread::sleep(Duration::from_secs(20));
                std::process::exit(0)
            };
            let lanes: [Box<dyn FnOnce() + Send>; 2] = [Box::new(outlive), Box::new(|| panic!("broken"))];
            return Threads::start(2).unwrap().run(&mut lanes.into_iter());
        }
        let mut child = Command::new(std::env::current_exe().unwrap());
        let output = child.arg(std::thread::current().name().unwrap()).env(IN_CHILD, "").output().unwrap();
        let log = String::from_utf8_lossy(&output.stderr);
        assert!(log.contains("the node stops: thread applier-1 panicked"), "{log}");
        assert_eq!(output.status.code(), Some(super::EXIT_STATUS));
    }
}
