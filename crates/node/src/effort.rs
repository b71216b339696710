//! Asks the kernel how long the node's threads have run and waited for a core, and how busy the cores were.

use farline_protocol::wire::message::Effort;
use rustix::thread::{CpuSet, sched_getaffinity};
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

/// Several turns of a crowded thread, and yet soon over once the process is being stopped.
const SPAN: Duration = Duration::from_millis(250);

/// For how long a thread has run, and for how long it has waited for a core.
fn thread_nanoseconds(statistics: &File) -> Option<[u64; 2]> {
    let mut text = [0; 64];
    let length = statistics.read_at(&mut text, 0).ok()?;
    let mut numbers = str::from_utf8(&text[..length]).ok()?.split(' ').map(str::parse);
    Some([numbers.next()?.ok()?, numbers.next()?.ok()?])
}

/// For how long the `allowed` cores have been busy, and for how long they have been up, from `/proc/stat`.
/// Work of low priority gives way, and so counts as none.
fn core_ticks(statistics: impl BufRead, allowed: &CpuSet) -> [u64; 2] {
    let ticks_of = |line: String| {
        let numbers = line.strip_prefix("cpu")?.split(' ').map(|number| number.parse().ok());
        let numbers: Vec<u64> = numbers.collect::<Option<_>>()?;
        let &[core, user, nice, system, idle, disk, hard, soft, stolen, ..] = &numbers[..] else {
            return None;
        };
        let busy = user + system + hard + soft + stolen;
        (core < CpuSet::MAX_CPU as u64 && allowed.is_set(core as usize))
            .then_some([busy, busy + nice + idle + disk])
    };
    let lines = statistics.lines().map_while(Result::ok).take_while(|line| line.starts_with("cpu"));
    lines.filter_map(ticks_of).fold([0; 2], |sum, ticks| [sum[0] + ticks[0], sum[1] + ticks[1]])
}

fn own_core_ticks() -> Option<[u64; 2]> {
    Some(core_ticks(BufReader::new(File::open("/proc/stat").ok()?), &sched_getaffinity(None).ok()?))
}

/// By how much two counters have risen. If they cannot be read, they have not.
fn advance(counters: &mut [u64; 2], now: Option<[u64; 2]>) -> [u64; 2] {
    let before = std::mem::replace(counters, now.unwrap_or(*counters));
    [0, 1].map(|index| counters[index].saturating_sub(before[index]))
}

fn permille(part: u64, whole: u64) -> u16 {
    (1e3 * part as f64 / whole.max(1) as f64).round() as u16
}

pub struct Gauge {
    threads: Vec<(File, [u64; 2])>,
    core_ticks: [u64; 2],
    read_at: Instant,
}

impl Gauge {
    /// Watches the threads that the process has now.
    pub fn new() -> Gauge {
        let open = |task: fs::DirEntry| {
            let statistics = File::open(task.path().join("schedstat")).ok()?;
            thread_nanoseconds(&statistics).map(|nanoseconds| (statistics, nanoseconds))
        };
        let tasks = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
        let threads: Vec<_> = tasks.filter_map(open).collect();
        if threads.is_empty() {
            tracing::warn!("the kernel does not say how busy this node is, so overload may get it dropped");
        }
        Gauge { threads, core_ticks: own_core_ticks().unwrap_or_default(), read_at: Instant::now() }
    }

    /// The effort since the last one given, unless that was too short a time ago.
    pub fn next_effort(&mut self) -> Option<Effort> {
        let span = self.read_at.elapsed();
        if span < SPAN {
            return None;
        }
        self.read_at += span;
        let threads =
            self.threads.iter_mut().map(|(file, counters)| advance(counters, thread_nanoseconds(file)));
        let [running, waiting] =
            threads.max_by_key(|[running, waiting]| running + waiting).unwrap_or_default();
        let [busy, up] = advance(&mut self.core_ticks, own_core_ticks());
        Some(Effort {
            running_permille: permille(running, span.as_nanos() as u64),
            waiting_permille: permille(waiting, span.as_nanos() as u64),
            cores_busy_permille: permille(busy, up),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_cores_that_the_node_may_use_count() {
        let statistics = "cpu  900 0 90 1000 10 0 0 0 0 0\n\
                          cpu0 800 0 50 150 0 0 0 0 0 0\n\
                          cpu1 100 1 40 850 10 2 3 4 60 0\n\
                          intr 1 2 3\n";
        let mut allowed = CpuSet::new();
        allowed.set(1);
        assert_eq!(core_ticks(statistics.as_bytes(), &allowed), [149, 1010]);
    }
}
