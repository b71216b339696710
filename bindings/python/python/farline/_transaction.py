"""What the closure of `Client.transact` works with."""

from typing import Any

from numpy.typing import ArrayLike

from . import _native
from ._fetch import Receipt
from ._greenlets import check_turn
from ._misuse import Unique
from ._table import Field, Table
from ._update import step


class Transaction(Unique):
    """Reads show one committed state, with the transaction's own changes on top.

    Ids and values are single ones or arrays. A single id gives a Python number, or all the field's bytes.
    """

    def __init__(self, native: _native.Transaction) -> None:
        self._native = native

    def get(self, ids: ArrayLike, field: Field) -> Any:
        """Reads a plain or bounded field. The transaction commits only if it still has this value."""
        return self._get(ids, field, checked=True)

    def get_unchecked(self, ids: ArrayLike, field: Field) -> Any:
        """Reads any field. The transaction commits even if it has changed since."""
        return self._get(ids, field, checked=False)

    def fetch(self, table: Table, ids: ArrayLike) -> None:
        """Fetches records in one round trip, so that reading their fields afterwards takes none."""
        self._lent().fetch(table._native, table._ids(ids).reshape(-1))

    def set(self, ids: ArrayLike, field: Field, values: ArrayLike) -> None:
        """Overwrites the field when the transaction commits."""
        self._lent().change(step("set", ids, field, values)[0])

    def add(self, ids: ArrayLike, field: Field, amounts: ArrayLike) -> None:
        """Adds to the field when the transaction commits."""
        self._lent().change(step("add", ids, field, amounts)[0])

    def fetch_add(self, ids: ArrayLike, field: Field, amounts: ArrayLike) -> Receipt:
        """Adds to a bounded counter when the transaction commits. The receipt is blank until then."""
        receipt = Receipt(field)
        self._lent().change(step(receipt._native, ids, field, amounts)[0])
        return receipt

    def min(self, ids: ArrayLike, field: Field, values: ArrayLike) -> None:
        """As `Update.min`, when the transaction commits."""
        self._lent().change(step("min", ids, field, values)[0])

    def max(self, ids: ArrayLike, field: Field, values: ArrayLike) -> None:
        """As `Update.max`, when the transaction commits."""
        self._lent().change(step("max", ids, field, values)[0])

    def _lent(self) -> _native.Transaction:
        check_turn()
        return self._native

    def _get(self, ids: ArrayLike, field: Field, checked: bool) -> Any:
        id_array = field.table._ids(ids)
        self.fetch(field.table, id_array)
        values = self._lent().get(field._native, id_array.reshape(-1), checked).view(field.dtype)
        if id_array.ndim:
            return values
        # NumPy would drop the zeros at the end.
        return values.tobytes() if field.dtype.kind == "S" else values.item()
