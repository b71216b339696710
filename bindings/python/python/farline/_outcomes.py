"""How updates ended."""

from __future__ import annotations

from dataclasses import dataclass
from typing import Any, NoReturn

import numpy as np

from . import _native
from ._changes import explain
from ._given import Array
from ._pending import Pending
from .errors import Error, IncompleteError

# As in src/flights.rs. A code from 0 up is the condition that refused the update.
COMMITTED, DID_NOT_HAPPEN, UNKNOWN = -1, -2, -3


class Row(np.void):  # type: ignore[misc]
    """NumPy would call it true if any field is not zero."""

    def __bool__(self) -> bool:
        return bool(self["committed"])


class Outcomes(np.ndarray[Any, Any]):
    """An array of them. Wherever NumPy takes the truth of its rows, that is whether they were committed."""

    def _truth(self) -> Array:
        return np.asarray(self["committed"] if self.dtype.names else self)

    def __bool__(self) -> bool:
        return bool(self._truth())

    def nonzero(self) -> Any:
        return self._truth().nonzero()

    def __getitem__(self, key: Any) -> Any:
        item = super().__getitem__(key)
        return np.asarray(item) if isinstance(item, Outcomes) and not item.dtype.names else item

    def __array_function__(self, function: Any, types: Any, arguments: Any, named: Any) -> Any:
        if function in (np.count_nonzero, np.where) and arguments and arguments[0] is self:
            return function(self._truth(), *arguments[1:], **named)
        result = super().__array_function__(function, types, arguments, named)
        is_rows = isinstance(result, np.ndarray) and result.dtype == OUTCOME
        return result.view(OUTCOME, Outcomes) if is_rows else result


FIELDS = np.dtype([("committed", "?"), ("refused", "?"), ("unknown", "?"), ("condition", "i4")], align=True)
OUTCOME = np.dtype((Row, FIELDS))
"""The dtype of an array of outcomes. A row is true if it was committed. `condition` is as in Outcome, and -1
unless the update was refused.
"""


@dataclass(frozen=True)
class Outcome:
    """How an update ended. It is true if the update was committed, and is in memory on three machines."""

    committed: bool
    condition: int | None = None
    """If it was refused: a condition that did not hold, counting from 0 in the order they were given."""

    def __bool__(self) -> bool:
        return self.committed


def outcome_of(code: int) -> Outcome:
    return Outcome(True) if code == COMMITTED else Outcome(False, code)


def late_outcome_of(code: int) -> Outcome | None:
    return None if code == DID_NOT_HAPPEN else outcome_of(code)


def outcomes_of(codes: Array) -> Array:
    outcomes = np.zeros(len(codes), OUTCOME).view(Outcomes)
    outcomes["committed"] = codes == COMMITTED
    outcomes["refused"] = codes >= 0
    outcomes["unknown"] = codes == UNKNOWN
    outcomes["condition"] = np.maximum(codes, -1)
    return outcomes


class PendingUpdates(Pending):
    """An array of updates in flight. See `Client.submit_update_each`."""

    def __init__(self, client: _native.Client, rows: int) -> None:
        self._client = client
        self._flight: _native.UpdateArray = _native.UpdateArray(rows)

    def result(self) -> Array:
        """Waits, and returns what `Client.update_each` would."""
        return self._complete(None)

    def take(self) -> tuple[Array, Array]:
        """The numbers of the rows that have ended since the last call, and their outcomes. It does not wait.

        A row that is neither committed nor refused has failed, and `result` says why.
        """
        self._client.collect()
        rows, codes = self._flight.take()
        return rows, outcomes_of(codes)

    def _submit(self, steps: list[_native._Step]) -> PendingUpdates:
        try:
            self._client.run_array(self._flight, steps, False)
            return self
        except BaseException as raised:
            self._account_for(raised)

    def _complete(self, steps: list[_native._Step] | None) -> Array:
        try:
            if steps is not None:
                self._client.run_array(self._flight, steps, True)
            self._wait()
            failure = self._flight.failure()
            if failure is None:
                return self._outcomes()
            if not self._flight.has_begun():
                raise failure
            error = self._incomplete(f"the first failure was: {failure}")
        except BaseException as raised:
            self._account_for(raised)
        raise error from failure

    def _account_for(self, raised: BaseException) -> NoReturn:
        if isinstance(raised, Error) and not self._flight.has_begun():
            raise raised
        # A signal that came as the compiled call returned has ended nothing, and rows in flight have no ids.
        # This fails only in a forked child or inside another call, where the rows are not this call's to end.
        if not self._flight.is_over():
            self._client.abandon(self._flight)
        explain(raised, self._incomplete("interrupted"))

    def _outcomes(self) -> Array:
        return outcomes_of(self._flight.codes())

    def _incomplete(self, reason: str) -> IncompleteError:
        outcomes = self._outcomes()
        counts = ", ".join(f"{outcomes[it].sum()} {it}" for it in ("committed", "refused", "unknown"))
        message = f"{len(outcomes)} updates: {counts}, and the rest did not happen; {reason}"
        return IncompleteError(message, outcomes, dict(self._flight.unknown()))
