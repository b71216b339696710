"""Building an update, or an array of them."""

from __future__ import annotations

from collections.abc import Callable
from typing import Any, Literal, TypeAlias

from numpy.typing import ArrayLike

from . import _arrays, _native
from ._fetch import Receipt
from ._given import Array
from ._table import Field, Table
from .errors import InvalidError

Comparison: TypeAlias = Literal["==", "!=", "<", "<=", ">", ">="]


def step(
    action: str | _native.Fetch, ids: ArrayLike, field: Field, values: ArrayLike
) -> tuple[_native._Step, int | None]:
    """Checks one condition or change. With it comes the length of its arrays, if it has any."""
    if not isinstance(field, Field):
        raise InvalidError(f"{field!r} is no field; get one from Table.field")
    id_array = field.table._ids(ids)
    adds = action == "add" or not isinstance(action, str)
    value_array = _arrays.values(values, field.dtype, f"values for {field}", amounts=adds)
    if id_array.ndim and value_array.ndim and len(id_array) != len(value_array):
        raise InvalidError(f"{field} is given {len(id_array)} ids but {len(value_array)} values")
    length = next((len(array) for array in (id_array, value_array) if array.ndim), None)
    return (action, field._native, id_array.reshape(-1), _arrays.raw(value_array), None), length


class Update:
    """Conditions and changes on any records of any tables.

    Ids and values are single ones or arrays, and are copied. `Client.update` carries out all of it as one
    step. `Client.update_each` makes a step of each row, in which a single id or value is repeated.

    Every condition sees the state before the step. The changes take effect in the order given.
    """

    def __init__(self) -> None:
        self._steps: list[_native._Step] = []
        self._lengths: list[tuple[Field, int | None]] = []
        self._steps_of_last_call = 0

    def __getstate__(self) -> tuple[Any, ...]:
        """A copy or a pickle has steps of its own."""
        if not all(isinstance(action, str) for action, *_ in self._steps):
            raise InvalidError("copy an Update before its `fetch_add`, or both would fill the same receipt")
        return [(action, *rest) for action, _, *rest in self._steps], self._lengths, self._steps_of_last_call

    def __setstate__(self, state: tuple[Any, ...]) -> None:
        steps, lengths, self._steps_of_last_call = state
        self._lengths, pairs = list(lengths), zip(steps, lengths, strict=True)
        self._steps = [(action, field._native, *rest) for (action, *rest), (field, _) in pairs]

    def require(self, ids: ArrayLike, field: Field, comparison: Comparison, values: ArrayLike) -> Update:
        """Refuses the update unless the field compares with the value as given. A counter must be bounded."""
        return self._push(f"require {comparison}", ids, field, values)

    def set(self, ids: ArrayLike, field: Field, values: ArrayLike) -> Update:
        """Overwrites the field."""
        return self._push("set", ids, field, values)

    def add(self, ids: ArrayLike, field: Field, amounts: ArrayLike) -> Update:
        """Adds to the field. Integers wrap around."""
        return self._push("add", ids, field, amounts)

    def fetch_add(self, ids: ArrayLike, field: Field, amounts: ArrayLike) -> Receipt:
        """Adds to a bounded counter. The receipt will have what that held just before."""
        receipt = Receipt(field)
        self._push(receipt._native, ids, field, amounts)
        return receipt

    def min(self, ids: ArrayLike, field: Field, values: ArrayLike) -> Update:
        """Lowers the field to the value, unless it is less already. Any number is chosen before a NaN."""
        return self._push("min", ids, field, values)

    def max(self, ids: ArrayLike, field: Field, values: ArrayLike) -> Update:
        """Raises the field to the value, unless it is greater already. Any number is chosen before a NaN."""
        return self._push("max", ids, field, values)

    def set_record(self, table: Table, ids: ArrayLike, records: Array) -> Update:
        """Overwrites every field."""
        records = table._records(records)
        for name in table.dtype.names or ():
            self.set(ids, table.field(name), records[name])
        self._steps_of_last_call = len(table.dtype.names or ())
        return self

    def with_lengths(self, lengths: ArrayLike) -> Update:
        """Lets the last condition or change name any number of records in each row.

        The first row takes `lengths[0]` of its ids and values, the second the next `lengths[1]`, and so on.
        A single number is the length of every row. In a refusal, each counts as a condition of its own.
        """
        if not self._steps:
            raise InvalidError("there is no condition or change yet for the lengths to go with")
        for index in range(-self._steps_of_last_call, 0):
            (action, native, ids, values, _), (field, _) = self._steps[index], self._lengths[index]
            each = _arrays.lengths(
                lengths, len(ids) if len(ids) != 1 else len(values) // field.dtype.itemsize
            )
            self._steps[index], self._lengths[index] = (action, native, ids, values, each), (field, len(each))
        return self

    def _push(self, action: str | _native.Fetch, ids: ArrayLike, field: Field, values: ArrayLike) -> Update:
        checked, length = step(action, ids, field, values)
        self._steps.append(checked)
        self._steps_of_last_call = 1
        self._lengths.append((field, length))
        return self

    def _rows(self) -> int:
        lengths = [(field, length) for field, length in self._lengths if length is not None]
        if not lengths:
            return 1
        first, rows = lengths[0]
        for field, length in lengths:
            if length != rows:
                raise InvalidError(f"the arrays for {first} have {rows} rows, but those for {field} {length}")
        return rows


def lone_fetch(ids: ArrayLike, field: Field, amounts: ArrayLike) -> tuple[Update, Callable[[], Any]]:
    """An update that only fetches and adds, and what gives its number or array once it has committed."""
    update = Update()
    receipt = update.fetch_add(ids, field, amounts)
    [(_, length)] = update._lengths
    return update, receipt.value if length is None else lambda: receipt.values().data
