//! Takes a writer's ready batches into a cut as far as their petitions can be heard, with what they forward.

use super::room::Turns;
use crate::model::activity::Totals;
use crate::model::bounded::{RULING_BYTES_MAX, Ruling, SHARED_RULING_BYTES};
use crate::model::ids::BatchNumber;
use crate::model::limits::BATCHES_IN_FLIGHT;
use crate::model::metadata::Metadata;
use crate::node::arbiter::{Case, Heard, Obstacle};
use crate::node::sequencer::draft::Draft;
use crate::wire::inbox::{Posted, Recipients, Session};
use crate::wire::petition::Petition;
use farline_verbs::Region;
use farline_verbs::rules::Rule;
use std::collections::BTreeMap;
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

/// The arbiter's time is shared out with the room for rulings: so many steps count as a byte, or so many if their cells have
/// been found.
const STEPS_PER_BYTE: usize = 32;
const PREPARED_STEPS_PER_BYTE: usize = 256;

/// Whether a writer may have more rulings kept than it is sure of. If not, it must take some before the next is made.
pub fn has_shared_room(metadata: &Metadata) -> bool {
    let kept = metadata.sessions.values().map(|(_, it)| it.ruling_bytes(it.last_batch));
    kept.map(|bytes| bytes.saturating_sub(RULING_BYTES_MAX)).sum::<usize>() < SHARED_RULING_BYTES
}

/// The petitions of one writer's next batches, which have been found ahead of their cuts or have had to wait.
#[derive(Debug, Default)]
pub struct Docket {
    petitions: BTreeMap<BatchNumber, Case>,
    /// The last whose post here, if it has one, has been found whole.
    checked: BatchNumber,
    /// The last that has been found ready, and the last whose post has been looked at.
    ready: BatchNumber,
    looked_at: BatchNumber,
    /// Whether the last batch that was ready had a petition, as the next then may.
    pub expects_petitions: bool,
}

impl Docket {
    /// `turns` has the room that is left for rulings in the cut, and `has_shared_room` is that of the metadata.
    pub fn take(
        &mut self,
        draft: &mut Draft,
        (control, inboxes): (&Region, &Region),
        (turns, has_shared_room): (&mut Turns, bool),
        totals: &mut Totals,
        (writer, ready): (Session, RangeInclusive<u64>),
    ) -> Taken {
        let mut taken = Taken { last: BatchNumber(ready.start() - 1), obstacle: None, has_guarded: false };
        let mut take_room = |bytes: usize| turns.take(writer.writer_id, bytes);
        for batch in ready.map(BatchNumber) {
            (self.ready, self.looked_at) = (batch.max(self.ready), batch.max(self.looked_at));
            // It cannot go in this cut, and its values have been asked for.
            if taken.obstacle.is_some() && self.petitions.contains_key(&batch) {
                continue;
            }
            let posted = Posted::find(inboxes, writer, batch);
            self.expects_petitions = posted.is_some_and(Posted::has_petition);
            if posted.is_some_and(|posted| !draft.combiner.has_room_for(posted.forwarding_words())) {
                return Taken { obstacle: taken.obstacle.or(Some(Obstacle::Waits)), ..taken };
            }
            let recipients = Recipients::find(control, draft.members, writer, batch);
            if taken.obstacle.is_none() && Rule::R4.holds() {
                // The next ready line brings them again.
                let Some(recipients) = &recipients else {
                    return Taken { obstacle: Some(Obstacle::Waits), ..taken };
                };
                if recipients.has(draft.me)
                    && batch > self.checked
                    && !posted.is_some_and(|posted| posted.is_whole(inboxes))
                {
                    tracing::error!(writer = %writer.incarnation, "leaving a batch out, since its post is missing or damaged");
                    return Taken { obstacle: Some(Obstacle::Malformed), ..taken };
                }
                self.checked = batch;
            }
            if let Some(posted) = posted.filter(|posted| posted.has_petition()) {
                // B5: the combiner's changes would be applied after these, though they were counted before.
                let has_turn =
                    taken.obstacle.is_none() && !(draft.combiner.holds_up_a_petition() && Rule::B5.holds());
                let kept_bytes = draft.metadata.sessions[&writer.writer_id].1.ruling_bytes(batch);
                let may_be_heard = |petition: &Petition| {
                    has_turn
                        && (has_shared_room
                            || petition.is_blind()
                            || kept_bytes + petition.ruling_bytes() <= RULING_BYTES_MAX)
                };
                let words = || posted.petition(inboxes);
                match self.hear(draft, (writer, batch), words, may_be_heard, &mut take_room) {
                    Ok(Heard { ruling, guarded, refused }) => {
                        totals.updates_committed += guarded - refused;
                        totals.updates_refused += refused;
                        draft.has_edits |= guarded > refused;
                        taken.has_guarded |= guarded > 0;
                        if guarded > 0 || !ruling.values.is_empty() {
                            take_room(ruling.bytes());
                            draft.rule(Ruling { writer_id: writer.writer_id, batch, ..ruling });
                        }
                    }
                    Err(obstacle) => taken.obstacle = taken.obstacle.or(Some(obstacle)),
                }
            }
            if taken.obstacle.is_none() {
                taken.last = batch;
                recipients.inspect(|recipients| draft.posts.add(recipients.bits()));
                posted.inspect(|posted| draft.combiner.take_forwarding(writer, posted.forwarding(inboxes)));
            }
        }
        taken
    }

