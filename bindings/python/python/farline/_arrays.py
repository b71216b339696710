"""Checks what the caller gives, and turns it into the flat arrays that the compiled part takes.

NumPy would round, wrap or cut a value to make it fit. Here that is an error.
"""

from typing import Any, TypeAlias

import numpy as np
from numpy.typing import ArrayLike, NDArray

from .errors import InvalidError

Array: TypeAlias = NDArray[Any]


def flat(given: ArrayLike, what: str) -> Array:
    """One value, or a row of them."""
    array = np.asarray(given)
    if array.ndim > 1:
        raise InvalidError(f"{what} must have at most one dimension, not the shape {array.shape}")
    return array


def check_integers(array: Array, low: int, high: int, what: str) -> None:
    if array.size == 0:
        return
    if array.dtype.kind not in "iu":
        raise InvalidError(f"{what} must be integers from {low} to {high}, not {array.dtype}")
    limits = np.iinfo(array.dtype)
    if limits.min < low and int(array.min()) < low:
        worst = array.argmin()
    elif limits.max > high and int(array.max()) > high:
        worst = array.argmax()
    else:
        return
    raise InvalidError(f"{what} must be from {low} to {high}, but item {worst} is {array.flat[worst]}")


def values(given: ArrayLike, dtype: np.dtype[Any], what: str, amounts: bool) -> Array:
    """Values for a field. Amounts to add to an unsigned one may be negative."""
    array = flat(given, what)
    kind = array.dtype.kind
    if dtype.kind in "iu":
        limits = np.iinfo(dtype)
        check_integers(array, -limits.max if amounts and dtype.kind == "u" else limits.min, limits.max, what)
    elif dtype.kind == "f" and kind not in "iuf":
        raise InvalidError(f"{what} must be numbers, not {array.dtype}")
    elif dtype.kind == "S" and array.size > 0:
        if kind == "V" and array.dtype.names is None:
            array = array.view(f"S{array.itemsize}")
        if array.dtype.kind != "S" or array.itemsize > dtype.itemsize:
            raise InvalidError(f"{what} must be at most {dtype.itemsize} bytes each, not {array.dtype}")
    return array.astype(dtype, order="C")


def declarations(dtype: np.dtype[Any]) -> list[tuple[str, str]]:
    """The name and type of each field. Raw bytes, such as V16, count as S16."""
    if dtype.names is None:
        raise InvalidError(f"records need a structured dtype, such as [('label', 'u8')], not {dtype}")

    def spelling(field: np.dtype[Any]) -> str:
        return str(field) if field.names or field.shape else field.str.replace("V", "S")

    return [(name, spelling(dtype[name])) for name in dtype.names]


def raw(array: Array) -> NDArray[np.uint8]:
    return np.ascontiguousarray(array).view(np.uint8)
