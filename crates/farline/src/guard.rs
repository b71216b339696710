//! The guard: a record that every update of a client depends on, so that dropping its table fences the client (R14).
//!
//! The time from when a group sets a guard until that is replaced or lifted is a *term*. Each call is made through a
//! handle, which belongs to one term for good or to none. So the work of a term that is over never gets a later guard.

use crate::{Client, Error, Field, Result, Table, Update};
use farline_protocol::Time;
use farline_protocol::model::table::Place;
use farline_protocol::model::update::{STEPS_MAX, Step};
use farline_verbs::rules::Rule;
use std::borrow::Cow;
use std::collections::HashSet;
use std::ops::{Deref, DerefMut, Range};
use std::sync::{Arc, Weak};
use std::thread::{self, ThreadId};
use std::time::Duration;

/// To sign every update seemed to cost Louvain a few percent (journal/groups-of-workers.md).
const SIGNING_INTERVAL: Duration = Duration::from_millis(50);

const PLAIN_IN_GROUP: &str = "this client has joined a group, so its updates, loads and transactions and the group's calls \
    must go through the view: `view.client` and the view's methods in Python, `view->client` in C, `view.enter(client)` in Rust";
const PLAIN_AFTER_GROUP: &str = "this client has worked for a group, which another thread has left, so this may be late work \
    of that group; if it is not, call the group's `leave` in this thread too, or give the thread a client of its own";

/// For groups and the bindings: the handle through which a call is made.
#[doc(hidden)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Caller {
    /// The client itself, in this thread.
    Plain(ThreadId),
    /// A view of a group. The numbers are those of the client, and of its term.
    View(u64, u64),
}

impl Caller {
    /// The client itself, in the thread that calls.
    pub fn plain() -> Caller {
        Caller::Plain(thread::current().id())
    }
}

/// A borrowed client that works for one generation of a group. Once that has ended, it changes nothing any more.
#[derive(Debug)]
pub struct Bound<'a> {
    client: &'a mut Client,
    outer: Option<Caller>,
}

impl Drop for Bound<'_> {
    fn drop(&mut self) {
        self.client.call_as(self.outer);
    }
}

impl Deref for Bound<'_> {
    type Target = Client;

    fn deref(&self) -> &Client {
        self.client
    }
}

impl DerefMut for Bound<'_> {
    fn deref_mut(&mut self) -> &mut Client {
        self.client
    }
}

#[derive(Debug, Default)]
pub(crate) struct Guard {
    /// Adds one to the guard's counter.
    step: Option<Step>,
    next_signing: Time,
    /// The roster of the group that has set the last guard, for as long as that has a use for the client.
    holder: Weak<Table>,
    /// The numbers of this client and of its last term, once it has had one.
    last_term: Option<(u64, u64)>,
    term_began: Option<Time>,
    /// In order. Those that follow each other are joined.
    past_terms: Vec<Range<Time>>,
    /// The threads that have lifted the last term's guard. Any other may be slow with work of the group.
    leavers: HashSet<ThreadId>,
    /// Whether the plain client has been refused in a term, and the group has yet to hear of it.
    has_refused: bool,
    /// Of the present call. `None` is the plain client, in whichever thread has it.
    caller: Option<Caller>,
}

impl Guard {
    /// Fails unless the present call's handle may change records, and its work was not `handed_over` in a term that is over.
    #[inline]
    pub fn admit(&mut self, handed_over: Option<Time>) -> Result<()> {
        if self.last_term.is_none() && !matches!(self.caller, Some(Caller::View(..))) {
            return Ok(());
        }
        self.admit_to_group(handed_over)
    }

