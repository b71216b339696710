//! Takes a writer's ready batches into a cut as far as their petitions can be heard, with what they forward.

use super::Sessions;
use super::room::Turns;
use crate::model::activity::Totals;
use crate::model::bounded::Ruling;
use crate::model::ids::BatchNumber;
use crate::node::arbiter::{Heard, Obstacle};
use crate::node::sequencer::draft::Draft;
use crate::wire::inbox::{Posted, Session};
use crate::wire::petition::Petition;
use farline_verbs::Region;
use farline_verbs::rules::Rule;
use std::ops::RangeInclusive;

/// How far a writer's batches go in the cut.
#[derive(Debug)]
pub struct Taken {
    pub last: BatchNumber,
    /// Why the next does not, if it is ready.
    pub obstacle: Option<Obstacle>,
    /// Whether the arbiter has decided any of its updates.
    pub has_guarded: bool,
}

/// `turns` has the room that is left for rulings.
pub fn take(
    draft: &mut Draft,
    inboxes: &Region,
    turns: &mut Turns,
    totals: &mut Totals,
    (writer, ready): (Session, RangeInclusive<u64>),
) -> Taken {
    let mut taken = Taken { last: BatchNumber(ready.start() - 1), obstacle: None, has_guarded: false };
    for batch in ready.map(BatchNumber) {
        let posted = Posted::find(inboxes, writer, batch);
        if let Some(words) = posted.map(|posted| posted.petition(inboxes)).filter(|words| !words.is_empty()) {
            // B5: the combiner's changes would be applied after these, though they were counted before.
            let may_be_heard = taken.obstacle.is_none()
                && !(draft.combiner.has_decided_on_bounded() && Rule::B5.holds())
                && turns.take(writer.writer_id, 0);
            match hear(draft, &words, may_be_heard) {
                Ok(Heard { ruling, guarded, refused }) => {
                    totals.updates_committed += guarded - refused;
                    totals.updates_refused += refused;
                    taken.has_guarded |= guarded > 0;
                    if guarded > 0 || !ruling.values.is_empty() {
                        turns.take(writer.writer_id, ruling.bytes());
                        draft.rule(Ruling { writer_id: writer.writer_id, batch, ..ruling });
                    }
                }
                Err(obstacle) => taken.obstacle = taken.obstacle.or(Some(obstacle)),
            }
        }
        if taken.obstacle.is_none() {
            taken.last = batch;
            posted.inspect(|posted| draft.combiner.take_forwarding(writer, posted.forwarding(inboxes)));
        }
    }
    taken
}

impl Sessions {
    /// While the arbiter keeps lacking values, has it read those of the batches that are still being posted. Such a
    /// petition may be torn, which at worst has other values read.
    pub(super) fn foresee_petitions(&mut self, draft: &mut Draft) {
        if !std::mem::take(&mut draft.arbiter.has_lacked) {
            return;
        }
        for (&writer_id, watched) in &mut self.writers {
            let writer = Session { writer_id, incarnation: watched.incarnation };
            watched.foreseen = watched.foreseen.max(draft.metadata.sessions[&writer_id].1.last_batch);
            while let Some(posted) = Posted::find(&self.inboxes, writer, watched.foreseen.next()) {
                watched.foreseen = watched.foreseen.next();
                _ = hear(draft, &posted.petition(&self.inboxes), false);
            }
        }
    }
}

/// One that has to wait has its values read meanwhile.
fn hear(draft: &mut Draft, words: &[u64], may_be_heard: bool) -> Result<Heard, Obstacle> {
    let petition = Petition::from_words(words).ok_or(Obstacle::Malformed)?;
    if may_be_heard {
        draft.arbiter.hear(draft.metadata, &petition, draft.cut.number)
    } else {
        draft.arbiter.prepare(draft.metadata, &petition).and(Err(Obstacle::Waits))
    }
}
