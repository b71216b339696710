"""Checks what the caller gives, and turns it into the flat arrays that the compiled part takes.

NumPy would round, wrap or cut a value to make it fit. Here that is an error.
"""

from collections.abc import Sequence
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import ArrayLike, NDArray

from .errors import InvalidError

Array: TypeAlias = NDArray[Any]


def flat(given: ArrayLike, what: str) -> Array:
    """One value, or a row of them."""
    if isinstance(given, np.ma.MaskedArray):
        refuse_masked(given, what)
    array = np.asarray(given)
    if array.ndim > 1:
        raise InvalidError(f"{what} must have at most one dimension, not the shape {array.shape}")
    return array


def refuse_masked(array: Array, what: str) -> None:
    mask: Any = np.ma.getmaskarray(array)
    for name in mask.dtype.names or [None]:
        if (masked := np.flatnonzero(mask if name is None else mask[name])).size:
            where = f"item {masked[0]}" if name is None else f"field {name!r} of item {masked[0]}"
            raise InvalidError(f"{what} must have no gaps, but {where} is masked")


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


def is_other_integer(item: object, number: int) -> bool:
    return isinstance(item, int | np.integer) and int(item) != number


def floats(given: ArrayLike, array: Array, dtype: np.dtype[Any], what: str) -> Array:
    """A float becomes the nearest that the field has, short of infinity and zero. An integer must fit."""
    if array.dtype.kind not in "iuf":
        raise InvalidError(f"{what} must be numbers, not {array.dtype}")
    with np.errstate(over="ignore", under="ignore"):
        stored = array.astype(dtype, order="C")
    if array.dtype.kind != "f":
        # A long double holds every integer of 64 bits.
        changed = array.astype(np.longdouble) != stored
    elif array.itemsize > dtype.itemsize:
        changed = (np.isinf(stored) | (stored == 0)) & (stored != array)
    else:
        changed = np.False_
    wrong = np.flatnonzero(changed).tolist()
    if array.dtype.kind == "f" and isinstance(given, Sequence):
        # NumPy has made NaN of any masked item.
        for at in np.flatnonzero(np.isnan(stored)).tolist():
            if given[at] is np.ma.masked:
                raise InvalidError(f"{what} must have no gaps, but item {at} is masked")
        # Among floats, NumPy has rounded the integers already.
        large = np.flatnonzero(np.isfinite(stored) & (abs(stored) >= 2**24)).tolist()
        wrong += [at for at in large if is_other_integer(given[at], int(stored[at]))]
    if wrong:
        raise InvalidError(
            f"{what} must fit in {dtype}, but item {wrong[0]} would become {stored.flat[wrong[0]]}"
        )
    return stored


def values(given: ArrayLike, dtype: np.dtype[Any], what: str, amounts: bool) -> Array:
    """Values for a field. Amounts to add to an unsigned one may be negative."""
    array = flat(given, what)
    kind = array.dtype.kind
    if dtype.kind in "iu":
        limits = np.iinfo(dtype)
        check_integers(array, -limits.max if amounts and dtype.kind == "u" else limits.min, limits.max, what)
    elif dtype.kind == "f":
        return floats(given, array, dtype, what)
    elif dtype.kind == "S" and array.size > 0:
        # Among bytes, NumPy has made text of any other item.
        for at, item in enumerate(given if isinstance(given, list | tuple) else ()):
            if not isinstance(item, bytes | np.void):
                raise InvalidError(f"{what} must be bytes, but item {at} is {item!r}")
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
