//! What the nodes spend while the run is measured: processor time, and bytes on the wire.

use std::collections::HashMap;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result};
use farline::Client;
use farline_admin::Admin;

use crate::clock::{self, SECOND_NS};
use crate::worker::Schedule;

#[derive(Clone, Copy, Default)]
pub struct Usage {
    pub cpu_cores: f64,
    pub wire_bytes_per_s: f64,
}

/// A thread that asks the nodes every second, so that one that dies is counted up to its end.
pub struct Meter {
    /// Dropping this ends the thread.
    _running: Sender<()>,
    thread: JoinHandle<Option<Usage>>,
}

impl Meter {
    pub fn start(mut client: Client, schedule: Schedule) -> Self {
        let (running, stopped) = mpsc::channel();
        let thread = thread::spawn(move || {
            let mut latest = HashMap::new();
            let mut first_ns = None;
            let (mut cpu_seconds, mut wire_bytes) = (0.0, 0);
            let mut next_ns = schedule.measure_ns;
            loop {
                let wait = Duration::from_nanos(next_ns.saturating_sub(clock::now_ns()));
                if stopped.recv_timeout(wait) != Err(RecvTimeoutError::Timeout) {
                    return None;
                }
                let asked_ns = clock::now_ns();
                next_ns = (asked_ns + SECOND_NS).min(schedule.end_ns);
                let nodes = client.status().map_or_else(|_| Vec::new(), |status| status.nodes);
                for node in nodes.into_iter().filter(|node| node.answering) {
                    first_ns.get_or_insert(asked_ns);
                    let sample = (node.cpu_seconds, node.wire_bytes);
                    if let Some(before) = latest.insert((node.address, node.pid), sample) {
                        cpu_seconds += sample.0 - before.0;
                        wire_bytes += sample.1.saturating_sub(before.1);
                    }
                }
                if asked_ns >= schedule.end_ns {
                    let seconds = (asked_ns - first_ns?).max(1) as f64 / SECOND_NS as f64;
                    return Some(Usage {
                        cpu_cores: cpu_seconds / seconds,
                        wire_bytes_per_s: wire_bytes as f64 / seconds,
                    });
                }
            }
        });
        Self { _running: running, thread }
    }

    /// Waits for the end of the run.
    pub fn finish(self) -> Result<Usage> {
        self.thread.join().expect("the meter panicked").context("the nodes never gave their status")
    }
}
