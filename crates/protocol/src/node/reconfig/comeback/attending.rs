//! How far one node has come in a recovery, and what its disk has said.

use crate::model::ids::Epoch;
use crate::model::job::Marked;
use crate::model::stock::Stock;
use crate::node::context::Shared;
use crate::redo::Errand;
use crate::wire::comeback::StepResult;
use std::sync::Arc;

#[derive(Debug, Default)]
pub struct Attending {
    /// The last step that it has begun: its epoch, and its place among the steps.
    pub step: (Epoch, u8),
    /// What has come of that, once it is over.
    pub result: Option<StepResult>,
    /// What has come of the disk's last errand, and what it then had.
    pub last: Option<(StepResult, Option<Arc<Stock>>)>,
    /// Itself, once it has given up the records that it had as a member of this cluster.
    pub ended_in: Option<u64>,
    /// The confirmed checkpoints on its disk, as its host has last said.
    pub checkpoints: Vec<Marked>,
}

impl Attending {
    /// Takes what the disk has to say, and returns whether that is free for another errand.
    pub fn hear_disk(&mut self, shared: &Shared) -> bool {
        let Some(feed) = &shared.feed else {
            self.last = Some((StepResult::Done, None));
            return false;
        };
        let (outcome, is_free) = feed.last_errand();
        if let Some(outcome) = outcome.filter(|_| is_free) {
            let result = outcome.result.as_ref().err().cloned().map_or(StepResult::Done, StepResult::Failed);
            self.result.get_or_insert_with(|| match &outcome.result {
                Ok(Some(catalog)) => StepResult::Catalog(catalog.encode()),
                _ => result.clone(),
            });
            self.last = Some((result, outcome.stock.clone()));
        }
        is_free
    }

    pub fn begin(&mut self, shared: &mut Shared, errand: Result<Option<Errand>, String>) {
        self.result = match (errand, &mut shared.feed) {
            (Ok(Some(errand)), Some(feed)) => {
                feed.send_on(errand);
                None
            }
            (other, _) => Some(other.err().map_or(StepResult::Done, StepResult::Failed)),
        };
    }
}
