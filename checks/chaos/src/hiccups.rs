//! Nodes stand still for a moment, again and again, as those on shared machines do. A cluster of eight machines or more
//! goes on without them meanwhile.

use crate::now;
use fastrand::Rng;
use rustix::process::{Pid, Signal, kill_process};
use std::ops::Range;
use std::time::Duration;

/// How long a node stands still. Few are set aside for that.
const STALL_MS: Range<u64> = 5..400;

/// So many of so many nodes stall at once. It is as many as may lag.
pub fn stalled_at_once(nodes: usize) -> usize {
    (nodes / 3).max(1)
}

/// Keeps some of the nodes stalled for so long, and ever others. All run again at the end.
pub fn stall_in_turn(nodes: &[Pid], random: &mut Rng, lasts: Duration) {
    let (end, mut nodes) = (now() + lasts, nodes.to_vec());
    random.shuffle(&mut nodes);
    std::thread::scope(|scope| {
        for group in nodes.chunks(nodes.len().div_ceil(stalled_at_once(nodes.len()))) {
            let mut random = random.fork();
            scope.spawn(move || {
                while now() < end {
                    let (node, stall) = (group[random.usize(..group.len())], random.u64(STALL_MS));
                    for (signal, time_ms) in [(Signal::STOP, stall), (Signal::CONT, random.u64(..stall))] {
                        let _ended_nodes_are_found_later = kill_process(node, signal);
                        std::thread::sleep(Duration::from_millis(time_ms).min(end.saturating_sub(now())));
                    }
                }
            });
        }
    });
}
