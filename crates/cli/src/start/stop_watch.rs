//! Looks out for a stop that the node has missed, because it crashed while the others were told to end.

use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use farline_admin::Parting;

use super::plan::Plan;

const LOOK_INTERVAL: Duration = Duration::from_millis(200);
const TURN: Duration = Duration::from_millis(10);
/// By then the node has joined again, and any stop that passed it over has ended.
const WATCH_TIME: Duration = Duration::from_secs(60);
/// A stop counts only if the cluster was seen so shortly before. Otherwise the other machines may have been started again.
const UNSEEN_MAX: Duration = Duration::from_secs(1);

/// A thread does the looking, since the node must be started again while etcd does not answer. After each look it says whether
/// the cluster has just been stopped.
#[derive(Default)]
pub struct StopWatch(Option<Receiver<bool>>);

impl StopWatch {
    pub fn after_a_crash(plan: &Plan, has_served: bool) -> StopWatch {
        let node = plan.endpoint(0);
        let (cluster, crashed, (saying, said)) = (plan.cluster(), Instant::now(), mpsc::channel());
        let _without_it_the_node_runs_on = thread::Builder::new().spawn(move || {
            if has_served && matches!(farline_admin::parting(&cluster, node), Ok(Parting::Stopped { .. })) {
                return saying.send(crashed.elapsed() < UNSEEN_MAX).ok();
            }
            let mut seen: Option<Instant> = None;
            while crashed.elapsed() < WATCH_TIME {
                let is_stopped = farline_admin::is_stopped(&cluster).ok();
                if is_stopped == Some(false) {
                    seen = Some(Instant::now());
                }
                saying
                    .send(is_stopped == Some(true) && seen.is_some_and(|it| it.elapsed() < UNSEEN_MAX))
                    .ok()?;
                thread::sleep(LOOK_INTERVAL);
            }
            Some(())
        });
        StopWatch(Some(said))
    }

    /// Waits for a stop until the watch ends, or the caller `has_waited_enough`.
    pub fn sees_a_stop(&self, mut has_waited_enough: impl FnMut() -> bool) -> bool {
        while let Some(said) = self.0.as_ref().filter(|_| !has_waited_enough()) {
            match said.recv_timeout(TURN) {
                Ok(true) => return true,
                Err(RecvTimeoutError::Disconnected) => break,
                _ => {}
            }
        }
        false
    }
}
