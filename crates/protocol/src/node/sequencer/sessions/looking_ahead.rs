//! Prepares the writers' petitions as soon as their posts have come. Their batches take another trip or two to become ready, and the
//! values that they lack are read meanwhile.
//!
//! To check a post, parse its petition and find its cells changes nothing. So the applier's threads share that, and only the
//! hearing is left to the one that makes cuts.

use super::watched::Watched;
use crate::Time;
use crate::model::ids::{BatchNumber, WriterId};
use crate::model::metadata::Metadata;
use crate::node::arbiter::{Arbiter, Case};
use crate::node::context::{Settings, Shared, ThreadPool};
use crate::wire::inbox::{Posted, Session};
use crate::wire::petition::Petition;
use farline_verbs::Region;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

/// Each lane goes through about so many steps before the node sees to its other work.
const STEPS_PER_LOOK: usize = 16 << 10;
/// Fewer than so many are over before another thread has woken.
const SHARED_FROM_STEPS: usize = 4 << 10;
const LOOK_INTERVAL: Duration = Duration::from_millis(2);

#[derive(Debug)]
pub struct LookingAhead {
    /// When to look next, while any writer is expected to send petitions.
    pub next: Option<Time>,
    /// How many steps the last look has found.
    steps: usize,
    lanes: usize,
    thread_pool: Option<Arc<dyn ThreadPool>>,
}

/// What one lane has found.
#[derive(Debug, Default)]
struct Sighting {
    /// The batches whose posts have come, with the petitions of those that have one.
    batches: Vec<(WriterId, BatchNumber, Option<Case>)>,
    steps: usize,
}

impl Sighting {
    fn look(&mut self, arbiter: &Arbiter, inboxes: &Region, writers: &[(Session, RangeInclusive<u64>)]) {
        for (writer, batches) in writers {
            for batch in batches.clone().map(BatchNumber) {
                let posted = Posted::find(inboxes, *writer, batch).filter(|_| self.steps < STEPS_PER_LOOK);
                let Some(words) = posted.and_then(|posted| posted.petition_if_whole(inboxes)) else { break };
                let mut case = Petition::from_words(&words).map(Case::new);
                if let Some(case) = &mut case {
                    self.steps += case.petition.steps();
                    arbiter.search_ahead(case);
                }
                self.batches.push((writer.writer_id, batch, case));
            }
        }
    }
}

impl LookingAhead {
    pub fn new(settings: &Settings) -> LookingAhead {
        let (lanes, thread_pool) = (settings.applier_lanes, settings.thread_pool.clone());
        LookingAhead { next: None, steps: 0, lanes, thread_pool }
    }

    pub fn drive(
        &mut self,
        shared: &mut Shared,
        metadata: &Metadata,
        arbiter: &mut Arbiter,
        inboxes: &Region,
        all: &mut BTreeMap<WriterId, Watched>,
    ) {
        let LookingAhead { next, steps, lanes, thread_pool } = self;
        if arbiter.is_behind() || next.take_if(|moment| shared.is_due(*moment)).is_none() {
            return;
        }
        let expected = all.iter().filter(|(_, it)| it.docket.expects_petitions);
        let writers = Vec::from_iter(expected.map(|(&writer_id, it)| {
            (Session { writer_id, incarnation: it.incarnation }, it.docket.unseen())
        }));
        if writers.is_empty() {
            return;
        }
        let shares = writers.chunks(writers.len().div_ceil(*lanes));
        let mut sightings = Vec::from_iter(shares.clone().map(|_| Sighting::default()));
        let searcher = &*arbiter;
        let tasks =
            sightings.iter_mut().zip(shares).map(|(it, share)| move || it.look(searcher, inboxes, share));
        match thread_pool.as_ref().filter(|_| *steps >= SHARED_FROM_STEPS) {
            Some(thread_pool) => thread_pool.run(&mut tasks.map(|task| Box::new(task) as _)),
            None => tasks.for_each(|mut task| task()),
        }
        *steps = sightings.iter().map(|it| it.steps).sum();
        let has_more = sightings.iter().any(|it| it.steps >= STEPS_PER_LOOK);
        let moment = *next.insert(if has_more { shared.now } else { shared.now + LOOK_INTERVAL });
        shared.wake = shared.wake.min(moment);
        for (writer_id, batch, mut case) in sightings.into_iter().flat_map(|it| it.batches) {
            case.iter_mut().for_each(|case| arbiter.ask_ahead(metadata, case));
            all.get_mut(&writer_id).expect("it has just been listed").docket.file(batch, case);
        }
    }
}