    /// The batches that its writer may be posting, and that have yet to be looked at.
    pub fn unseen(&self) -> RangeInclusive<u64> {
        self.looked_at.0 + 1..=self.ready.0 + BATCHES_IN_FLIGHT as u64
    }

    /// Takes the first of those, with its petition if it has one.
    pub fn file(&mut self, batch: BatchNumber, case: Option<Case>) {
        self.looked_at = batch;
        self.petitions.extend(case.map(|case| (batch, case)));
    }

    /// Whether a petition waits here whose batch is ready.
    pub fn is_waiting(&self) -> bool {
        self.petitions.first_key_value().is_some_and(|(&batch, _)| batch <= self.ready)
    }

    /// One that has to wait has its values read meanwhile. It is not gone through again until they have come, so
    /// a cut's work does not grow with the backlog.
    fn hear(
        &mut self,
        draft: &mut Draft,
        (writer, batch): (Session, BatchNumber),
        words: impl FnOnce() -> Vec<u64>,
        may_be_heard: impl Fn(&Petition) -> bool,
        mut take_room: impl FnMut(usize) -> bool,
    ) -> Result<Heard, Obstacle> {
        let combiner = &mut *draft.combiner;
        let mut may_be_heard =
            |petition: &Petition| !combiner.keeps_for_a_turn(writer, petition) && may_be_heard(petition);
        let waits = match self.petitions.get_mut(&batch) {
            Some(case) => !may_be_heard(&case.petition) || draft.arbiter.still_lacks(case),
            None => draft.arbiter.is_behind(),
        };
        if waits || !take_room(0) {
            return Err(Obstacle::Waits);
        }
        let case = self.petitions.remove(&batch).or_else(|| Petition::from_words(&words()).map(Case::new));
        let mut case = case.ok_or(Obstacle::Malformed)?;
        let per_byte =
            if draft.arbiter.has_found_cells(&case) { PREPARED_STEPS_PER_BYTE } else { STEPS_PER_BYTE };
        take_room(case.petition.steps() / per_byte);
        let result = if may_be_heard(&case.petition) {
            draft.arbiter.hear(draft.metadata, &mut case, draft.cut.number)
        } else {
            draft.arbiter.prepare(draft.metadata, &mut case).and(Err(Obstacle::Waits))
        };
        if result.is_err() {
            self.petitions.insert(batch, case);
        }
        result
    }
}