    fn admit_to_group(&mut self, handed_over: Option<Time>) -> Result<()> {
        let is_past = |began: Time| {
            self.past_terms.iter().rev().take_while(|term| began < term.end).any(|term| term.start <= began)
        };
        let is_late = match (self.caller.unwrap_or_else(Caller::plain), self.last_term) {
            (Caller::View(client, term), Some(last)) if client == last.0 => {
                (term != last.1 || self.term_began.is_none()) && Rule::G4.holds()
            }
            (Caller::View(..), _) => {
                return Err(Error::Invalid("a view takes the client that has joined its group".into()));
            }
            (Caller::Plain(_), _) if self.term_began.is_some() => {
                self.has_refused = true;
                return Err(Error::Invalid(PLAIN_IN_GROUP.into()));
            }
            (Caller::Plain(thread), _) if self.leavers.contains(&thread) => false,
            (Caller::Plain(_), _) => return Err(Error::Invalid(PLAIN_AFTER_GROUP.into())),
        };
        if is_late || handed_over.filter(|_| Rule::G3.holds()).is_some_and(is_past) {
            return Err(Error::GroupChanged { is_partial: false });
        }
        Ok(())
    }

    fn end_term(&mut self, now: Time) {
        if let Some(began) = self.term_began.take() {
            let joined = self.past_terms.pop_if(|last| last.end == began);
            self.past_terms.push(joined.map_or(began, |last| last.start)..now);
        }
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

    /// Leaves the updates that are handed over from now on unguarded.
    ///
    /// If a group has set the guard, its views stay fenced, and the client works only in the threads that have called this.
    pub fn clear_guard(&mut self) {
        self.guard.step = None;
        self.late_answers.completers.clear();
        self.connection.driver().results.guard_table = None;
        self.guard.end_term(self.connection.now());
        self.guard.has_refused = false;
        self.guard.leavers.insert(match self.guard.caller {
            Some(Caller::Plain(thread)) => thread,
            _ => thread::current().id(),
        });
    }

    /// For a group: as [`set_guard`](Self::set_guard), and from now on only the result may change records.
    #[doc(hidden)]
    pub fn begin_term(&mut self, holder: &Arc<Table>, counter: Field<u64>, id: u64) -> Result<Caller> {
        self.set_guard(counter, id)?;
        self.late_answers.completers.clear();
        let (guard, now) = (&mut self.guard, self.connection.now());
        guard.end_term(now);
        guard.leavers.clear();
        let (client, last) = guard.last_term.unwrap_or_else(|| (crate::rpc::draw_random(), 0));
        (guard.last_term, guard.term_began) = (Some((client, last + 1)), Some(now));
        guard.holder = Arc::downgrade(holder);
        // The rest of this call is the first work of the new term.
        self.call_began = None;
        Ok(Caller::View(client, last + 1))
    }

    /// For a group: whoever has begun the last term.
    #[doc(hidden)]
    pub fn guard_holder(&self) -> &Weak<Table> {
        &self.guard.holder
    }

    /// For a group: fails unless the present call may change records.
    #[doc(hidden)]
    pub fn check_term(&mut self) -> Result<()> {
        self.guard.admit(self.call_began)
    }

    /// For a group: fails once if the plain client has been refused, since a thread may have swallowed that error.
    #[doc(hidden)]
    pub fn report_refusal(&mut self) -> Result<()> {
        match std::mem::take(&mut self.guard.has_refused) {
            true => Err(Error::Invalid(format!("an earlier call was refused: {PLAIN_IN_GROUP}"))),
            false => Ok(()),
        }
    }

    /// For a group: whether the present call is made through a view.
    #[doc(hidden)]
    pub fn is_bound(&self) -> bool {
        matches!(self.guard.caller, Some(Caller::View(..)))
    }

    /// For the bindings: the following calls are made through this handle. It returns the one before.
    #[doc(hidden)]
    pub fn call_as(&mut self, caller: Option<Caller>) -> Option<Caller> {
        std::mem::replace(&mut self.guard.caller, caller)
    }

    /// As [`call_as`](Self::call_as), for all that is done through the result.
    #[doc(hidden)]
    pub fn bind(&mut self, caller: Caller) -> Bound<'_> {
        Bound { outer: self.call_as(Some(caller)), client: self }
    }

    /// The cluster's name, with which another client can connect to it.
    pub fn cluster(&self) -> String {
        self.connection.name.to_string()
    }
}
