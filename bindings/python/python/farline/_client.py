"""A connection to a cluster."""

from __future__ import annotations

import json
import os
from collections.abc import Callable, Iterable, Sequence
from contextlib import closing
from typing import Any, NoReturn, TypeAlias, TypeVar, cast

import numpy as np
from numpy.typing import ArrayLike, DTypeLike

from . import _arrays, _native
from ._changes import carry_out
from ._command import cluster_name
from ._given import Array, flat
from ._greenlets import in_turn
from ._keyed import KeyedCalls, KeyedTable
from ._local import LocalCluster
from ._misuse import eager
from ._outcomes import COMMITTED, Outcome, PendingUpdates, late_outcome_of, outcome_of
from ._reads import TIMEOUT_SECONDS, PendingReads, Reader, Snapshot
from ._reports import Checkpoint, Counters, Status, Verdict, Verification
from ._table import Field, Table, declarations_of
from ._transaction import Transaction
from ._update import Update, lone_fetch
from .errors import ForkedError, InvalidError

T = TypeVar("T")
Sink: TypeAlias = Callable[[int, Array], object]
Observer: TypeAlias = Callable[[str, int, int], object]
"""Is told the stage, the bytes that are done, and the bytes in all."""


def _bounds(ids: range | None) -> tuple[int, int] | None:
    if ids is None:
        return None
    if not isinstance(ids, range) or ids.step != 1 or not 0 <= ids.start <= ids.stop < 2**64:
        raise InvalidError(f"ids must be a range of step 1 that runs forwards from 0 or more, not {ids!r}")
    return ids.start, ids.stop


