//! E13: how the combiner gets its lock words at one member. No member's request waits for another's.
//!
//! It takes a free or stale word by CAS. One that a writer holds it marks as wanted, also by CAS, and the applier then hands it
//! over instead of freeing it. So it waits for each word at most one commit.

use crate::Time;
use crate::model::ids::{BatchNumber, Incarnation, TableId};
use crate::model::slot::{LOCK_OFFSET, Lock};
use crate::model::table::Place;
use crate::node::context::Shared;
use crate::wire::layout;
use farline_verbs::WorkRequest;
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

/// Words nearly always change hands in cuts, so a poll without one is mostly a precaution against a failed request.
/// Unless one has failed, such polls thin out. Each fetches the slots, which takes time from a cut that is slow already.
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const DOUBLINGS_MAX: u32 = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct HoldingIndex(pub u32);

/// One lock word of one record.
#[derive(Clone, Copy, Debug)]
pub struct Word {
    pub holding: HoldingIndex,
    /// That of this member among the record's lockers.
    pub rank: u8,
    pub place: Place,
}

/// How far a member has come through the cuts that have closed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Reached {
    /// How many of them it has applied, and the combiner's last batch in those.
    pub cuts: u64,
    pub batch: BatchNumber,
    /// When the first of the others closed, by the clock that times the writers.
    pub behind_since: Option<Duration>,
}

/// The writers whose words are not stale, and the clock that times them.
#[derive(Clone, Copy, Debug)]
pub struct Writers<'a> {
    pub standing: &'a BTreeSet<Incarnation>,
    pub running: Duration,
}

#[derive(Clone, Copy, Debug)]
struct Sought {
    word: Word,
    /// What the last CAS expected and put in its place.
    swap: (Lock, Lock),
    /// What it held when last seen. That hold has stood from `since` to `until` at least.
    found: Lock,
    since: Option<Duration>,
    until: Duration,
}

impl Sought {
    fn new(word: Word) -> Sought {
        Sought { word, swap: Default::default(), found: Lock::FREE, since: None, until: Duration::ZERO }
    }

    /// The CAS that takes or marks it. One that is marked already is only watched.
    fn next_swap(&mut self, mine: Lock, Writers { standing, running }: Writers) -> (Lock, Lock) {
        let found = self.found;
        if found == Lock::FREE || !standing.contains(&found.holder()) {
            return (found, mine);
        }
        self.since.get_or_insert(running);
        if found.is_wanted() { (Lock::FREE, mine) } else { (found, found.wanted()) }
    }
}

#[derive(Debug, Default)]
pub struct Pursuit {
    /// Each word that is sought is in one of these: it has yet to be asked for, needs another CAS, waits for a poll, or is in the
    /// request under way.
    unasked: VecDeque<Word>,
    due: VecDeque<Sought>,
    watched: Vec<Sought>,
    asked: Vec<Sought>,
    serial: u32,
    /// Until when that request can show that a writer has kept a word.
    asked_at: Duration,
    /// Those that these batches free. Until this member has applied one, it would show the combiner its own word, and an old slot.
    leaving: VecDeque<(BatchNumber, Word)>,
    reached: Reached,
    /// When to poll the words that are watched, and how often it has since this member applied a cut.
    next_poll: Time,
    polls: u32,
    /// A request has failed, so nothing is sent before the next poll.
    failed: bool,
}

impl Pursuit {
    #[inline]
    pub fn seek(&mut self, word: Word) {
        self.unasked.push_back(word);
    }

    #[inline]
    pub fn leave(&mut self, word: Word, batch: BatchNumber) {
        self.leaving.push_back((batch, word));
    }

    /// Whether nothing is to be done here, whatever the member applies.
    pub fn is_idle(&self) -> bool {
        !self.has_any_due() && self.watched.is_empty() && self.asked.is_empty() && self.leaving.is_empty()
    }

    fn has_any_due(&self) -> bool {
        !(self.unasked.is_empty() && self.due.is_empty())
    }

    pub fn note(&mut self, reached: Reached) {
        if std::mem::replace(&mut self.reached, reached).cuts < reached.cuts {
            // The cut may have handed some words over.
            (self.next_poll, self.polls) = (Time::ZERO, 0);
        }
    }

    /// The holdings of the words in the request under way.
    pub fn asked(&self) -> impl Iterator<Item = HoldingIndex> + Clone {
        self.asked.iter().map(|it| it.word.holding)
    }

    /// The words that this member has freed.
    pub fn freed(&self) -> impl Iterator<Item = Word> {
        self.leaving.iter().take_while(|(batch, _)| *batch <= self.reached.batch).map(|&(_, word)| word)
    }

    /// The next of those words.
    #[inline]
    pub fn next_freed(&mut self) -> Option<Word> {
        self.leaving.pop_front_if(|(batch, _)| *batch <= self.reached.batch).map(|(_, word)| word)
    }

