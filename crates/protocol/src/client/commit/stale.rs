//! Which holders of locks a writer knows to be gone for good (R8), so that it can free their locks by itself.
//!
//! A change of map, the drop of a table or the death of many workers leaves hundreds of thousands of locks behind, which
//! the combiner would take many seconds to clear. Most are of writers older than all that stood when this one joined. Of any
//! other that keeps its updates waiting, it asks the sequencer by a READ.

use super::request::{Kind, Sender};
use crate::Time;
use crate::client::context::{Shared, purpose};
use crate::model::ids::{Epoch, Incarnation};
use crate::model::limits::WRITERS_MAX;
use crate::model::slot::Lock;
use crate::timing::HEARTBEAT_INTERVAL;
use crate::wire::layout::{CONTROL, control};
use std::collections::BTreeSet;

const SUSPECTS_MAX: usize = 64;

#[derive(Debug, Default)]
pub struct Stale {
    epoch: Epoch,
    oldest_standing: Incarnation,
    /// Later ones that have been evicted.
    evicted: BTreeSet<Incarnation>,
    suspects: BTreeSet<Incarnation>,
    /// The serial of the READ that is under way.
    question: Option<u32>,
    next_question: Time,
}

impl Stale {
    /// For a session that begins.
    pub fn new(epoch: Epoch, oldest_standing: Incarnation) -> Stale {
        Stale { epoch, oldest_standing, ..Stale::default() }
    }

    #[inline]
    pub fn has(&self, holder: Incarnation) -> bool {
        // An earlier epoch's combiner has left few locks, but those are of the hottest records.
        holder < self.oldest_standing
            || (holder.is_combiner() && holder < Incarnation::combiner(self.epoch))
            || self.evicted.contains(&holder)
    }

    /// Whether the present combiner holds that word or is next.
    #[inline]
    pub fn is_combiners(&self, found: Lock) -> bool {
        found.involves_combiner() && !self.has(found.holder())
    }

    /// Takes what has kept an update waiting.
    pub fn suspect(&mut self, found: Lock) {
        let holder = found.holder();
        if self.suspects.len() < SUSPECTS_MAX && !holder.is_combiner() && !self.has(holder) {
            self.suspects.insert(holder);
        }
    }

    pub fn ask(&mut self, shared: &mut Shared, sender: &mut Sender) {
        if !self.suspects.is_empty() && self.question.is_none() && shared.now >= self.next_question {
            let serial = *self.question.insert(shared.serials.take(purpose::BATCH));
            let words = std::mem::take(&mut self.suspects).into_iter().map(control::evicted);
            sender.request(sender.view.map().sequencer(), serial, Kind::Evicted).read(CONTROL, 1, words);
            self.next_question = shared.now + HEARTBEAT_INTERVAL;
        }
    }

    /// A READ that has failed has no `words`.
    pub fn on_response(&mut self, serial: u32, words: &[u64]) {
        if self.question.take_if(|own| *own == serial).is_some() {
            if self.evicted.len() > WRITERS_MAX {
                self.evicted.clear();
            }
            self.evicted.extend(words.iter().copied().filter(|&word| word != 0).map(Incarnation));
        }
    }
}
