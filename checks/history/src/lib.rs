//! What clients sent and got back, and whether one serial order explains it.
//!
//! That question is NP-hard in general, so the workload is chosen to make it easy. Every field is a
//! *cell* that starts at zero, and an update only ever adds a bit that no other update adds to that
//! cell. So each value that a client sees says exactly which updates came before. A torn record, a
//! half-applied update, a lost one and a stale read all show as the lack of an order.
//!
//! `assertions` works out what the replies assert, and `replay` looks for the order. `communities` is a history of another kind.

mod absences;
mod assertions;
pub mod communities;
mod replay;
#[cfg(test)]
mod tests;

pub use absences::Absences;

use farline_protocol::Time;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

/// A stopped writer's update appears fully or not at all within this time.
pub const SETTLED_WITHIN: Duration = Duration::from_secs(2);

/// One field of one record. Cells are numbered from 0, without large gaps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Cell(pub u32);

/// An operation's position in its history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct OperationId(pub usize);

/// What an update requires. The value is one that the cell had before the update was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Condition {
    /// The cell still has this value.
    Equal(Cell, u64),
    /// The cell has this value or a greater one.
    AtLeast(Cell, u64),
    /// The cell no longer has this value. Only such a condition is refused because some update is missing.
    Unequal(Cell, u64),
}

/// What a client sent.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Request {
    /// A read of the latest state.
    Read,
    /// A read of the state that an earlier [`Request::Read`] found.
    ReadAt(OperationId),
    /// An update.
    Update {
        /// All must hold.
        conditions: Vec<Condition>,
        /// Each is one bit, which is never sent for that cell again.
        additions: Vec<(Cell, u64)>,
    },
}

/// What it got back.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Reply {
    /// The values that a read returned.
    Saw(Vec<(Cell, u64)>),
    /// The update happened.
    Committed,
    /// The update did not happen, because the condition at this position was false.
    Refused(usize),
    /// The operation failed, and nothing happened or ever will.
    Nothing,
}

/// One request and its reply.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Operation {
    /// Who sent it.
    pub client: usize,
    /// When it was sent.
    pub started: Time,
    /// What was sent.
    pub request: Request,
    /// When it ended and how, unless the client never learnt that.
    pub ending: Option<(Time, Reply)>,
}

/// All the operations on a set of cells.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct History {
    operations: Vec<Operation>,
    /// Who was stopped, until when, and by when its updates had to be settled.
    stops: Vec<(usize, Time, Time)>,
    /// What updates found in the cells that they fetched.
    fetched: BTreeMap<OperationId, Vec<(Cell, u64)>>,
    latest: Time,
}

impl History {
    /// Records a request. Requests and replies are recorded in the order in which they happened.
    pub fn begin(&mut self, client: usize, now: Time, request: Request) -> OperationId {
        let started = self.distinct(now);
        self.operations.push(Operation { client, started, request, ending: None });
        OperationId(self.operations.len() - 1)
    }

    /// Records the reply to a request.
    pub fn end(&mut self, id: OperationId, now: Time, reply: Reply) {
        let ending = (self.distinct(now), reply);
        let earlier = self.operations[id.0].ending.replace(ending);
        assert!(earlier.is_none(), "operation {} ended twice", id.0);
    }

    /// Records what a cell held just before an update that has committed.
    pub fn fetched(&mut self, id: OperationId, cell: Cell, value: u64) {
        self.fetched.entry(id).or_default().push((cell, value));
    }

    /// Records that a client was stopped. If that lasts for [`SETTLED_WITHIN`], the updates that it has sent
    /// take effect within that time or never, even if it wakes.
    pub fn stop(&mut self, client: usize, during: Range<Time>) {
        if during.end >= during.start + SETTLED_WITHIN {
            self.settle(client, during.end, during.start + SETTLED_WITHIN);
        }
    }

    /// Records that the updates which a client sent before it `woke` take effect by `due`, or never.
    pub fn settle(&mut self, client: usize, woke: Time, due: Time) {
        self.stops.push((client, woke, due));
    }

    /// Keeps the order of things that happen at one instant.
    fn distinct(&mut self, now: Time) -> Time {
        self.latest = now.max(self.latest + Duration::from_nanos(1));
        self.latest
    }

    /// The operation with this id.
    pub fn operation(&self, id: OperationId) -> &Operation {
        &self.operations[id.0]
    }

    /// All the operations, in the order in which they were sent.
    pub fn operations(&self) -> &[Operation] {
        &self.operations
    }

    /// Finds a serial order that respects real time and explains every reply, or says why none does.
    pub fn check(&self) -> Result<(), String> {
        replay::find_order(&assertions::gather(self)?)
    }
}
