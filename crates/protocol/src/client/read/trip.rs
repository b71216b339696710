//! The requests of one trip of a round: what each fetches, and which are still to be posted or answered.

use super::policy::UNANSWERED_WORDS_MAX;
use crate::Time;
use crate::client::context::{Shared, purpose};
use crate::model::ids::MemberIndex;
use crate::wire::fanout::{Fanout, Part};
use crate::wire::tags::{self, Label};
use farline_verbs::Tag;

/// What a request fetches.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fetch {
    First,
    /// Slots whose replica lagged or was late, from another.
    Elsewhere,
    /// Slots that arrived torn, or too new and without their links.
    Again,
    /// Older versions.
    Back,
}

#[derive(Debug, Default)]
pub struct Trip {
    serial: u32,
    pub began: Time,
    /// Members that are asked only how far they are. The trip's requests are these, and then its parts.
    pub probes: Vec<MemberIndex>,
    /// Its items are the records' indexes in the round's buffer.
    pub fanout: Fanout,
    /// What each request fetches, until it is answered.
    pub fetches: Vec<Option<Fetch>>,
    pub posted: usize,
    /// When each of those was first posted.
    pub posted_at: Vec<Time>,
    pub unanswered: usize,
    unanswered_words: usize,
    /// Unanswered requests whose link broke, and when to post them again.
    failed: Vec<usize>,
    next_try: Time,
    given_up: Vec<usize>,
}

impl Trip {
    pub fn begin(&mut self, shared: &mut Shared) {
        self.serial = shared.serials.take(purpose::ROUND);
        (self.posted, self.unanswered, self.unanswered_words) = (0, 0, 0);
        self.began = shared.now;
        self.fanout.clear();
        self.probes.clear();
        self.fetches.clear();
        self.posted_at.clear();
        self.failed.clear();
        self.given_up.clear();
    }

    /// Notes what the requests that have just been added fetch.
    pub fn close_requests(&mut self, fetch: Fetch) {
        self.fanout.close_parts();
        self.fetches.resize(self.probes.len() + self.fanout.parts().len(), Some(fetch));
    }

    pub fn part(&self, request: usize) -> Option<&Part> {
        request.checked_sub(self.probes.len()).map(|index| &self.fanout.parts()[index])
    }

    pub fn member(&self, request: usize) -> MemberIndex {
        self.part(request).map_or_else(|| self.probes[request], |part| part.member)
    }

    pub fn tag(&self, request: usize) -> Tag {
        tags::tag(purpose::ROUND, self.serial, request)
    }

    pub fn unanswered_requests(&self) -> impl Iterator<Item = usize> {
        (0..self.fetches.len()).filter(|&request| self.fetches[request].is_some())
    }

    pub fn unanswered_firsts(&self) -> impl Iterator<Item = usize> {
        (0..self.fetches.len()).filter(|&request| self.fetches[request] == Some(Fetch::First))
    }

    fn words(&self, request: usize) -> usize {
        self.part(request).map_or(0, |part| part.slot_words * part.items.len())
    }

    /// The requests to post now: those to be repeated, and then as many new ones as there is room for.
    pub fn take_due(&mut self, shared: &mut Shared) -> impl Iterator<Item = usize> + use<> {
        let are_repeats_due = !self.failed.is_empty() && shared.is_due(self.next_try);
        let repeats = if are_repeats_due { std::mem::take(&mut self.failed) } else { Vec::new() };
        let first = self.posted;
        while self.posted < self.fetches.len() && self.unanswered_words < UNANSWERED_WORDS_MAX {
            self.unanswered_words += self.words(self.posted);
            self.posted += 1;
            self.unanswered += 1;
        }
        self.posted_at.resize(self.posted, shared.now);
        repeats.into_iter().chain(first..self.posted)
    }

    pub fn repeat(&mut self, request: usize, at: Time) {
        self.next_try = at;
        self.failed.push(request);
    }

    pub fn give_up(&mut self, request: usize) {
        self.note_answer(request);
        self.failed.retain(|&failed| failed != request);
        self.given_up.push(request);
    }

    /// Whether a response is to one of its requests. One that was given up must not overwrite what came from elsewhere.
    pub fn awaits(&self, label: Label) -> bool {
        label.serial == self.serial && !self.given_up.contains(&label.part)
    }

    pub fn note_answer(&mut self, request: usize) {
        self.fetches[request] = None;
        self.unanswered -= 1;
        self.unanswered_words -= self.words(request);
    }
}