    pub fn forget_table(&mut self, table: TableId) {
        // The request under way may name it, so its response is not used.
        self.due.extend(self.asked.drain(..));
        self.unasked.retain(|word| word.place.table != table);
        self.due.retain(|it| it.word.place.table != table);
        self.watched.retain(|it| it.word.place.table != table);
        self.leaving.retain(|(_, word)| word.place.table != table);
    }

    /// The words that are known to have been kept from it for so `long`, and by whom. Where trips are slow, they may well have
    /// been handed over since they were last seen, so that time does not count.
    pub fn kept_for(&self, long: Duration) -> impl Iterator<Item = (HoldingIndex, Incarnation)> {
        let is_kept =
            move |it: &&Sought| it.since.is_some_and(|since| it.until.saturating_sub(since) >= long);
        let sought = self.due.iter().chain(&self.watched).chain(&self.asked);
        sought.filter(is_kept).map(|it| (it.word.holding, it.found.holder()))
    }

    /// Whether it has words to ask for now.
    pub fn is_due(&mut self, shared: &mut Shared) -> bool {
        if !self.asked.is_empty() {
            return false;
        }
        if (self.has_any_due() || !self.watched.is_empty()) && shared.is_due(self.next_poll) {
            self.due.extend(self.watched.drain(..));
            self.failed = false;
            self.next_poll = shared.now + POLL_INTERVAL * (1 << self.polls.min(DOUBLINGS_MAX));
            self.polls += 1;
        }
        !self.failed && self.has_any_due()
    }

    /// Takes the words for the next request, whose slots have about `words_max`, and returns whether there are any. One that has
    /// yet to be asked for is dropped unless it `is_still_sought`. Any other may bear its mark, and would then be handed over.
    pub fn choose(&mut self, words_max: usize, mut is_still_sought: impl FnMut(Word) -> bool) -> bool {
        let mut words = 0;
        let unasked = std::iter::from_fn(|| self.unasked.pop_front()).filter(|&word| is_still_sought(word));
        let mut sought = std::iter::from_fn(|| self.due.pop_front()).chain(unasked.map(Sought::new));
        while words < words_max
            && let Some(sought) = sought.next()
        {
            words += sought.word.place.slot_words();
            self.asked.push(sought);
        }
        self.asked.sort_by_key(|it| it.word.place.table);
        !self.asked.is_empty()
    }

    /// Fills the request with a CAS for each of those, and a READ of its slot behind that.
    pub fn ask(&mut self, request: &mut WorkRequest, serial: u32, mine: Lock, writers: Writers) {
        // A member that lags frees no word, however promptly its writer has committed.
        (self.serial, self.asked_at) = (serial, self.reached.behind_since.unwrap_or(writers.running));
        self.asked.iter_mut().for_each(|it| it.swap = it.next_swap(mine, writers));
        for of_table in self.asked.chunk_by(|one, next| one.word.place.table == next.word.place.table) {
            let place = of_table[0].word.place;
            let region = layout::table_region(place.table);
            for alike in of_table.chunk_by(|one, next| one.swap == next.swap) {
                let (expected, new) = alike[0].swap;
                let offsets = alike.iter().map(|it| it.word.place.offset + LOCK_OFFSET);
                request.compare_and_swap(region, expected.0, new.0, offsets);
            }
            request.read(region, place.slot_words(), of_table.iter().map(|it| it.word.place.offset));
        }
    }

    /// Tells each word that has been `won`, with the copy of its slot.
    pub fn on_response(
        &mut self,
        (now, mine): (Time, Lock),
        serial: u32,
        words: Option<&[u64]>,
        mut won: impl FnMut(Word, &[u64]),
    ) {
        if serial != self.serial || self.asked.is_empty() {
            return;
        }
        let Some(mut words) = words else {
            self.due.extend(self.asked.drain(..));
            (self.failed, self.polls, self.next_poll) = (true, 0, now + POLL_INTERVAL);
            return;
        };
        for of_table in self.asked.chunk_by(|one, next| one.word.place.table == next.word.place.table) {
            let slot_words = of_table[0].word.place.slot_words();
            let (found, rest) = words.split_at(of_table.len());
            let slots;
            (slots, words) = rest.split_at(of_table.len() * slot_words);
            for ((&sought, &found), slot) in of_table.iter().zip(found).zip(slots.chunks_exact(slot_words)) {
                let (expected, new) = sought.swap;
                let now_holds = if Lock(found) == expected { new } else { Lock(found) };
                if now_holds == mine {
                    won(sought.word, slot);
                    continue;
                }
                let since = sought.since.filter(|_| sought.found.wanted() == now_holds.wanted());
                let sought = Sought { found: now_holds, since, until: self.asked_at, ..sought };
                // A mark succeeds only if the word has the holder that was last seen, so it is tried at once.
                if now_holds.is_wanted() { self.watched.push(sought) } else { self.due.push_back(sought) }
            }
        }
        self.asked.clear();
    }
}
