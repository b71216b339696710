"""Tables whose records are found by the user's own key."""

from __future__ import annotations

from collections.abc import Iterable, Sequence
from typing import Any, NoReturn

import numpy as np
from numpy.typing import ArrayLike, DTypeLike, NDArray

from . import _arrays, _native
from ._changes import carry_out
from ._given import Array, unmasked
from ._table import Table, declarations_of
from .errors import ForkedError, InvalidError


def encoded(name: object, at: int, width: int) -> bytes:
    """One of the names that are given as Python's own objects."""
    if not isinstance(name, str | bytes):
        raise InvalidError(f"keys must be text or bytes, but item {at} is {name!r}")
    try:
        raw = name.encode() if isinstance(name, str) else bytes(name)
    except UnicodeError as error:
        raise InvalidError(f"key {name!r} at item {at} is not valid text") from error
    if len(raw) < width and raw.endswith(b"\0"):
        raise InvalidError(f"key {name!r} ends with a zero byte, so it could not be told from a shorter one")
    if len(raw) > width:
        raise too_long(raw, at, width)
    return raw


def too_long(name: bytes, at: int, width: int) -> InvalidError:
    return InvalidError(f"key {name[:80]!r} at item {at} has {len(name)} bytes, and at most {width} fit")


def names(given: Any, dtype: np.dtype[Any]) -> Array:
    """Text becomes UTF-8. NumPy would spell out a number among names, and cut a name to make it fit."""
    if not hasattr(given, "__array__"):
        if isinstance(given, Sequence) and not isinstance(given, str | bytes):
            return np.array([encoded(name, at, dtype.itemsize) for at, name in enumerate(given)], dtype)
        return np.array(encoded(given, 0, dtype.itemsize), dtype)
    # Arrow fills the gaps of a dictionary with some other item.
    array = np.asanyarray(given.to_pylist(), object) if hasattr(given, "to_pylist") else np.asanyarray(given)
    if array.ndim > 1:
        raise InvalidError(f"keys must have at most one dimension, not the shape {array.shape}")
    array = unmasked(array, "keys")
    if array.dtype.kind == "V" and array.dtype.names is None:
        array = array.view(f"S{array.itemsize}")
    if array.dtype.kind != "S":
        return names(array.tolist(), dtype)
    fitted = array.astype(dtype, order="C")
    if array.itemsize > dtype.itemsize and (cut := np.flatnonzero(fitted != array)).size:
        raise too_long(bytes(array.flat[cut[0]]), int(cut[0]), dtype.itemsize)
    return fitted


class KeyedTable(Table):
    """A table that grows by itself, and gives each key an id for reads, updates and transactions.

    Its calls go through the client that opened it. Each takes one key or a row of them, and answers in kind.
    `present` is a field that is 1 until an id's key is deleted, for conditions.
    """

    def __init__(self, client: _native.Client, keyed: _native.KeyedTable) -> None:
        self._client, self._keyed = client, keyed
        super().__init__(keyed.records())
        self.key_dtype: np.dtype[Any] = np.dtype(keyed.key_type())
        self.present = Table(keyed.key_table()).field("present")

    def insert(
        self, keys: ArrayLike, records: Array | None = None
    ) -> tuple[NDArray[np.int64], NDArray[np.bool_]]:
        """Inserts the absent keys, each as one step with its record, or else with zeros.

        It returns the ids of all the keys, and which are new. After a PartialError or an UnknownError some
        may be there, and the same call can be made again.
        """
        packed = self._packed(keys)
        if records is not None and (records := self._records(records)).size != packed.size:
            raise InvalidError(f"there are {packed.size} keys but {records.size} records")
        raw = None if records is None else _arrays.raw(records)
        return carry_out(
            lambda receipt: self._keyed.insert(self._client, receipt, _arrays.raw(packed), raw),
            lambda both: (shaped(both[0], packed), shaped(both[1], packed)),
        )

    def find(self, keys: ArrayLike) -> NDArray[np.int64]:
        """The id of each key, or -1 if it is absent."""
        packed = self._packed(keys)
        return shaped(self._keyed.find(self._client, _arrays.raw(packed)), packed)

    def delete(self, keys: ArrayLike) -> NDArray[np.int64]:
        """Deletes keys, each as one step. It returns the id that each had, or -1 if it was absent.

        No key ever gets that id again.
        """
        packed = self._packed(keys)
        return carry_out(
            lambda receipt: self._keyed.delete(self._client, receipt, _arrays.raw(packed)),
            lambda ids: shaped(ids, packed),
        )

    def keys(self, ids: ArrayLike) -> Array:
        """The key that each id was given for, even if that has been deleted since. Names come as bytes."""
        checked = self._ids(ids)
        return shaped(self._keyed.keys(self._client, checked.reshape(-1)).view(self.key_dtype), checked)

    def count(self) -> int:
        """How many keys it has."""
        return self._keyed.count(self._client)

    def export(self, fields: Sequence[str] | None = None) -> tuple[Array, NDArray[np.int64], Array]:
        """All the keys, their ids and their records, from one committed state. Updates go on."""
        selected, dtype = self._select(fields)
        keys, ids, rows = self._keyed.export(self._client, selected)
        return keys.view(self.key_dtype), ids, rows.view(dtype)

    def __reduce__(self) -> NoReturn:
        raise ForkedError("a KeyedTable goes with its Client; open it by name in the other process")

    def __repr__(self) -> str:
        return f"<farline.KeyedTable {self.name!r}: keys of {self.key_dtype}, records of {self.dtype}>"

    def _renew(self, native: _native.Table) -> KeyedTable:
        super()._renew(native)
        self.name = self._keyed.name()
        return self

    def _rename(self, client: _native.Client, name: str) -> KeyedTable:
        def finish(keyed: _native.KeyedTable) -> KeyedTable:
            self._keyed = keyed
            return self._renew(self._native)

        return carry_out(lambda receipt: self._keyed.rename(client, receipt, name), finish)

    def _packed(self, keys: ArrayLike) -> Array:
        """A copy, so that no other thread can change a key between its hash and its storing."""
        if self.key_dtype.kind == "S":
            return names(keys, self.key_dtype)
        return _arrays.values(keys, self.key_dtype, f"keys of table {self.name!r}", amounts=False)


def shaped(answers: Array, asked: Array) -> Array:
    """One answer for one key, and a row for a row."""
    return answers if asked.ndim else answers[0]


class KeyedCalls:
    """The calls of a `Client` that make and open keyed tables."""

    _client: _native.Client

    def create_keyed_table(
        self,
        name: str,
        dtype: DTypeLike,
        *,
        key: DTypeLike,
        counters: Iterable[str] = (),
        bounded: Iterable[str] = (),
        or_open: bool = False,
    ) -> KeyedTable:
        """Creates an empty keyed table. `key` is an integer type, or "S32" for names of up to 32 bytes.

        The rest is as in `create_table`. With `or_open`, one that exists with this key and these fields is
        opened instead, and many clients may do so at once.
        """
        [(_, kind)] = _arrays.declarations(np.dtype([("key", key)]))
        fields = declarations_of(dtype, counters, bounded)
        return carry_out(
            lambda receipt: _native.KeyedTable.create(self._client, receipt, name, kind, fields, or_open),
            lambda keyed: KeyedTable(self._client, keyed),
        )

    def open_keyed_table(self, name: str) -> KeyedTable:
        """Opens the keyed table called `name`."""
        return KeyedTable(self._client, _native.KeyedTable.open(self._client, name))
