//! Keeps handles and snapshots to the history of the cluster that they come from.
//!
//! A repair abandons whatever other nodes had gone on to do, and nobody knows where the two parted. So the same id may
//! since name another table, and the same cut another state. A client stays in the history in which it has connected,
//! so a handle that has passed here once is good for the whole of a call.

use crate::rpc::Rpc;
use crate::{Client, Error, Result, Table};
use farline_protocol::model::history::History;
use farline_protocol::model::ids::TableId;

/// The histories of all the handles that something was made with.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Histories {
    /// The earliest and the latest.
    span: Option<(History, History)>,
}

impl Histories {
    #[inline]
    pub fn add(&mut self, history: History) {
        let (earliest, latest) = self.span.unwrap_or((history, history));
        self.span = Some((earliest.min(history), latest.max(history)));
    }

    #[inline]
    pub fn iter(self) -> impl Iterator<Item = History> {
        self.span.into_iter().flat_map(<[History; 2]>::from)
    }
}

impl Client {
    #[inline]
    pub(crate) fn history(&self) -> History {
        self.description().map.history
    }

    /// Fails unless handles or snapshots of these `histories` mean to this client what they meant to their makers.
    #[inline]
    pub(crate) fn check_histories(&self, histories: impl IntoIterator<Item = History>) -> Result<()> {
        match histories.into_iter().find(|&it| it != self.history()) {
            None => Ok(()),
            Some(other) => Err(refusal(other < self.history())),
        }
    }

    /// The id by which this client's nodes know the `table`.
    pub(crate) fn id_of(&self, table: &Table) -> Result<TableId> {
        self.check_histories([table.1]).map(|()| table.shape().table)
    }
}

#[cold]
fn refusal(is_earlier: bool) -> Error {
    Error::Invalid(if is_earlier {
        "a table, field or snapshot is from before the cluster was repaired or started anew: open the table again, or take a new snapshot"
    } else {
        "a table, field or snapshot is of another cluster, or this one has been repaired or started anew since this client connected"
    }.into())
}
