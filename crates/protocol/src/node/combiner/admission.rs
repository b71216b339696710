//! Lets updates ask for their locks by and by, so that the combiner's work at any moment is bounded in steps.
//!
//! Its thread also makes cuts and answers for its node. All the large updates of a few dozen writers would give it millions
//! of locks to look after, and the node would seem to have failed. So they wait here, each among those of about its size.

use super::blocked::Blocked;
use super::making::Making;
use crate::model::update::STEPS_MAX;
use std::collections::VecDeque;

/// An update with more steps is large.
pub const SMALL_STEPS_MAX: usize = 1 << 10;
/// Large updates are in so many classes, each of which goes up to four times the size of the last.
const CLASSES: usize = 4;
const _: () = assert!(SMALL_STEPS_MAX << (2 * CLASSES) >= STEPS_MAX);
/// The steps that a class may have let in, unless that is only one update.
const CLASS_STEPS_MAX: usize = 1 << 16;
/// So many steps ask for their locks before the node sees to its other work.
const STEPS_AT_A_TIME: usize = 1 << 13;

fn class_of(steps: usize) -> Option<usize> {
    (0..CLASSES).rfind(|class| steps > SMALL_STEPS_MAX << (2 * class))
}

#[derive(Debug, Default)]
pub struct Admission {
    /// In order of arrival.
    waiting: [VecDeque<Blocked>; CLASSES],
    let_in_steps: [usize; CLASSES],
    /// They have been let in, and so many steps of each have asked for their locks.
    entering: VecDeque<(Blocked, usize)>,
}

impl Admission {
    /// One whose writer `has_turn` waits for nobody, since others wait for it.
    pub fn push(&mut self, update: Blocked, has_turn: bool) {
        match class_of(update.steps.len()).filter(|_| !has_turn) {
            Some(class) => self.waiting[class].push_back(update),
            None => self.let_in(update),
        }
        self.refill();
    }

    fn let_in(&mut self, mut update: Blocked) {
        update.is_let_in = true;
        class_of(update.steps.len()).inspect(|&class| self.let_in_steps[class] += update.steps.len());
        self.entering.push_back((update, 0));
    }

    fn refill(&mut self) {
        for class in 0..CLASSES {
            while let steps = self.let_in_steps[class]
                && let Some(update) = self.waiting[class]
                    .pop_front_if(|next| steps == 0 || steps + next.steps.len() <= CLASS_STEPS_MAX)
            {
                self.let_in(update);
            }
        }
    }

    /// To be called for each update that is over.
    pub fn note_end(&mut self, update: &Blocked) {
        if let Some(class) = class_of(update.steps.len()).filter(|_| update.is_let_in) {
            self.let_in_steps[class] -= update.steps.len();
            self.refill();
        }
    }

    pub fn has_work(&self) -> bool {
        !self.entering.is_empty()
    }

    pub fn extract(&mut self, is_chosen: impl Fn(&Blocked) -> bool) -> Vec<Blocked> {
        let mut chosen = Vec::new();
        for queue in &mut self.waiting {
            while let Some(position) = queue.iter().position(&is_chosen) {
                chosen.extend(queue.remove(position));
            }
        }
        while let Some(position) = self.entering.iter().position(|(update, _)| is_chosen(update)) {
            chosen.extend(self.entering.remove(position).map(|(update, _)| update));
        }
        chosen
    }

    /// Has some more steps ask for their locks. Returns the updates that are through, each with whether it is sound.
    pub fn advance(&mut self, batch: &mut Making) -> Vec<(Blocked, bool)> {
        let (mut through, mut left) = (Vec::new(), STEPS_AT_A_TIME);
        while left > 0
            && let Some((mut update, asked)) = self.entering.pop_front()
        {
            let end = update.steps.len().min(asked + left);
            let is_sound = update.steps[asked..end].iter().all(|step| batch.is_sound(step));
            if is_sound {
                update.ask_for_locks(asked..end, batch.holdings);
            }
            left -= end - asked;
            if is_sound && end < update.steps.len() {
                self.entering.push_front((update, end));
            } else {
                through.push((update, is_sound));
            }
        }
        through
    }
}
