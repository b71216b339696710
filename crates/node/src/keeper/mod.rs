//! The keeper runs errands: it saves, finds, checks and loads checkpoints.
//!
//! Each errand has a thread of its own, so the node's thread never waits for a disk. `format` says what
//! is in the files, and `folders` where they are and when they go.

mod folders;
mod format;
mod load;
mod save;

pub(crate) use folders::confirmed_checkpoints;

use anyhow::{Context, Result, ensure};
use farline_config::ClusterName;
use farline_protocol::model::errand::{Errand, Finding, Progress, WalkOrder};
use farline_protocol::model::ids::ErrandId;
use farline_protocol::node::Walk;
use folders::DataDirectory;
use std::collections::VecDeque;
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};

/// The most errands that run, or are remembered.
const ERRANDS_MAX: usize = 64;

/// What an errand's thread shares with the node's.
#[derive(Default)]
struct Tracker {
    done_bytes: AtomicU64,
    total_bytes: AtomicU64,
    abandoned: AtomicBool,
    result: OnceLock<Result<Finding, String>>,
}

impl Tracker {
    fn advance(&self, done_bytes: u64) -> Result<()> {
        self.done_bytes.fetch_add(done_bytes, Relaxed);
        ensure!(!self.abandoned.load(Relaxed), "it was abandoned");
        Ok(())
    }
}

pub struct Keeper {
    cluster: ClusterName,
    data: Option<Arc<DataDirectory>>,
    /// The oldest first.
    errands: VecDeque<(ErrandId, Arc<Tracker>)>,
}

fn required(data: Option<Arc<DataDirectory>>) -> Result<Arc<DataDirectory>> {
    data.context("it has no data directory; start it with --data")
}

impl Keeper {
    pub fn new(cluster: ClusterName, data: Option<&Path>) -> Result<Keeper> {
        let data = data.map(DataDirectory::open).transpose()?.map(Arc::new);
        Ok(Keeper { cluster, data, errands: VecDeque::new() })
    }

    pub fn walk(&mut self, order: WalkOrder, walk: Result<Box<Walk>, String>) {
        let data = self.data.clone();
        self.start(order.errand, move |tracker| {
            let mut walk = walk.map_err(anyhow::Error::msg)?;
            let saved_bytes = if order.save {
                save::save(&mut walk, &*required(data)?, tracker)?
            } else {
                while save::step(&mut walk, tracker, |_| {})? {}
                0
            };
            Ok(Finding::Walked { state: walk.state, digests: std::mem::take(&mut walk.digests), saved_bytes })
        });
    }

    /// How an errand is going, after starting `errand` if the id is new.
    pub fn progress(&mut self, id: ErrandId, errand: Option<Errand>) -> Progress {
        if let Some(errand) = errand {
            let (cluster, data) = (self.cluster.to_string(), self.data.clone());
            let walker = if let Errand::Abandon(walk) = errand { self.find(walk).cloned() } else { None };
            self.start(id, move |tracker| {
                match errand {
                    Errand::Abandon(_) => walker.map_or(Ok(()), |walker| abandon(&walker, data))?,
                    Errand::Confirm(state) => required(data)?.confirm(state)?,
                    Errand::Supersede(state) => required(data)?.supersede(state)?,
                    Errand::List(others) => return folders::list(data.as_deref(), others),
                    Errand::Check(parts) => return load::check(&parts, tracker).map(Finding::Checked),
                    Errand::Load { parts, tables } => load::load(&cluster, &parts, &tables, tracker)?,
                }
                Ok(Finding::Done)
            });
        }
        let Some(tracker) = self.find(id) else {
            return Progress::Over(Err("it has restarted, or has too much to do".into()));
        };
        let (done_bytes, total_bytes) = (tracker.done_bytes.load(Relaxed), tracker.total_bytes.load(Relaxed));
        tracker.result.get().cloned().map_or(Progress::Running { done_bytes, total_bytes }, Progress::Over)
    }

    fn find(&self, id: ErrandId) -> Option<&Arc<Tracker>> {
        self.errands.iter().find(|(known, _)| *known == id).map(|(_, tracker)| tracker)
    }

    fn start(&mut self, id: ErrandId, work: impl FnOnce(&Tracker) -> Result<Finding> + Send + 'static) {
        if self.find(id).is_some() {
            return;
        }
        if self.errands.len() == ERRANDS_MAX {
            let over = self.errands.iter().position(|(_, tracker)| tracker.result.get().is_some());
            let Some(oldest) = over else { return };
            self.errands.remove(oldest);
        }
        let tracker = Arc::new(Tracker::default());
        self.errands.push_back((id, Arc::clone(&tracker)));
        let shared = Arc::clone(&tracker);
        let spawned = std::thread::Builder::new().name("errand".into()).spawn(move || {
            let result = work(&shared).map_err(|error| format!("{error:#}"));
            if let Err(reason) = &result {
                tracing::warn!(reason, "an errand has failed");
            }
            shared.result.get_or_init(|| result);
        });
        if let Err(error) = spawned {
            tracker.result.get_or_init(|| Err(format!("cannot start a thread: {error}")));
        }
    }
}

/// A walk that fails removes its own files, so only one that had finished leaves any.
fn abandon(walker: &Tracker, data: Option<Arc<DataDirectory>>) -> Result<()> {
    walker.abandoned.store(true, Relaxed);
    match (walker.result.wait(), data) {
        (Ok(Finding::Walked { state, .. }), Some(data)) => data.discard(*state),
        _ => Ok(()),
    }
}
