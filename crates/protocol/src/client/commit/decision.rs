//! Decides one update on the copies behind its holds, and puts its changes in a batch.
//!
//! An update that has missed a lock is refused all the same if its condition is false in a state that a read could be given.

use super::holds::{Hold, HoldIndex, Holds, Sighting};
use super::pending::Pending;
use super::waves::Floors;
use crate::model::bounded::Guard;
use crate::model::ids::{BatchNumber, CutNumber};
use crate::model::slot::Words;
use crate::model::update::{Action, first_failed};
use crate::wire::inbox::Changes;

#[derive(Clone, Copy, Debug)]
pub enum Verdict {
    /// Unless a condition on a bounded counter turns out to be false.
    Commits,
    /// L5: `ground` is the last cut that this rests on. It is [`CutNumber::END`] if it may rest on the batch's own changes.
    Refused { condition: usize, ground: CutNumber },
    /// It lacks a lock. With `lacks_assurance`, R13 has kept it from being refused.
    Missed { lacks_assurance: bool },
}

/// Its buffers are kept from one update to the next.
#[derive(Debug, Default)]
pub struct Decider {
    /// For each locked record of the update in hand, its hold.
    holds: Vec<HoldIndex>,
    /// What its batch is to have of it.
    operands: Vec<u64>,
    words: Vec<Words>,
}

impl Decider {
    /// All its holds must have been answered.
    #[inline]
    pub fn decide(
        &mut self,
        pending: &Pending,
        holds: &Holds,
        floors: &Floors,
        batch: BatchNumber,
    ) -> Verdict {
        let update = pending.filled();
        self.holds.resize(self.holds.len().max(update.places.len()), HoldIndex(0));
        for (locked, &index) in update.form.locked().iter().zip(&pending.holds) {
            self.holds[locked.record as usize] = index;
        }
        // One false condition on one committed version is reason enough. But without the lock that is a read, which must have begun after the
        // hand-over. It may lack the update of a holder that stopped long ago (R13), and a replica that lags is not believed (D4).
        let is_believed = |hold: &Hold, is_credulous: bool| {
            let is_current =
                || hold.sighting == Sighting::Assured && hold.applied >= floors.since(pending.wave);
            let is_seen = hold.wave >= pending.wave && hold.sighting != Sighting::Useless;
            hold.is_held_for(batch) || (is_seen && (is_credulous || is_current()))
        };
        let failed = |is_credulous: bool| {
            first_failed(update.form.tests().iter().map(|&number| {
                let step = update.step(number as usize);
                if !step.needs_lock() {
                    return (step, None);
                }
                let hold = &holds[self.holds[update.form.steps()[number as usize].record as usize]];
                (step, is_believed(hold, is_credulous).then(|| hold.copy.get(step.span)))
            }))
        };
        let mut own = pending.holds.iter().map(|&index| &holds[index]);
        if let Some(condition) = failed(false) {
            let ground =
                |hold: &Hold| if hold.spent_by == batch { CutNumber::END } else { hold.copy.stamps.newest };
            let ground = own.filter(|hold| is_believed(hold, false)).map(ground).max();
            Verdict::Refused { condition, ground: ground.unwrap_or(CutNumber::END) }
        } else if own.all(|hold| hold.is_held_for(batch)) {
            Verdict::Commits
        } else {
            let is_unassured = |&index: &HoldIndex| holds[index].sighting == Sighting::Unassured;
            Verdict::Missed {
                lacks_assurance: pending.holds.iter().any(is_unassured) && failed(true).is_some(),
            }
        }
    }

    /// Takes the changes of the update that has just been found to commit.
    #[inline]
    pub fn commit(
        &mut self,
        pending: &Pending,
        holds: &mut Holds,
        batch: BatchNumber,
        guard: Guard,
        changes: &mut Changes,
    ) {
        self.words.clear();
        // Such a lock must last until the changes are in, so it is the applier that frees it.
        for &index in &pending.holds {
            assert!(
                holds[index].is_held_for(batch),
                "an update committed under a lock that its writer does not hold"
            );
            let is_named = std::mem::replace(&mut holds[index].spent_by, batch) == batch;
            self.words.push(if is_named { Words::NONE } else { holds[index].tally.won });
        }
        self.operands.clear();
        self.operands.extend_from_slice(&pending.operands);
        for (step, operand) in pending.form.steps().iter().zip(&mut self.operands) {
            if let Action::Plain(change) = step.action {
                let hold = &mut holds[self.holds[step.record as usize]];
                *operand = hold.copy.change(step.span, change, *operand);
                if guard != Guard::NONE {
                    hold.cast_in_doubt();
                }
            }
        }
        changes.column(&pending.form).push(&pending.places, &self.operands, &self.words, guard);
    }
}
