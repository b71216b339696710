"""Reads and updates for asyncio."""

import asyncio
from collections import deque
from collections.abc import Callable, Sequence
from contextlib import closing, suppress
from typing import Any, TypeVar

from numpy.typing import ArrayLike

from . import _native
from ._carrier import POLL_SECONDS, Carrier
from ._client import Client
from ._given import Array
from ._outcomes import COMMITTED, Outcome, PendingUpdates, late_outcome_of, outcome_of
from ._pending import Pending
from ._reads import PendingRead, Snapshot
from ._table import Field, Table
from ._update import Update, lone_fetch
from .errors import Error, FinishedError, TimedOutError

T = TypeVar("T")


class PendingInquiry(Pending):
    def __init__(self, client: _native.Client, update: _native.UpdateId) -> None:
        self._client, self._flight = client, client.inquire(update)

    def _call_off(self) -> None:
        self._flight.call_off()


def account_of_one(pending: PendingUpdates, finish: Callable[[int], object]) -> Error:
    """What became of a whole update whose task was cancelled."""
    if (code := int(pending._flight.codes()[0])) >= COMMITTED:
        message = "the update had ended when its task was cancelled"
        return FinishedError(message, _native.UpdateId._ended(code), finish(code))
    return pending._flight.failure() or TimedOutError("cancelled, and nothing was changed")


class AsyncClient:
    """The reads and updates of a `client`, as coroutines. Any number of tasks and loops may share it.

    Cancelling an update ends it at once, as its deadline would, and touches no other. It may have happened
    all the same. The CancelledError's `__cause__` says so: TimedOutError if it did not and never will,
    FinishedError with its outcome, UnknownError for `outcome`, or an array's IncompleteError.
    """

    def __init__(self, client: Client) -> None:
        self.client = client
        self._native = client._client
        self._carrier = Carrier(self._native)
        self._cancelled = deque[_native.UpdateArray]()

    async def read(
        self, table: Table, ids: ArrayLike, fields: Sequence[str] | None = None, *, at: Snapshot | None = None
    ) -> Array:
        """As `Client.read`, or as the `read` of the snapshot `at`."""
        return (await self._read([(table, ids)], fields, at))[0]

    async def read_set(self, *parts: tuple[Table, ArrayLike], at: Snapshot | None = None) -> list[Array]:
        """As `Client.read_set`, or as that of the snapshot `at`."""
        return await self._read(parts, None, at)

    async def read_each(self, table: Table, ids: ArrayLike, lengths: ArrayLike) -> Array:
        """As `Client.read_each`."""
        return (await self._carrier.carry(lambda: self.client.submit_read_each(table, ids, lengths))).result()

    async def update(self, update: Update) -> Outcome:
        """As `Client.update`."""
        return await self._send_whole(update, outcome_of)

    async def fetch_add(self, ids: ArrayLike, field: Field, amounts: ArrayLike) -> Any:
        """As `Client.fetch_add`."""
        update, found = lone_fetch(ids, field, amounts)
        return await self._send_whole(update, lambda _: found())

    async def update_each(self, update: Update) -> Array:
        """As `Client.update_each`."""
        return (await self._send(update, False, lambda pending: pending._incomplete("cancelled"))).result()

    async def outcome(self, update: _native.UpdateId) -> Outcome | None:
        """As `Client.outcome`. If this is cancelled, the next call still gets the answer."""
        pending = await self._carrier.carry(lambda: PendingInquiry(self._native, update))
        return late_outcome_of(pending._flight.take())

    def _end_cancelled(self) -> None:
        """That looks at every update in flight, so it is done for all that were cancelled together."""
        arrays = []
        with suppress(IndexError):
            while True:
                arrays.append(self._cancelled.popleft())
        if arrays:
            self._native.end_rows(arrays)

    async def _read(
        self, parts: Sequence[tuple[Table, ArrayLike]], fields: Sequence[str] | None, at: Snapshot | None
    ) -> list[Array]:
        state = at._state() if at else None
        pending = await self._carrier.carry(lambda: PendingRead(self._native, state, *parts, fields=fields))
        return pending._results()

    async def _send_whole(self, update: Update, finish: Callable[[int], T]) -> T:
        """`finish` makes the call's result of the outcome's code."""
        array = (await self._send(update, True, lambda pending: account_of_one(pending, finish)))._flight
        if failure := array.failure():
            raise failure
        return finish(int(array.codes()[0]))

    async def _send(
        self, update: Update, is_whole: bool, account: Callable[[PendingUpdates], Error]
    ) -> PendingUpdates:
        pending, steps = PendingUpdates(self._native, 1 if is_whole else update._rows()), list(update._steps)
        for action, *_ in steps:
            if isinstance(action, _native.Fetch):
                action.blank()

        def submit() -> PendingUpdates:
            self._native.submit_prepared(call, pending._flight, steps, is_whole)
            return pending

        # A stop of the process counts from now, and not from when the thread comes to the update.
        with closing(_native.Preparation()) as call:
            try:
                return await self._carrier.carry(submit)
            except asyncio.CancelledError as cancelled:
                pending._flight.call_off()
                self._cancelled.append(pending._flight)
                asyncio.get_running_loop().call_soon(self._end_cancelled)
                is_over = pending._has_ended()
                while not is_over:
                    await asyncio.sleep(POLL_SECONDS)
                    is_over = pending._has_ended() or pending.is_over()
                raise cancelled from account(pending)
