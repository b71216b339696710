//! What can go wrong, and whether anything changed.

use farline_protocol::wire::message::{Rejection, Response, WENT_BACK};

/// A result with farline's [`Error`].
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Names an update whose outcome was unknown at its deadline, to the client that sent it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct UpdateId(pub(crate) u64);

impl From<UpdateId> for u64 {
    fn from(id: UpdateId) -> u64 {
        id.0
    }
}

impl From<u64> for UpdateId {
    fn from(number: u64) -> UpdateId {
        UpdateId(number)
    }
}

/// Every error but [`Unknown`](Error::Unknown), [`Partial`](Error::Partial) and a partial [`GroupChanged`](Error::GroupChanged) means that nothing has
/// changed. [`may_have_happened`](Error::may_have_happened) tells them apart. Only after `Unknown` may anything still happen.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// The call makes no sense: an id out of range, a wrong field or type, a set that is too large.
    #[error("{0}")]
    Invalid(String),
    /// There is no such table, or it has been dropped.
    #[error("there is no table {0:?}")]
    NoSuchTable(String),
    /// The name is taken.
    #[error("table {0:?} already exists")]
    TableExists(String),
    /// The table does not fit in the nodes' memory.
    #[error("{0}")]
    TooLarge(String),
    /// Too many operations are in flight. Poll, and take some completions first.
    #[error("too many operations are in flight")]
    Busy,
    /// The cluster was not found, or does not accept this client's secret or version.
    #[error("cannot connect to {cluster}: {reason}")]
    Connect {
        /// Its name.
        cluster: String,
        /// What stood in the way.
        reason: String,
    },
    /// The deadline passed, and the operation did not happen.
    #[error("timed out, and nothing was changed: {0}")]
    TimedOut(String),
    /// The deadline passed while the cluster could not be reached. The change may have happened, or may yet. An update
    /// does so whole or not at all, and a load perhaps in part.
    #[error("timed out, and the change may or may not have happened: {reason}")]
    Unknown {
        /// The last trouble seen.
        reason: String,
        /// For an update or a load: what to ask [`Client::outcome`](crate::Client::outcome) about later.
        update: Option<UpdateId>,
    },
    /// This process was stopped while it had the update, which did not happen. The cluster could not take it
    /// within 1.5 s of the first stop.
    /// To send it now would let it take effect long after the pause began, so that is left to the caller.
    /// See [`Options::resend_after_pause`](crate::Options::resend_after_pause).
    #[error(
        "the update did not happen, because this client was paused, and it could not appear within 2 s of that"
    )]
    Paused,
    /// A member of this client's group of workers was lost, or one has come or gone. The client's
    /// [guard](crate::Client::set_guard) lets no update happen until it has joined the group again.
    #[error("the group has changed: join it again")]
    GroupChanged {
        /// Whether the call takes several updates, as a load does, and some of them may have happened.
        is_partial: bool,
    },
    /// `farline stop` is saving the tables, and then ends the nodes. Should it fail, changes are taken again.
    #[error("the change did not happen, because the cluster is being stopped")]
    Stopping,
    /// The cluster has been stopped and started, has come back from its disks, or has been repaired. Every further call of
    /// this client fails so. Connect anew, and open the tables again.
    #[error(
        "{WENT_BACK}, {}: connect anew, and open the tables again",
        if *lost { "and may lack changes that this client has seen" } else { "and has all that this client has seen" }
    )]
    WentBack {
        /// If this is `false`, the cluster has every change that this client has read, or has had acknowledged.
        lost: bool,
    },
    /// A load, a checkpoint or a restore stopped after it had changed something, or may have. These take
    /// many steps, and running one again does no harm.
    #[error("stopped part of the way, and can be run again: {0}")]
    Partial(String),
    /// So much has changed since the snapshot that some of its records are no longer kept, or it is from before
    /// one of the tables was created or restored.
    #[error("the snapshot is too old: take a new one")]
    SnapshotTooOld,
    /// The record went with its shard's last complete replica, and an operator has given it up. It can be neither
    /// read nor changed, for as long as its table exists.
    #[error("record {id} of table {table:?} is lost: the nodes that held it have been given up")]
    Lost {
        /// The table's name.
        table: String,
        /// The first lost record that the call named.
        id: u64,
    },
    /// A checkpoint, a verification, a restore or a row of `update_each` did not get as far as changing anything.
    #[error("{0}")]
    Failed(String),
    /// The caller's sink failed during an export.
    #[error(transparent)]
    Io(#[from] std::io::Error),
}

impl Error {
    /// For a call that has reached its deadline while it waited to be sent.
    #[doc(hidden)]
    pub fn unsent() -> Error {
        Error::TimedOut("the call's time ran out before it was sent".into())
    }

    /// For an inquiry about `update` that has reached its deadline.
    #[doc(hidden)]
    pub fn undecided(update: UpdateId) -> Error {
        Error::Unknown { reason: "the cluster has not said".into(), update: Some(update) }
    }

    /// Whether the change that was asked for, or a part of it, may have happened.
    pub fn may_have_happened(&self) -> bool {
        matches!(self, Error::Unknown { .. } | Error::Partial(_) | Error::GroupChanged { is_partial: true })
    }

    /// What this error comes to when it stops longer work, whose earlier steps have changed something.
    pub fn into_partial(self) -> Error {
        match self {
            // The step may yet happen, and only its id lets the caller wait for that.
            Error::Partial(_) | Error::Unknown { update: Some(_), .. } => self,
            Error::GroupChanged { .. } => Error::GroupChanged { is_partial: true },
            other => Error::Partial(other.into_reason()),
        }
    }

    /// Why a step has failed. What its own words say of that step would be untrue of the whole.
    #[doc(hidden)]
    pub fn into_reason(self) -> String {
        match self {
            Error::TimedOut(reason) | Error::Unknown { reason, .. } => format!("timed out: {reason}"),
            Error::Paused => "this client was paused for too long".into(),
            Error::Stopping => "the cluster is being stopped".into(),
            other => other.to_string(),
        }
    }

    /// For a command that changes nothing, so that it does not matter whether it happened.
    #[doc(hidden)]
    pub fn harmless(self) -> Error {
        match self {
            Error::Unknown { reason, .. } => Error::TimedOut(reason),
            other => other,
        }
    }

    /// For any response but the one that was hoped for.
    #[doc(hidden)]
    pub fn unexpected(response: Response) -> Error {
        match response {
            Response::Rejected(Rejection::TableExists(name)) => Error::TableExists(name),
            Response::Rejected(Rejection::TooLarge(reason)) => Error::TooLarge(reason),
            Response::Rejected(Rejection::Invalid(reason)) => Error::Invalid(reason),
            Response::Rejected(Rejection::Stopping) => Error::Stopping,
            other => Error::Invalid(format!("a node answered out of turn: {other:?}")),
        }
    }
}
