"""What can go wrong, and whether anything changed."""

from __future__ import annotations

from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from ._given import Array
    from ._native import UpdateId


class Error(Exception):
    """Every error but UnknownError, IncompleteError and PartialError means that nothing has changed.

    So does a GroupChangedError, unless it says that it is partial.
    """


class InvalidError(Error, ValueError):
    """The call makes no sense: an id out of range, a wrong dtype, arrays of different lengths."""


class NoSuchTableError(Error, LookupError):
    """There is no such table, or it has been dropped."""


class TableExistsError(Error):
    """The name is taken."""


class TooLargeError(Error):
    """The table does not fit in the nodes' memory."""


class BusyError(Error):
    """Too many reads are in flight. Wait for some of them first."""


class ConnectError(Error, ConnectionError):
    """The cluster was not found, or does not accept this client's secret or version."""


class TimedOutError(Error, TimeoutError):
    """The deadline passed, and the operation did not happen."""


class StoppingError(Error):
    """The change did not happen, because `farline stop` is saving the tables in order to end the nodes."""


class WentBackError(Error):
    """The cluster has been started anew or repaired. Connect anew, and open the tables again.

    Unless `lost` is true, it has every change that this client has read, or has had acknowledged.
    """

    def __init__(self, message: str, lost: bool = True) -> None:
        super().__init__(message)
        self.lost = lost


class PausedError(Error):
    """The process was stopped while it had the update, which did not happen in time.

    Whether to send it again is the caller's choice. See `resend_after_pause` of `Client`.
    """


class GroupChangedError(Error):
    """A member of the client's group was lost, or one has come or gone. Join the group again.

    `is_partial` says that the call takes several updates, as a load does, and that some may have happened.
    """

    def __init__(self, message: str, is_partial: bool = False) -> None:
        super().__init__(message)
        self.is_partial = is_partial


class SnapshotTooOldError(Error):
    """So much has changed since the snapshot that some of its records are no longer kept."""


class LostError(Error):
    """The record went with its shard's last complete replica, and an operator has given it up."""


class FailedError(Error):
    """A checkpoint, a verification, a restore or the start of a local cluster failed, and changed nothing."""


class ForkedError(Error, RuntimeError):
    """The object belongs to the process that this one was forked from."""


class UnknownError(Error):
    """The deadline passed while the cluster could not be reached. The change happened whole or not at all.

    For an update, `Client.outcome(error.update)` says which. It is no TimeoutError, so that code which
    tries again after those does not apply an update twice. If `update` is None, only the records can tell.
    """

    def __init__(self, message: str, update: UpdateId | None = None) -> None:
        super().__init__(message)
        self.update = update

    def __reduce__(self) -> tuple[Any, ...]:
        # A process pool pickles what its workers raise. The id means nothing to another process.
        return type(self), (str(self),)


class FinishedError(UnknownError):
    """The cause of a KeyboardInterrupt that came when the call had done its work.

    `result` is what the call would have returned. It is an UnknownError, so that code which asks
    `Client.outcome` after those, and makes no change twice, is right here too.
    """

    def __init__(self, message: str, update: UpdateId | None = None, result: Any = None) -> None:
        super().__init__(message, update)
        self.result = result


class PartialError(Error):
    """A load, a checkpoint or a restore stopped after it had changed something, or may have.

    Running it again does no harm.
    """


class IncompleteError(Error):
    """Some updates of an array were neither committed nor refused. Its cause says why.

    `outcomes` has a row for every update. `unknown` maps the rows that are marked so to what
    `Client.outcome` takes. Rows that are not committed, refused or unknown did not happen, and never will.
    """

    def __init__(self, message: str, outcomes: Array, unknown: dict[int, UpdateId]) -> None:
        super().__init__(message)
        self.outcomes = outcomes
        self.unknown = unknown

    def __reduce__(self) -> tuple[Any, ...]:
        return type(self), (str(self), self.outcomes, {})
