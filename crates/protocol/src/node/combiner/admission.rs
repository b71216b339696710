//! Lets updates ask for their locks by and by, so that the combiner's work at any moment is bounded in steps.
//!
//! Its thread also makes cuts and answers for its node. All the large updates of a few dozen writers would give it millions
//! of locks to look after, and the node would seem to have failed. So they wait here, each among those of about its size.

use super::blocked::Blocked;
use super::making::Making;
use super::pace::SLICE;
use crate::model::update::STEPS_MAX;
use crate::wire::forwarding;
use std::collections::VecDeque;
use std::sync::Arc;

/// An update with more steps is large.
pub const SMALL_STEPS_MAX: usize = 1 << 10;
/// Large updates are in so many classes, each of which goes up to four times the size of the last.
const CLASSES: usize = 4;
const _: () = assert!(SMALL_STEPS_MAX << (2 * CLASSES) >= STEPS_MAX);
/// The steps that a class may have let in, unless that is only one update.
const CLASS_STEPS_MAX: usize = 1 << 16;

fn class_of(steps: usize) -> Option<usize> {
    (0..CLASSES).rfind(|class| steps > SMALL_STEPS_MAX << (2 * class))
}

/// An update with the list in which it was forwarded, and where its steps begin there. They are read only as they ask for locks.
#[derive(Debug)]
pub struct Arrival {
    pub update: Blocked,
    pub words: Arc<Vec<u64>>,
    pub start: usize,
}

#[derive(Debug, Default)]
pub struct Admission {
    /// In order of arrival.
    waiting: [VecDeque<Arrival>; CLASSES],
    let_in_steps: [usize; CLASSES],
    /// They have been let in, and have steps that have yet to ask for their locks.
    entering: VecDeque<Arrival>,
}

impl Admission {
    /// One whose writer `has_turn` waits for nobody, since others wait for it.
    pub fn push(&mut self, arrival: Arrival, has_turn: bool) {
        match class_of(arrival.update.size).filter(|_| !has_turn) {
            Some(class) => self.waiting[class].push_back(arrival),
            None => self.let_in(arrival),
        }
        self.refill();
    }

    fn let_in(&mut self, mut arrival: Arrival) {
        let Blocked { size, ref mut is_let_in, .. } = arrival.update;
        *is_let_in = true;
        class_of(size).inspect(|&class| self.let_in_steps[class] += size);
        self.entering.push_back(arrival);
    }

    fn refill(&mut self) {
        for class in 0..CLASSES {
            while let steps = self.let_in_steps[class]
                && let Some(arrival) = self.waiting[class]
                    .pop_front_if(|next| steps == 0 || steps + next.update.size <= CLASS_STEPS_MAX)
            {
                self.let_in(arrival);
            }
        }
    }

    /// To be called for each update that is over.
    pub fn note_end(&mut self, update: &Blocked) {
        if let Some(class) = class_of(update.size).filter(|_| update.is_let_in) {
            self.let_in_steps[class] -= update.size;
            self.refill();
        }
    }

    pub fn has_work(&self) -> bool {
        !self.entering.is_empty()
    }

    pub fn updates(&self) -> impl Iterator<Item = &Blocked> {
        self.waiting.iter().chain([&self.entering]).flatten().map(|it| &it.update)
    }

    pub fn extract(&mut self, is_chosen: impl Fn(&Blocked) -> bool) -> Vec<Blocked> {
        let mut chosen = Vec::new();
        for queue in self.waiting.iter_mut().chain([&mut self.entering]) {
            while let Some(position) = queue.iter().position(|it| is_chosen(&it.update)) {
                chosen.extend(queue.remove(position).map(|it| it.update));
            }
        }
        chosen
    }

    /// Has some more steps ask for their locks. Returns the updates that are through, each with whether it is sound.
    pub fn advance(&mut self, batch: &mut Making) -> Vec<(Blocked, bool)> {
        let (mut through, mut left, mut steps) = (Vec::new(), SLICE, Vec::new());
        while left > 0
            && let Some(mut arrival) = self.entering.pop_front()
        {
            let Arrival { update, words, start } = &mut arrival;
            let next = forwarding::steps(&words[*start + forwarding::STEP_WORDS * update.steps.len()..]);
            steps.clear();
            steps.extend(next.take(left.min(update.size - update.steps.len())));
            left -= steps.len();
            let is_sound = steps.iter().all(|step| batch.is_sound(step));
            if is_sound {
                batch.holdings.prefetch_to_want(steps.iter().map(|step| step.place));
                update.add(&steps, batch.holdings);
            }
            if is_sound && update.steps.len() < update.size {
                self.entering.push_front(arrival);
            } else {
                through.push((arrival.update, is_sound));
            }
        }
        through
    }
}
