"""The values that a fetch-and-add has found."""

from typing import Any

import numpy as np

from . import _native
from ._misuse import Unique
from ._table import Field
from .errors import InvalidError


class Receipt(Unique):
    """Where `fetch_add` leaves what its counter held just before each addition.

    It is blank until the update is reported as committed, and again whenever that is submitted anew.
    """

    def __init__(self, field: Field) -> None:
        self._native = _native.Fetch()
        self._field = field

    def values(self) -> np.ma.MaskedArray[Any, np.dtype[Any]]:
        """One for each row, or for each of its ids or amounts. Those that have not committed are masked."""
        raw, are_blank = self._native.values()
        return np.ma.MaskedArray(raw.view(self._field.dtype), are_blank)

    def value(self) -> Any:
        """The only one, as a Python number, or None if its update has not committed."""
        values = self.values().tolist()
        if len(values) > 1:
            raise InvalidError(f"the receipt has {len(values)} values, so take them with values()")
        return values[0] if values else None
