//! The guard: a record that every update of a client depends on, so that dropping its table fences the client (R14).
//!
//! An update belongs to the guard under which its work began. The time from the setting of a guard until it is replaced or
//! lifted is its *term*, and work that began in a term that is over is refused here, before it could get a later guard.

use crate::threads::Threads;
use crate::{Client, Error, Field, Handover, Result, Table, Thread, Update};
use farline_protocol::Time;
use farline_protocol::model::table::Place;
use farline_protocol::model::update::{STEPS_MAX, Step};
use farline_verbs::rules::Rule;
use std::borrow::Cow;
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

/// To sign every update seemed to cost Louvain a few percent (journal/groups-of-workers.md).
const SIGNING_INTERVAL: Duration = Duration::from_millis(50);

/// For the bindings: what is known of the work that makes a call.
#[doc(hidden)]
#[derive(Clone, Copy, Debug)]
pub enum Origin {
    /// It began then, in whichever thread.
    Began(Handover),
    /// Only that this thread does it.
    Thread(Thread),
}

#[derive(Debug, Default)]
pub(crate) struct Guard {
    /// Adds one to the guard's counter.
    step: Option<Step>,
    next_signing: Time,
    /// The roster of the group that has set the last guard, for as long as that has a use for the client.
    holder: Weak<Table>,
    term_began: Option<Time>,
    /// In order. Those that follow each other are joined.
    past_terms: Vec<Range<Time>>,
    threads: Threads,
    /// Of the present call, if a binding has said.
    origin: Option<Origin>,
}

impl Guard {
    /// Fails if the present call, or the work that was `handed_over`, belongs to a term that is over.
    #[inline]
    pub fn admit(&mut self, handed_over: Option<Time>) -> Result<()> {
        if self.past_terms.is_empty() || self.is_timely(handed_over) {
            return Ok(());
        }
        Err(Error::GroupChanged { is_partial: false })
    }

    fn is_timely(&mut self, handed_over: Option<Time>) -> bool {
        let is_past = |began: Time| {
            self.past_terms.iter().rev().take_while(|term| began < term.end).any(|term| term.start <= began)
        };
        !handed_over.filter(|_| Rule::G3.holds()).is_some_and(is_past)
            && match self.origin {
                Some(Origin::Began(work)) => !is_past(work.at),
                Some(Origin::Thread(thread)) => self.threads.admit(|| thread),
                None => self.threads.admit(Thread::current),
            }
    }

    fn end_term(&mut self, term: Range<Time>) {
        let joined = self.past_terms.pop_if(|last| last.end == term.start);
        self.past_terms.push(joined.map_or(term.start, |last| last.start)..term.end);
        self.threads.doubt();
    }

    #[inline]
    pub fn place(&self) -> Option<Place> {
        self.step.filter(|_| Rule::G1.holds()).map(|step| step.place)
    }

    /// Whether the next update should be signed.
    #[inline]
    pub fn is_due(&self, now: Time) -> bool {
        self.step.is_some() && now >= self.next_signing
    }

    /// Now and then an update adds to the counter, which shows others that this client is at work.
    #[inline]
    pub fn sign<'a>(&mut self, steps: &'a [Step], now: Time) -> Cow<'a, [Step]> {
        let Some(step) = self.step.filter(|_| self.is_due(now) && steps.len() < STEPS_MAX) else {
            return steps.into();
        };
        self.next_signing = now + SIGNING_INTERVAL;
        [steps, &[step]].concat().into()
    }
}

impl Client {
    /// Has every update, load and transaction that is handed over from now on depend on the table of `counter`. Nothing
    /// is sent for that. As a sign of life, up to 20 of them a second also add one to `counter` of record `id`.
    ///
    /// Once anybody has dropped that table, none of them happens any more, however long it has been under way. They end with
    /// [`Error::GroupChanged`]. A group of workers (the crate `farline-group`) sets the guard by itself.
    pub fn set_guard(&mut self, counter: Field<u64>, id: u64) -> Result<()> {
        self.check_histories([counter.history])?;
        self.connection.driver().results.guard_tables.insert(counter.shape.table);
        self.check_place(counter.shape.place(id))?;
        self.guard.step = Some(Update::new().add(id, counter, 1).steps[0]);
        self.connection.driver().results.guard_table = Some(counter.shape.table);
        Ok(())
    }

    /// Leaves the updates that are handed over from now on unguarded. Work that began under a group's guard stays fenced.
    pub fn clear_guard(&mut self) {
        self.lift_guard(false);
    }

    /// For a group: as [`set_guard`](Self::set_guard), and it fences all the work that began under the last guard.
    #[doc(hidden)]
    pub fn begin_term(&mut self, holder: &Arc<Table>, counter: Field<u64>, id: u64) -> Result<()> {
        self.set_guard(counter, id)?;
        self.late_answers.completers.clear();
        let (guard, now) = (&mut self.guard, self.connection.now());
        match guard.term_began.replace(now) {
            Some(began) => guard.end_term(began..now),
            None => guard.threads.enter(),
        }
        guard.holder = Arc::downgrade(holder);
        // The rest of this call is the first work of the new term.
        (guard.origin, self.call_began) = (None, None);
        Ok(())
    }

    /// For a group: as [`clear_guard`](Self::clear_guard). If it `has_finished` in this term, nobody does that work again, and it may go on.
    #[doc(hidden)]
    pub fn lift_guard(&mut self, has_finished: bool) {
        self.guard.step = None;
        self.late_answers.completers.clear();
        self.connection.driver().results.guard_table = None;
        if let Some(began) = self.guard.term_began.take().filter(|_| !has_finished) {
            self.guard.end_term(began..self.connection.now());
        }
        self.guard.threads.leave(has_finished);
    }

    /// For a group: whoever has begun the last term.
    #[doc(hidden)]
    pub fn guard_holder(&self) -> &Weak<Table> {
        &self.guard.holder
    }

    /// For a group: fails if the caller's work belongs to a term that is over.
    #[doc(hidden)]
    pub fn check_term(&mut self) -> Result<()> {
        self.guard.admit(self.call_began)
    }

    /// For a group: whether work of this term may have been refused. Its thread was told that the generation has ended, so it must.
    #[doc(hidden)]
    pub fn may_have_refused_timely_work(&mut self) -> bool {
        self.guard.threads.has_refused_one_that_lives()
    }

    /// For a group: the calling thread has said that its work belongs to this term.
    #[doc(hidden)]
    pub fn trust_caller(&mut self) {
        self.guard.threads.trust_caller();
    }

    /// For a group that knows that in this term no thread can reach the client with work of an earlier one.
    #[doc(hidden)]
    pub fn trust_all_threads(&mut self) {
        self.guard.threads.are_all_trusted = true;
    }

    /// For the bindings: the following calls come from this work.
    #[doc(hidden)]
    pub fn take_calls_from(&mut self, origin: Option<Origin>) {
        self.guard.origin = origin;
    }

    /// The cluster's name, with which another client can connect to it.
    pub fn cluster(&self) -> String {
        self.connection.name.to_string()
    }
}
