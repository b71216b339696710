//! Prepares the writers' petitions as soon as their posts have come. Their batches take another trip or two to become ready, and the
//! values that they lack are read meanwhile.
//!
//! To check a post, parse its petition and find its cells changes nothing. So the applier's threads share that, and only the
//! hearing is left to the one that makes cuts. If much has come since the last look, they also do so just before a draft. A draft that did it alone
//! would be so long that no time was left for looking ahead.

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
use std::sync::Arc;
use std::time::Duration;

/// A lane takes no further petition once it has gone through so many steps. The node then sees to its other work.
const STEPS_PER_LOOK: usize = 64 << 10;
/// The same before a draft, which would go through as many by itself.
const STEPS_BEFORE_A_DRAFT: usize = 512 << 10;
/// Petitions of fewer words than this are over before another thread has woken.
const SHARED_FROM_WORDS: usize = 2 << 10;
const LOOK_INTERVAL: Duration = Duration::from_millis(2);

#[derive(Debug)]
pub struct LookingAhead {
    /// When to look next, while any writer is expected to send petitions.
    pub next: Option<Time>,
    lanes: usize,
    thread_pool: Option<Arc<dyn ThreadPool>>,
}

/// One lane's share of a look.
#[derive(Debug, Default)]
struct Sighting {
    /// The posts that have begun to come, in each writer's order, and how many words their petitions have.
    writers: Vec<(WriterId, Vec<(BatchNumber, Posted)>)>,
    words: usize,
    /// The batches whose posts are whole, with the petitions of those that have one.
    batches: Vec<(WriterId, BatchNumber, Option<Case>)>,
    steps: usize,
}

impl Sighting {
    fn look(&mut self, arbiter: &Arbiter, inboxes: &Region, steps_max: usize) {
        for (writer_id, posts) in &self.writers {
            for &(batch, posted) in posts {
                let posted = Some(posted).filter(|_| self.steps < steps_max);
                let Some(words) = posted.and_then(|posted| posted.petition_if_whole(inboxes)) else { break };
                let mut case = Petition::from_words(&words).map(Case::new);
                if let Some(case) = &mut case {
                    self.steps += case.petition.steps();
                    arbiter.search_ahead(case);
                }
                self.batches.push((*writer_id, batch, case));
            }
        }
    }
}

impl LookingAhead {
    pub fn new(settings: &Settings) -> LookingAhead {
        let (lanes, thread_pool) = (settings.applier_lanes, settings.thread_pool.clone());
        LookingAhead { next: None, lanes, thread_pool }
    }

    pub fn drive(
        &mut self,
        shared: &mut Shared,
        (metadata, arbiter): (&Metadata, &mut Arbiter),
        inboxes: &Region,
        all: &mut BTreeMap<WriterId, Watched>,
        is_before_draft: bool,
    ) {
        if arbiter.is_behind() || !self.next.is_some_and(|moment| is_before_draft || shared.is_due(moment)) {
            return;
        }
        let Some(mut sightings) = self.share_out(inboxes, all) else {
            self.next = None;
            return;
        };
        let is_much = sightings.iter().map(|it| it.words).sum::<usize>() >= SHARED_FROM_WORDS;
        if is_before_draft && !is_much {
            return;
        }
        let steps_max = if is_before_draft { STEPS_BEFORE_A_DRAFT } else { STEPS_PER_LOOK };
        let searcher = &*arbiter;
        let busy = sightings.iter_mut().filter(|it| !it.writers.is_empty());
        let tasks = busy.map(|it| move || it.look(searcher, inboxes, steps_max));
        match self.thread_pool.as_ref().filter(|_| is_much) {
            Some(thread_pool) => thread_pool.run(&mut tasks.map(|task| Box::new(task) as _)),
            None => tasks.for_each(|mut task| task()),
        }
        let has_more = sightings.iter().any(|it| it.steps >= steps_max);
        let moment = *self.next.insert(if has_more { shared.now } else { shared.now + LOOK_INTERVAL });
        shared.wake = shared.wake.min(moment);
        for (writer_id, batch, mut case) in sightings.into_iter().flat_map(|it| it.batches) {
            case.iter_mut().for_each(|case| arbiter.ask_ahead(metadata, case));
            all.get_mut(&writer_id).expect("it has just been listed").docket.file(batch, case);
        }
    }

    /// Gives each writer's new posts to the lane that has the least so far, unless no writer is expected to send petitions.
    /// The busy writers are often neighbours, as the stewards are.
    fn share_out(&self, inboxes: &Region, all: &BTreeMap<WriterId, Watched>) -> Option<Vec<Sighting>> {
        let mut expected = all.iter().filter(|(_, it)| it.docket.expects_petitions).peekable();
        expected.peek()?;
        let mut sightings = Vec::from_iter((0..self.lanes).map(|_| Sighting::default()));
        for (&writer_id, watched) in expected {
            let writer = Session { writer_id, incarnation: watched.incarnation };
            let find = |batch| Some((batch, Posted::find(inboxes, writer, batch)?));
            let posts = Vec::from_iter(watched.docket.unseen().map(BatchNumber).map_while(find));
            if !posts.is_empty() {
                let lane = sightings.iter_mut().min_by_key(|it| it.words)?;
                lane.words += posts.iter().map(|(_, posted)| posted.petition_words()).sum::<usize>();
                lane.writers.push((writer_id, posts));
            }
        }
        Some(sightings)
    }
}
