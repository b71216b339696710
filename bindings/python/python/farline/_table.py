"""Handles on tables and fields. Any client of the same cluster may use them, in any process: they pickle."""

from collections.abc import Iterable, Sequence
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, DTypeLike, NDArray

from . import _arrays, _native
from ._given import Array, flat
from .errors import InvalidError

UNKNOWN_IDS_MAX = 2**24
"""A range that is longer than this and than the table is refused before its ids are listed."""


def dtype_of(layout: _native.Fields) -> np.dtype[np.void]:
    fields = layout.declarations()
    return np.dtype(
        {
            "names": [name for (name, *_), _ in fields],
            "formats": [kind for (_, kind, *_), _ in fields],
            "offsets": [offset for _, offset in fields],
            "itemsize": layout.record_bytes(),
            "aligned": True,
        }
    )


def declarations_of(
    dtype: DTypeLike, counters: Iterable[str], bounded: Iterable[str]
) -> "list[_native._Declaration]":
    fields = _arrays.declarations(np.dtype(dtype))
    counters, bounded = ({it} if isinstance(it, str) else set(it) for it in (counters, bounded))
    counters |= bounded
    if unknown := counters - {field for field, _ in fields}:
        raise InvalidError(f"the counters {sorted(unknown)} are not fields of the dtype")
    return [(field, kind, field in counters, field in bounded) for field, kind in fields]


class Table:
    """Fixed-size records whose ids run from 0 to one below `record_count`.

    `dtype` has the fields that were declared, laid out as a C compiler would. If the table is grown or
    renamed through another handle, this one keeps working, and `Client.reopen_table` updates what it says.
    """

    def __init__(self, native: _native.Table) -> None:
        self._renew(native)
        fields = native.all_fields()
        self.counters = tuple(name for (name, _, counter, _), _ in fields.declarations() if counter)
        self.bounded = tuple(name for (name, _, _, bounded), _ in fields.declarations() if bounded)
        self.dtype = dtype_of(fields)
        self._selections: dict[tuple[str, ...], tuple[_native.Fields, np.dtype[np.void]]] = {}

    def _renew(self, native: _native.Table) -> "Table":
        self._native = native
        self.name = native.name()
        self.record_count = native.record_count()
        return self

    def field(self, name: str) -> "Field":
        """The field called `name`, for updates and transactions."""
        return Field(self, name)

    def __reduce__(self) -> tuple[Any, ...]:
        return Table, (self._native,)

    def __repr__(self) -> str:
        return f"<farline.Table {self.name!r}: {self.record_count} records of {self.dtype}>"

    def _select(self, names: Sequence[str] | None) -> tuple[_native.Fields, np.dtype[np.void]]:
        """These fields, or else all, and the type of a record that has no others."""
        if names is None:
            names = self.dtype.names
        if not isinstance(names, list | tuple) or not all(isinstance(name, str) for name in names):
            raise InvalidError(f"fields must be a list of names, not {names!r}")
        if (key := tuple(names)) not in self._selections:
            fields = self._native.select(list(key))
            self._selections[key] = fields, dtype_of(fields)
        return self._selections[key]

    def _ids(self, given: ArrayLike) -> NDArray[np.uint64]:
        """A copy, so that the ids that were checked are the ids that are used.

        The table may have grown, so only a client can tell whether it has them.
        """
        what = f"ids of table {self.name!r}"
        if isinstance(given, range) and given[1:]:
            # NumPy would take it item by item, however far out of range it reaches.
            self._ids([given[0], given[-1]])
            if given[max(self.record_count, UNKNOWN_IDS_MAX) :]:
                raise InvalidError(f"{what} are out of range: it had {self.record_count} records when opened")
            return (given.start + given.step * np.arange(len(given))).view(np.uint64)
        ids = flat(given, what)
        _arrays.check_integers(ids, 0, 2**64 - 1, what)
        return ids.astype(np.uint64, order="C")

    def _records(self, given: ArrayLike, fields: Sequence[str] | None = None) -> Array:
        """Records in the layout of the table, or of these `fields`. Only their padding may differ from it."""
        records, dtype = flat(given, "records"), self._select(fields)[1] if fields else self.dtype
        found, wanted = _arrays.declarations(records.dtype), _arrays.declarations(dtype)
        if found != wanted:
            raise InvalidError(f"records of table {self.name!r} have the fields {wanted}, not {found}")
        if records.dtype == dtype:
            return records
        padded = np.zeros(records.shape, dtype)
        for name, kind in wanted:
            padded[name] = records[name].view(kind)
        return padded


class Field:
    """One field of one table. Get it from `Table.field`."""

    def __init__(self, table: Table, name: str) -> None:
        self._native = table._native.field(name)
        self.table = table
        self.name = name
        self.dtype: np.dtype[Any] = table.dtype[name]

    def __reduce__(self) -> tuple[Any, ...]:
        return Field, (self.table, self.name)

    def __repr__(self) -> str:
        return f"field {self.name!r} of table {self.table.name!r}"
