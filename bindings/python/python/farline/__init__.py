"""The client of farline, a remote-memory record store, on NumPy arrays.

A program reads any set of records from one committed state, and updates several records on other
machines as one atomic step, which is acknowledged once three machines hold it.
"""

from ._awaiting import AsyncClient
from ._client import Client
from ._command import restore
from ._communities import Communities, communities
from ._fetch import Receipt
from ._group import Group
from ._keyed import KeyedTable
from ._local import LocalCluster
from ._native import UpdateId, __version__
from ._outcomes import OUTCOME, Outcome, PendingUpdates
from ._reads import PendingRead, PendingReads, Snapshot
from ._reports import Checkpoint, Counters, Difference, NodeStatus, Restored, Status, Verification
from ._table import Field, Table
from ._transaction import Transaction
from ._update import Comparison, Update
from ._view import Applied, Parcel, View
from .errors import (
    BusyError,
    ConnectError,
    Error,
    FailedError,
    FinishedError,
    ForkedError,
    GroupChangedError,
    IncompleteError,
    InvalidError,
    LostError,
    NoSuchTableError,
    PartialError,
    PausedError,
    SnapshotTooOldError,
    StoppingError,
    TableExistsError,
    TimedOutError,
    TooLargeError,
    UnknownError,
    WentBackError,
)

__all__ = [
    "OUTCOME", "Applied", "AsyncClient", "BusyError", "Checkpoint", "Client", "Communities", "Comparison",
    "ConnectError", "Counters", "Difference", "Error", "FailedError", "Field", "FinishedError", "ForkedError",
    "Group", "GroupChangedError", "IncompleteError", "InvalidError", "KeyedTable", "LocalCluster",
    "LostError", "NoSuchTableError", "NodeStatus", "Outcome", "Parcel", "PartialError", "PausedError",
    "PendingRead", "PendingReads", "PendingUpdates", "Receipt", "Restored", "Snapshot", "SnapshotTooOldError",
    "Status", "StoppingError", "Table", "TableExistsError", "TimedOutError", "TooLargeError", "Transaction",
    "UnknownError", "Update", "UpdateId", "Verification", "View", "WentBackError", "__version__",
    "communities", "restore",
]  # fmt: skip
