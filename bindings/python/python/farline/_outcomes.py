"""How updates ended."""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass
from operator import attrgetter
from typing import Any, NoReturn

import numpy as np

from . import _native
from ._changes import explain
from ._given import Array
from ._pending import Pending
from .errors import Error, IncompleteError

# As in src/flights.rs. A code from 0 up is the condition that refused the update.
COMMITTED, DID_NOT_HAPPEN, UNKNOWN = -1, -2, -3


FIELDS: dict[str, Callable[[Any], Any]] = {
    "committed": lambda codes: codes == COMMITTED,
    "refused": lambda codes: codes >= 0,
    "unknown": lambda codes: codes == UNKNOWN,
    "condition": lambda codes: np.maximum(codes, -1),
}


class Row:
    """How one update of an array has ended. It is true only if that was committed.

    It is no record and no sequence, since NumPy makes tuples and numbers of those, and takes them for true.
    """

    __slots__ = ("code",)
    __iter__ = None

    def __init__(self, code: int) -> None:
        self.code = code

    def __bool__(self) -> bool:
        return self.code == COMMITTED

    def __getitem__(self, field: str) -> Any:
        return FIELDS[field](np.int32(self.code))

    def __eq__(self, other: object) -> bool:
        if isinstance(other, Row):
            return self.code == other.code
        if isinstance(other, np.ndarray):
            return NotImplemented
        raise TypeError('an outcome can be compared only with another: compare its ["committed"] instead')

    def __hash__(self) -> int:
        return self.code

    def __reduce__(self) -> tuple[Any, ...]:
        return Row, (self.code,)

    def __repr__(self) -> str:
        endings = {COMMITTED: "committed", DID_NOT_HAPPEN: "did not happen", UNKNOWN: "unknown"}
        return f"<{endings.get(self.code, f'refused by condition {self.code}')}>"


class Outcomes(np.ndarray[Any, Any]):
    """An array of them, in which a field's name gives a copy of that field of every row.

    The copy is read-only, since a change to it would not reach the rows.
    """

    _as_made: tuple[bytes, Array, Array] | None = None
    """The addresses of its first rows, their codes, and those rows, so that no other takes such an address.

    To compare the addresses is far quicker than to ask each row for its code.
    """

    def _codes(self) -> Array:
        if self._as_made is not None and self._as_made[0] == self.tobytes():
            return self._as_made[1]
        return np.fromiter(map(attrgetter("code"), self.ravel().tolist()), np.int32, self.size)

    def __getitem__(self, key: Any) -> Any:
        if not isinstance(key, str):
            return super().__getitem__(key)
        field = np.asarray(FIELDS[key](self._codes().reshape(self.shape)))
        field.flags.writeable = False
        return field

    def __array_ufunc__(self, ufunc: Any, method: str, *inputs: Any, **kwargs: Any) -> Any:
        if ufunc not in (np.equal, np.not_equal):
            return NotImplemented
        return getattr(ufunc, method)(*map(np.asarray, inputs), **kwargs)

    def __array_function__(self, function: Any, types: Any, arguments: Any, named: Any) -> Any:
        result = super().__array_function__(function, types, arguments, named)
        is_rows = isinstance(result, np.ndarray) and result.dtype == OUTCOME
        return result.view(Outcomes) if is_rows else result


OUTCOME = np.dtype(object)
"""The dtype of an array of outcomes. A row is true if it was committed. The array and each row have the
fields `committed`, `refused`, `unknown` and `condition`. The last is as in Outcome, and -1 unless the update
was refused. The fields are read-only, but whole rows can be assigned.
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
    rows = np.empty(int(codes.max(initial=COMMITTED)) - UNKNOWN + 1, OUTCOME)
    for place in np.flatnonzero(np.bincount(codes - UNKNOWN)).tolist():
        rows[place] = Row(place + UNKNOWN)
    outcomes = rows.take(codes - UNKNOWN).view(Outcomes)
    outcomes._as_made = outcomes.tobytes(), codes, rows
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
