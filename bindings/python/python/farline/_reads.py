"""Reads, from the latest committed state or from a snapshot."""

from __future__ import annotations

import json
import os
from collections.abc import Sequence
from functools import lru_cache
from typing import Any

import numpy as np
from numpy.typing import ArrayLike

from . import _arrays, _native
from ._given import Array
from ._pending import Pending
from ._table import Table
from .errors import InvalidError

TIMEOUT_SECONDS = 30


class PendingRead(Pending):
    """A read in flight. See `Client.submit_read`."""

    def __init__(
        self,
        client: _native.Client,
        at: _native.Snapshot | None,
        *parts: tuple[Table, ArrayLike],
        fields: Sequence[str] | None = None,
    ) -> None:
        checked = [(table, table._ids(ids)) for table, ids in parts]
        self._client = client
        self._fields: _native.Fields | None = None
        if fields is None:
            self._parts = [(table.dtype, ids.shape, ids.size) for table, ids in checked]
            self._flight: _native.Read = client.submit_read(
                at, [(table._native, ids.reshape(-1)) for table, ids in checked]
            )
        else:
            ((table, ids),) = checked
            self._fields, dtype = table._select(fields)
            self._parts = [(dtype, ids.shape, ids.size)]
            self._flight = client.submit_read_fields(at, self._fields, ids.reshape(-1))

    def result(self) -> Array:
        """Waits, and returns what `Client.read` would."""
        return self._results()[0]

    def snapshot(self) -> Snapshot:
        """The state that the records are from, for further reads that depend on them.

        It costs nothing, and under full load lasts a few tenths of a second.
        """
        self._wait()
        return Snapshot(self._client, self._flight.snapshot())

    def _results(self) -> list[Array]:
        self._wait()
        arrays, start = [], 0
        for dtype, shape, count in self._parts:
            raw = (
                self._flight.rows(self._fields) if self._fields else self._flight.bytes(start, start + count)
            )
            records = raw.view(dtype)
            arrays.append(records if shape else records[0])
            start += count
        return arrays


class PendingReads(Pending):
    """Many read sets in flight. See `Client.submit_read_each`."""

    def __init__(self, client: _native.Client, table: Table, ids: ArrayLike, lengths: ArrayLike) -> None:
        checked = table._ids(ids).reshape(-1)
        each = _arrays.lengths(lengths, checked.size)
        bounds = np.zeros(len(each) + 1, np.uintp)
        each.cumsum(out=bounds[1:])
        self._client, self._dtype = client, table.dtype
        self._flight: _native.ReadArray = client.submit_sets(table._native, checked, bounds)

    def _call_off(self) -> None:
        self._flight.call_off()

    def result(self) -> Array:
        """Waits, and returns what `Client.read_each` would."""
        self._wait()
        return self._flight.bytes().view(self._dtype)

    def take(self) -> tuple[Array, Array]:
        """The numbers of the sets that have been read since the last call, and their records in that order.

        It does not wait. A set that has failed never comes, and `result` says why.
        """
        self._client.collect()
        rows, records = self._flight.take()
        return rows, records.view(self._dtype)


class Reader:
    """The reads that a client and a snapshot both have."""

    _client: _native.Client

    def _connection(self) -> _native.Client:
        return self._client

    def _state(self) -> _native.Snapshot | None:
        return None

    def read(self, table: Table, ids: ArrayLike, fields: Sequence[str] | None = None) -> Array:
        """Records of `table.dtype` from one committed state, in the order of `ids`. One id gives one.

        `ids` may be a `range`. With a list of `fields`, only those are fetched, and the records have no more.
        """
        return self.submit_read(table, ids, fields).result()

    def read_set(self, *parts: tuple[Table, ArrayLike]) -> list[Array]:
        """An array for each pair of a table and ids, all from one committed state."""
        return PendingRead(self._connection(), self._state(), *parts)._results()

    def submit_read(self, table: Table, ids: ArrayLike, fields: Sequence[str] | None = None) -> PendingRead:
        """Queues a read, which goes on while the program does other things."""
        return PendingRead(self._connection(), self._state(), (table, ids), fields=fields)


class Snapshot(Reader):
    """One committed state, for several reads. It blocks nobody, and ends with its `with` block.

    Once it has grown too old, or the map has changed, a read gives either the right records or
    SnapshotTooOldError, never a mix.

    It pickles, with the cluster's name and without its secret. A copy connects as a Client would when it is
    first read, and outlives the original's `with` block.
    """

    def __init__(self, client: _native.Client, native: _native.Snapshot) -> None:
        self._client = client
        self._native: _native.Snapshot | None = native

    def __enter__(self) -> Snapshot:
        return self

    def __exit__(self, *_: object) -> None:
        self._native = None

    def __reduce__(self) -> tuple[Any, ...]:
        return Unpickled, (self._cluster(), self._state())

    def _cluster(self) -> str:
        name, owner = self._client.cluster()
        if isinstance(owner, os.PathLike):
            # That tells a LocalCluster that others may be using it.
            os.fspath(owner)
        return name

    def _state(self) -> _native.Snapshot:
        if self._native is None:
            raise InvalidError("the snapshot's `with` block is over")
        return self._native


@lru_cache(maxsize=4)
def shared_client(cluster: str, _origin: str, _process: int) -> _native.Client:
    """A client is of no use in a forked process, or once the cluster has gone on in another history."""
    return _native.Client(cluster, None, TIMEOUT_SECONDS, False)


class Unpickled(Snapshot):
    """A copy of a snapshot. Those in one process share a client, so that a short task need not connect."""

    def __init__(self, cluster: str, native: _native.Snapshot) -> None:
        self._name, self._native = cluster, native
        state = json.loads(*native.__getnewargs__())
        self._origin = json.dumps([state["cluster"], state["history"]])

    def _cluster(self) -> str:
        return self._name

    def _connection(self) -> _native.Client:
        return shared_client(self._name, self._origin, os.getpid())
