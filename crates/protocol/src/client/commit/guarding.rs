//! Posts updates whose locks have yet to be answered, and decides them before their batch is ready (G1).
//!
//! Such an update is *guarded*: its entries are not summed with any other's, and are applied unless the batch's cut names it
//! as void. Only a first try goes this way, since an update that has missed a lock is likely to fail again.

use super::Writer;
use super::batch::Batch;
use super::decision::Verdict;
use super::holds::{Holds, State};
use super::pending::Pending;
use super::policy::SMALL_BATCH_MAX;
use super::window::Portion;
use crate::client::context::Shared;
use crate::model::ids::{BatchNumber, CutNumber};
use crate::model::update::{Action, Change, Outcome};
use crate::wire::voids::GUARDS_MAX;
use smallvec::SmallVec;

/// Its edits must not depend on what it finds, nor on its order among the batch's other guarded updates.
pub fn may_be_guarded(pending: &Pending, holds: &Holds) -> bool {
    let mut own = pending.holds.iter().map(|&index| &holds[index]);
    let is_blind = |action| match action {
        Action::Plain(change) => change == Change::Set,
        Action::Counter(change) => change == Change::AddInteger,
        Action::Test(..) | Action::TestPrefix => true,
    };
    pending.losses == 0
        && own.clone().any(|hold| hold.state == State::Asked)
        && own.all(|it| it.users == 1 && it.spent_by == BatchNumber(0) && !matches!(it.state, State::Lost(_)))
        && pending.form.steps().iter().all(|step| is_blind(step.action))
}

impl Writer {
    /// Adds those that may be guarded to a batch, behind all that it has decided.
    pub(super) fn add_guarded(&mut self, batch: &mut Batch, portion: &mut Portion) {
        let mut updates = std::mem::replace(&mut self.locking.updates, std::mem::take(&mut self.spare_list));
        for pending in updates.drain(..) {
            // An update that has found no room is not overtaken.
            let has_room = self.locking.news == 0 && batch.guarded.len() < GUARDS_MAX;
            if !(has_room && may_be_guarded(&pending, &self.locking.holds) && portion.take(&pending.form)) {
                self.locking.updates.push(pending);
                continue;
            }
            self.locking.load_bytes -= pending.form.load_bytes();
            let guard = batch.guarded.len() as u16 + 1;
            let records: SmallVec<[u32; 4]> =
                pending.places.iter().map(|&place| self.changes.guarded_record(place, guard)).collect();
            for (locked, &index) in pending.form.locked().iter().zip(&pending.holds) {
                self.locking.holds[index].spent_by = batch.number;
                self.changes.free_lock(records[locked.record as usize]);
            }
            for (step, &operand) in pending.form.steps().iter().zip(&pending.operands) {
                if let Action::Plain(change) | Action::Counter(change) = step.action {
                    self.changes.edit(records[step.record as usize], step.span, change, operand);
                }
            }
            batch.guarded.push((guard, pending));
        }
        self.spare_list = updates;
    }

    /// Decides those whose locks have been answered. Returns whether R13 has kept any from being refused.
    pub(super) fn decide_guarded(&mut self, shared: &mut Shared) -> bool {
        let (mut losers, mut has_lacked_assurance) = (Vec::new(), false);
        let has_few = self.locking.holds.count().max(self.updates()) <= SMALL_BATCH_MAX;
        let (holds, floors) = (&mut self.locking.holds, &self.locking.waves.floors);
        for batch in &mut self.batches {
            let is_answered =
                |pending: &Pending| pending.holds.iter().all(|&index| holds[index].is_answered());
            for (guard, pending) in Vec::from_iter(batch.guarded.extract_if(.., |(_, it)| is_answered(it))) {
                match self.decider.decide(&pending, holds, floors, batch.number) {
                    Verdict::Commits => {
                        pending.holds.iter().for_each(|&index| holds.leave(index));
                        batch.add(pending, Outcome::Committed, CutNumber::END);
                    }
                    Verdict::Refused { condition, .. } => {
                        batch.make_void(guard, &pending, holds);
                        pending.holds.iter().for_each(|&index| holds.leave(index));
                        batch.add(pending, Outcome::Refused { condition }, CutNumber::END);
                    }
                    Verdict::Missed { lacks_assurance } => {
                        has_lacked_assurance |= lacks_assurance;
                        batch.make_void(guard, &pending, holds);
                        losers.push(pending);
                    }
                }
            }
        }
        for mut pending in losers {
            (pending.first_missed, pending.losses) = (shared.now, 1);
            let for_combiner = self.take_loser(shared, pending, has_few);
            self.queues.overflow.extend(for_combiner);
        }
        has_lacked_assurance
    }
}