class Client(Reader, KeyedCalls):
    """Connects to a directory or `etcd://host:port,.../name`; by default, to what FARLINE_CLUSTER names.

    Every call gives up the GIL while it waits. Threads that share a client take turns, so give each its
    own. A forked process must make its own. Ctrl-C ends all that is in flight as its deadline would, and
    the KeyboardInterrupt's `__cause__` says whether a change may have happened: it is the call's own error,
    or FinishedError. With no cause, the signal came just before the call began or just after it ended.

    If the process is stopped, an update that cannot appear within 2 s ends with PausedError. With
    `resend_after_pause` it is sent again instead, however late, and still happens at most once.
    """

    def __init__(
        self,
        cluster: str | os.PathLike[str] | None = None,
        *,
        timeout_seconds: float = TIMEOUT_SECONDS,
        # It saves the caller from handling a pause. It is off because it gives up the 2 s of promise 4:
        # when this was the rule, 36 of 48 writers that had been paused for 3 or 10 s had their updates take
        # effect on waking (journal/paused-writers.md). Turn it on when nobody acts on an update's absence,
        # as in Louvain.
        resend_after_pause: bool = False,
    ) -> None:
        name = cluster._native.name if isinstance(cluster, LocalCluster) else cluster_name(cluster)
        self._client = _native.Client(name, cluster, timeout_seconds, resend_after_pause)

    @classmethod
    def _of(cls, native: _native.Client) -> Client:
        client = cls.__new__(cls)
        client._client = native
        return client

    def close(self) -> None:
        """Closes the connections. What is in flight ends as at its deadline, and its `result` says how."""
        self._client.close()

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __reduce__(self) -> NoReturn:
        raise ForkedError("a Client cannot be sent to another process; make one there")

    def set_timeout(self, seconds: float) -> None:
        """Sets how long the operations submitted from now on may take."""
        self._client.set_timeout(seconds)

    def create_table(
        self,
        name: str,
        dtype: DTypeLike,
        record_count: int,
        *,
        counters: Iterable[str] = (),
        bounded: Iterable[str] = (),
    ) -> Table:
        """Creates a table of records that are all zeros, from a structured dtype.

        The fields named in `counters` are added to without a lock, but no condition can test them.
        Those in `bounded` are counters too, which conditions may test and additions may fetch.
        """
        return self._make_table(name, declarations_of(dtype, counters, bounded), record_count, or_open=False)

    def open_or_create(
        self,
        name: str,
        dtype: DTypeLike,
        record_count: int,
        *,
        counters: Iterable[str] = (),
        bounded: Iterable[str] = (),
    ) -> Table:
        """Opens the table called `name`, which must have these fields, or else creates it.

        Many clients may do so at once. A table with fewer than `record_count` records is grown.
        """
        return self._make_table(name, declarations_of(dtype, counters, bounded), record_count, or_open=True)

    def _make_table(
        self, name: str, fields: list[_native._Declaration], records: int, or_open: bool
    ) -> Table:
        count = _arrays.whole(records, "a count of records", 64)
        return carry_out(lambda it: self._client.create_table(it, name, fields, count, or_open), Table)

    def grow_table(self, table: Table, record_count: int) -> Table:
        """Gives `table` so many records in all, unless it has as many, and returns it.

        Reads and updates go on meanwhile. The new records are zeros, at earlier snapshots too. Every handle
        on the table or its fields reaches them, whenever and by whichever client it was opened.
        """
        count = _arrays.whole(record_count, "a count of records", 64)
        return carry_out(lambda receipt: self._client.grow_table(receipt, table._native, count), table._renew)

    def rename_table(self, table: Table, name: str) -> Table:
        """Gives `table` a name that no other has, and returns it. Every handle on it keeps working."""
        if isinstance(table, KeyedTable):
            return table._rename(self._client, name)
        return carry_out(
            lambda receipt: self._client.rename_table(receipt, table._native, name), table._renew
        )

    def reopen_table(self, table: Table) -> Table:
        """Brings the `name` and `record_count` of `table` up to date, and returns it."""
        return table._renew(self._client.reopen_table(table._native))

    def open_table(self, name: str) -> Table:
        """Opens the table called `name`."""
        return Table(self._client.open_table(name))

    def tables(self) -> list[Table]:
        """All the tables, oldest first."""
        return [Table(table) for table in self._client.tables()]

    def drop_table(self, table: Table) -> None:
        """Drops a table and frees its memory. A table that is gone already is no error."""
        carry_out(lambda receipt: self._client.drop_table(receipt, table._native))

    def sync(self) -> None:
        """Waits until every change that any client had seen so far is on the disks of three machines.

        Those changes then outlast a power cut. A TimedOutError says what it was waiting for.
        """
        self._client.sync()

    def snapshot(self) -> Snapshot:
        """The latest committed state, pinned. It costs about as much as one update."""
        return Snapshot(self._client, self._client.snapshot(None))

    def snapshot_of(self, table: Table) -> Snapshot:
        """As `snapshot`, but only `table` is pinned, so that changes to others do not age it."""
        return Snapshot(self._client, self._client.snapshot(table._native))

    def read_each(self, table: Table, ids: ArrayLike, lengths: ArrayLike) -> Array:
        """Reads many sets, each from one committed state, and returns the records in the order of `ids`.

        The first set has `lengths[0]` of the ids, the second the next `lengths[1]`, and so on. A single
        number is the length of every set.
        """
        return self.submit_read_each(table, ids, lengths).result()

    def submit_read_each(self, table: Table, ids: ArrayLike, lengths: ArrayLike) -> PendingReads:
        """As `read_each`, but returns as soon as the last set is queued. Sets can be taken as they come."""
        return PendingReads(self._client, table, ids, lengths)

    def reserve(self, table: Table, ids: ArrayLike) -> None:
        """Says that an update of these records' plain fields is likely to follow a read.

        Their locks are then taken beside that read, which saves the update a round trip. Call it just before
        a blocking read, or just after submitting reads. It is only a hint, so keep the update's conditions.
        """
        self._client.reserve(table._native, table._ids(ids).reshape(-1))

    def update(self, update: Update) -> Outcome:
        """Carries out the whole of `update` as one step, however long its arrays are."""
        return self._update(update, outcome_of)

    def fetch_add(self, ids: ArrayLike, field: Field, amounts: ArrayLike) -> Any:
        """Adds to a bounded counter as one step, and returns what it held just before.

        That is a Python number, or an array if the ids or the amounts are one. To learn it even after
        UnknownError, use `Update.fetch_add`.
        """
        update, found = lone_fetch(ids, field, amounts)
        return self._update(update, lambda _: found())

    def _update(self, update: Update, finish: Callable[[int], T]) -> T:
        return carry_out(lambda it: self._client.update(it, update._steps), finish, _native.UpdateId._ended)

    def update_each(self, update: Update) -> Array:
        """Carries out each row of `update` as a step of its own, in any order.

        It returns an array of OUTCOME, in which each row is committed or refused. Otherwise it raises
        IncompleteError, which has that array.
        """
        return PendingUpdates(self._client, update._rows())._complete(update._steps)

    def submit_update_each(self, update: Update) -> PendingUpdates:
        """As `update_each`, but returns as soon as the last row is queued.

        The rows go on while the program does other things, and fastest while it waits in a call or polls.
        """
        return PendingUpdates(self._client, update._rows())._submit(update._steps)

    def poll(self, seconds: float = 0) -> None:
        """Sends all that is queued, and receives, until some operation is over or the time has passed."""
        self._client.poll(seconds)

    def outcome(self, update: _native.UpdateId) -> Outcome | None:
        """What became of an update that ended as unknown; None if it did not happen. It is told once."""
        return carry_out(
            lambda receipt: self._client.outcome(receipt, update),
            late_outcome_of,
            _native.UpdateId._ended,
        )

    def transact(self, body: Callable[[Transaction], T]) -> T:
        """Runs `body`, and commits its changes on condition that every field it read is still the same.

        Otherwise it runs `body` again, until the deadline. An exception from `body` changes nothing.
        """
        body = eager(body, "the body of a transaction", must_finish=True)
        return carry_out(
            lambda receipt: self._client.transact(receipt, in_turn(lambda native: body(Transaction(native)))),
            lambda value: cast(T, value),
            lambda _: _native.UpdateId._ended(COMMITTED),
        )

    def load(self, table: Table, first_id: int, records: Array) -> None:
        """Overwrites consecutive records. Each changes as one step, but the load as a whole does not.

        After a PartialError a part may have happened, and loading again does no harm. After an UnknownError
        a part may yet happen, until `outcome` has answered.
        """
        with closing(_native.Preparation()) as call:
            _arrays.whole(first_id, "the first id", 64)
            raw = _arrays.raw(table._records(records))
            carry_out(lambda receipt: self._client.load(receipt, call, table._native, first_id, raw))

    def load_scattered(self, table: Table, ids: ArrayLike, records: Array) -> None:
        """As `load`, for records with any ids. Of several with one id, the last is kept."""
        self._load_rows(table, ids, records, None)

    def load_fields(self, table: Table, ids: ArrayLike, records: Array) -> None:
        """As `load_scattered`, for `records` with only some of the fields. The others stay as they are."""
        self._load_rows(table, ids, records, flat(records, "records").dtype.names)

    def _load_rows(self, table: Table, ids: ArrayLike, records: Array, fields: Sequence[str] | None) -> None:
        with closing(_native.Preparation()) as call:
            ids, records = table._ids(ids), table._records(records, fields)
            if ids.size != records.size:
                raise InvalidError(f"there are {ids.size} ids but {records.size} records")
            selected, id_row, raw = table._select(fields)[0], ids.reshape(-1), _arrays.raw(records)
            carry_out(lambda it: self._client.load_scattered(it, call, selected, id_row, raw))

    def lost_ids(self, table: Table) -> Array:
        """The ids of the table's records that a salvage has given up, in rising order."""
        return self._client.lost_ids(table._native)

    def export(self, table: Table, *, ids: range | None = None, fields: Sequence[str] | None = None) -> Array:
        """The table, or a range of `ids` and some `fields`, from one committed state. Updates go on."""
        selected, dtype = table._select(fields)
        records = np.empty(0, dtype)

        def keep(count: int, first_id: int, rows: Array) -> None:
            nonlocal records
            if len(records) < count:
                records = np.empty(count, dtype)
            _arrays.raw(records[first_id - (ids.start if ids else 0) :])[: len(rows)] = rows

        self._client.export(selected, _bounds(ids), keep)
        return records

    def export_to(
        self, table: Table, sink: Sink, *, ids: range | None = None, fields: Sequence[str] | None = None
    ) -> None:
        """As `export`, in order and in pieces: `sink` is given the first id of each, and its records."""
        (selected, dtype), sink = table._select(fields), eager(sink, "the sink")
        self._client.export(
            selected, _bounds(ids), in_turn(lambda _, first, rows: sink(first, rows.view(dtype)))
        )

    def status(self) -> Status:
        """Asks the cluster how it is."""
        return cast(Status, json.loads(self._client.status()))

    def counters(self) -> Counters:
        """What this client has seen so far."""
        return cast(Counters, json.loads(self._client.counters()))

    def checkpoint(self, observe: Observer = lambda *_: None, *, keep: int = 2) -> Checkpoint:
        """Writes one committed state of all tables to the nodes' disks, while updates go on.

        The latest `keep` checkpoints stay, counting this one.
        """
        observe = eager(observe, "the observer")
        return carry_out(
            lambda receipt: self._client.checkpoint(receipt, keep, in_turn(observe)),
            lambda text: cast(Checkpoint, json.loads(text)),
        )

    def verify(self, observe: Observer = lambda *_: None) -> Verification:
        """Compares the serving replicas at one committed state, while updates go on. True if all agree."""
        report = json.loads(self._client.verify(in_turn(eager(observe, "the observer"))))
        return cast(Verification, Verdict(report))

    def drain(self, address: str) -> None:
        """Has the member at `address` hand its shards over to the others, and then leave."""
        carry_out(lambda receipt: self._client.drain(receipt, address))
