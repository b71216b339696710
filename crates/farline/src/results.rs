//! Operations that are over: where their results wait until somebody asks, and what their failures mean.

use crate::driver::Driver;
use crate::undecided::RestOfCall;
use crate::{Error, Outcome, Records, Result, Table, UpdateId};
use farline_protocol::client::{Done, DoneQueue, Failure, Token};
use farline_protocol::model::ids::TableId;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// The most operations that may be submitted and not yet taken as completions.
pub(crate) const IN_FLIGHT_MAX: usize = 1 << 20;
/// Set in the serial of an operation that a blocking call waits for.
pub(crate) const AWAITED: u64 = 1 << 63;

#[inline]
pub(crate) fn is_awaited(token: Token) -> bool {
    token.serial & AWAITED != 0
}

/// A submitted operation that is over.
#[derive(Debug)]
pub enum Completion {
    /// See [`Client::submit_read`](crate::Client::submit_read).
    Read {
        /// As submitted.
        tag: u64,
        /// The records.
        result: Result<Records>,
    },
    /// See [`Client::submit_update`](crate::Client::submit_update).
    Update {
        /// As submitted.
        tag: u64,
        /// Whether it was committed or refused.
        result: Result<Outcome>,
    },
}

impl Completion {
    /// Anything but a submitted operation is given back.
    #[inline]
    pub(crate) fn of(
        done: Done,
        explain: impl FnOnce(Failure, Option<Token>) -> Error,
    ) -> Result<Completion, Done> {
        match done {
            Done::Read(token, result) if !is_awaited(token) => {
                let result = result.map(Records).map_err(|failure| explain(failure, None));
                Ok(Completion::Read { tag: token.tag, result })
            }
            Done::Update(token, result) if !is_awaited(token) => Ok(Completion::Update {
                tag: token.tag,
                result: result.map_err(|it| explain(it, Some(token))),
            }),
            other => Err(other),
        }
    }
}

#[derive(Default)]
pub(crate) struct Results {
    /// Completions that came while a blocking call was waiting.
    pub set_aside: DoneQueue,
    /// Results for blocking calls, which came while the caller was waiting for another.
    pub awaited: BTreeMap<u64, Done>,
    /// The serials of the rows that a blocking call waits for, and those that are over.
    pub awaited_rows: Range<u64>,
    pub rows_over: DoneQueue,
    /// What became of the updates that ended as unknown, until the caller asks.
    pub late: BTreeMap<UpdateId, Option<Outcome>>,
    /// For those of them that stand for a call of many steps.
    pub rests_of_calls: BTreeMap<UpdateId, RestOfCall>,
    /// Those whose outcome nobody can tell any more, as their caller has been told.
    pub unknowable: BTreeSet<UpdateId>,
    /// Whether another thread has taken or filed something for which a poll may be waiting.
    pub has_news: bool,
    /// Every table that this client has heard of, dropped ones too, so that errors can name them.
    pub known_tables: BTreeMap<TableId, Table>,
    /// Every table that has guarded this client. An update may end long after its guard was replaced.
    pub guard_tables: BTreeSet<TableId>,
    /// The one that does now.
    pub guard_table: Option<TableId>,
}

impl Results {
    /// Keeps a result for whoever will ask for it.
    pub fn file(&mut self, done: Done) {
        match done {
            Done::Late(token, outcome) => {
                self.late.insert(UpdateId(token.serial), outcome);
                if self.late.len() > IN_FLIGHT_MAX {
                    self.late.pop_first();
                }
            }
            Done::Read(token, _) | Done::Update(token, _) if !is_awaited(token) => {
                self.set_aside.push_back(done)
            }
            Done::Read(token, _) | Done::Update(token, _) if self.awaited_rows.contains(&token.serial) => {
                self.rows_over.push_back(done)
            }
            Done::Read(token, _) | Done::Update(token, _) | Done::Asked(token, _) => {
                drop(self.awaited.insert(token.serial, done))
            }
        }
    }
}

impl Driver {
    pub fn file_all(&mut self) {
        while let Some(done) = self.engine.next_done() {
            self.results.file(done);
        }
    }

    #[cold]
    pub fn explain(&self, failure: Failure, update: Option<Token>) -> Error {
        let or_silence = |trouble: String| if trouble.is_empty() { "no answer came".into() } else { trouble };
        match failure {
            Failure::WentBack { lost } => Error::WentBack { lost },
            Failure::TimedOut(_) if let Some(lost) = self.engine.went_back() => Error::WentBack { lost },
            Failure::TimedOut(trouble) => Error::TimedOut(or_silence(trouble)),
            Failure::Unknown(trouble) => Error::Unknown {
                reason: or_silence(trouble),
                update: update.map(|token| UpdateId(token.serial)),
            },
            Failure::Paused => Error::Paused,
            Failure::Stopping => Error::Stopping,
            Failure::SnapshotTooOld => Error::SnapshotTooOld,
            Failure::NoSuchTable(table) => self.no_such_table(table),
            Failure::Lost(table, id) => Error::Lost { table: self.name_of(table), id },
            Failure::Denied(reason) => Error::Connect { cluster: self.name.to_string(), reason },
        }
    }

    pub fn no_such_table(&self, table: TableId) -> Error {
        let is_gone = |guard| self.engine.description().is_some_and(|it| it.table(guard).is_none());
        // The others may drop any table once they have fenced this client.
        if self.results.guard_tables.contains(&table) || self.results.guard_table.is_some_and(is_gone) {
            return Error::GroupChanged { is_partial: false };
        }
        Error::NoSuchTable(self.name_of(table))
    }

    fn name_of(&self, table: TableId) -> String {
        let live = self.engine.description().and_then(|description| description.table(table));
        let entry = live.or(self.results.known_tables.get(&table).map(|known| &known.0));
        entry.map_or_else(|| format!("#{table}"), |entry| entry.spec.name.clone())
    }
}
