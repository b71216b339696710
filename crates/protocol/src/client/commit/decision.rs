//! Decides one update on the copies behind its holds, and puts its changes in a batch.
//!
//! An update that has missed a lock is refused all the same if its condition is false in a state that a read could be given.

use super::holds::{Hold, HoldIndex, Holds, Sighting};
use super::waves::Floors;
use crate::model::bounded::Guard;
use crate::model::form::Filled;
use crate::model::ids::{BatchNumber, CutNumber, WaveNumber};
use crate::model::slot::Words;
use crate::model::update::{Action, first_failed};
use crate::wire::inbox::Updates;

#[derive(Clone, Copy, Debug)]
pub enum Verdict {
    /// Unless a condition on a bounded counter turns out to be false.
    Commits,
    /// L5: `ground` is the last cut that this rests on. It is [`CutNumber::END`] if it may rest on the batch's own changes.
    Refused { condition: usize, ground: CutNumber },
    /// It lacks a lock. With `lacks_assurance`, R13 has kept it from being refused.
    Missed { lacks_assurance: bool },
}

/// An update with the answers that its holds have had.
#[derive(Clone, Copy)]
pub struct Answered<'a> {
    pub update: Filled<'a>,
    /// One for each record that its form locks.
    pub holds: &'a [HoldIndex],
    /// The wave of its first try, and the batch that is being formed.
    pub wave: WaveNumber,
    pub batch: BatchNumber,
}

/// What a commit hands to the batch's changes. The buffers are kept from one update to the next.
#[derive(Debug, Default)]
pub struct Results {
    operands: Vec<u64>,
    words: Vec<Words>,
}

/// What is found out about the column in hand. The buffers are kept from one to the next.
#[derive(Debug, Default)]
pub struct Findings {
    /// The rows that wait on, for an answer or for room, and those that have missed a lock.
    pub staying: Vec<usize>,
    pub losers: Vec<usize>,
    pub results: Results,
    /// Whether R13 has kept any update of the batch from being refused.
    pub has_lacked_assurance: bool,
}

impl Answered<'_> {
    #[inline]
    pub fn decide(self, holds: &Holds, floors: &Floors) -> Verdict {
        let (batch, own) = (self.batch, self.holds.iter().map(|&index| &holds[index]));
        let has_all = own.clone().all(|hold| hold.is_held_for(batch));
        // One false condition on one committed version is reason enough. But without the lock that is a read, which must have begun after the
        // hand-over. It may lack the update of a holder that stopped long ago (R13), and a replica that lags is not believed (D4).
        let is_seen = |hold: &Hold| hold.wave >= self.wave && hold.sighting != Sighting::Useless;
        let is_current =
            |hold: &Hold| hold.sighting == Sighting::Assured && hold.applied >= floors.since(self.wave);
        let is_believed = |hold: &Hold| hold.is_held_for(batch) || (is_seen(hold) && is_current(hold));
        if let Some(condition) = self.first_failed(holds, |hold| has_all || is_believed(hold)) {
            let ground =
                |it: &Hold| if it.spent_by == batch { CutNumber::END } else { it.copy.stamps.newest };
            let ground = own.filter(|hold| is_believed(hold)).map(ground).max();
            Verdict::Refused { condition, ground: ground.unwrap_or(CutNumber::END) }
        } else if has_all {
            Verdict::Commits
        } else {
            let lacks_assurance = own.clone().any(|hold| hold.sighting == Sighting::Unassured)
                && self.first_failed(holds, |hold| hold.is_held_for(batch) || is_seen(hold)).is_some();
            Verdict::Missed { lacks_assurance }
        }
    }

    /// Whether it need not wait for the rest of its answers.
    #[inline]
    pub fn is_refused_already(self, holds: &Holds, floors: &Floors) -> bool {
        self.holds.iter().any(|&index| holds[index].is_contested())
            && matches!(self.decide(holds, floors), Verdict::Refused { .. })
    }

    /// The first condition that is false on a copy which is believed.
    #[inline]
    fn first_failed(self, holds: &Holds, is_believed: impl Fn(&Hold) -> bool) -> Option<usize> {
        let form = self.update.form;
        first_failed(form.tests().iter().map(|&number| {
            let step = self.update.step(number as usize);
            let hold = step.needs_lock().then(|| &holds[self.holds[form.lock_of(number)]]);
            (step, hold.filter(|hold| is_believed(hold)).map(|hold| hold.copy.get(step.span)))
        }))
    }

    /// Takes the changes of an update that has just been found to commit.
    #[inline]
    pub fn commit(self, holds: &mut Holds, guard: Guard, results: &mut Results, changes: &mut Updates) {
        let Filled { form, places, mut operands, .. } = self.update;
        results.words.clear();
        // Such a lock must last until the changes are in, so it is the applier that frees it (E12).
        for &index in self.holds {
            let hold = &mut holds[index];
            assert!(
                hold.is_held_for(self.batch),
                "an update committed under a lock that its writer does not hold"
            );
            let is_named = std::mem::replace(&mut hold.spent_by, self.batch) == self.batch;
            results.words.push(if is_named { Words::NONE } else { hold.tally.won });
        }
        if !form.plain_edits().is_empty() {
            results.operands.clear();
            results.operands.extend_from_slice(operands);
            for &number in form.plain_edits() {
                let (step, operand) = (form.steps()[number as usize], &mut results.operands[number as usize]);
                let Action::Plain(change) = step.action else { unreachable!("it edits a plain field") };
                let hold = &mut holds[self.holds[form.lock_of(number)]];
                *operand = hold.copy.change(step.span, change, *operand);
                if guard != Guard::NONE {
                    hold.cast_in_doubt();
                }
            }
            operands = &results.operands;
        }
        changes.push(places, operands, &results.words, guard);
    }
}
