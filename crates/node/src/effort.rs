//! Asks the kernel how long the node's threads have run, and how long they have waited for a core.

use farline_protocol::message::Effort;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

/// Several turns of a crowded thread, and yet soon over once the process is being stopped.
const SPAN: Duration = Duration::from_millis(250);

struct Thread {
    statistics: File,
    /// For how long it had run and waited, when last read.
    times: [Duration; 2],
}

fn read_times(statistics: &File) -> Option<[Duration; 2]> {
    let mut text = [0; 64];
    let length = statistics.read_at(&mut text, 0).ok()?;
    let mut nanoseconds = str::from_utf8(&text[..length]).ok()?.split(' ').map(str::parse);
    Some([nanoseconds.next()?.ok()?, nanoseconds.next()?.ok()?].map(Duration::from_nanos))
}

impl Thread {
    fn effort(&mut self, span: Duration) -> Option<Effort> {
        let before = std::mem::replace(&mut self.times, read_times(&self.statistics)?);
        let each_second = |index: usize| {
            (1e6 * self.times[index].saturating_sub(before[index]).div_duration_f64(span)) as u32
        };
        Some(Effort { running_microseconds: each_second(0), waiting_microseconds: each_second(1) })
    }
}

pub struct Gauge {
    threads: Vec<Thread>,
    read_at: Instant,
}

impl Gauge {
    /// Watches the threads that the process has now.
    pub fn new() -> Gauge {
        let open = |task: fs::DirEntry| {
            let statistics = File::open(task.path().join("schedstat")).ok()?;
            Some(Thread { times: read_times(&statistics)?, statistics })
        };
        let threads: Vec<_> =
            fs::read_dir("/proc/self/task").into_iter().flatten().flatten().filter_map(open).collect();
        if threads.is_empty() {
            tracing::warn!("the kernel does not say how busy this node is, so overload may get it dropped");
        }
        Gauge { threads, read_at: Instant::now() }
    }

    /// That of the busiest thread since the last one given, unless that was too short a time ago.
    pub fn next_effort(&mut self) -> Option<Effort> {
        let span = self.read_at.elapsed();
        if span < SPAN {
            return None;
        }
        self.read_at += span;
        self.threads
            .iter_mut()
            .filter_map(|thread| thread.effort(span))
            .max_by_key(|effort| effort.wanted_microseconds())
    }
}
