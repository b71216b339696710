"""Checks what the caller gives, and turns it into the flat arrays that the compiled part takes.

NumPy would round, wrap or cut a value to make it fit. Here that is an error.
"""

import operator
from functools import cache
from typing import Any, SupportsIndex

import numpy as np
from numpy.typing import ArrayLike, NDArray

from ._given import Array, converted_items, flat
from .errors import InvalidError


@cache
def limits(dtype: np.dtype[Any]) -> tuple[int, int]:
    return np.iinfo(dtype).min, np.iinfo(dtype).max


def check_integers(array: Array, low: int, high: int, what: str) -> None:
    if array.size == 0:
        return
    if array.dtype.kind not in "iu":
        raise InvalidError(f"{what} must be integers from {low} to {high}, not {array.dtype}")
    least, most = limits(array.dtype)
    if least < low and int(array.min()) < low:
        worst = array.argmin()
    elif most > high and int(array.max()) > high:
        worst = array.argmax()
    else:
        return
    raise InvalidError(f"{what} must be from {low} to {high}, but item {worst} is {array.flat[worst]}")


def whole(number: SupportsIndex, what: str, bits: int = 32) -> int:
    if (
        not isinstance(number, SupportsIndex)
        or np.ma.is_masked(number)
        or not 0 <= operator.index(number) < 2**bits
    ):
        raise InvalidError(f"{what} must be a whole number from 0 to {2**bits - 1}, but is {number!r}")
    return operator.index(number)


def are_whole(array: Array) -> bool:
    """Whether each number surely stands for one integer, as it must in a file."""
    if array.dtype.kind != "f":
        return True
    exact = 2.0 ** min(np.finfo(array.dtype).nmant + 1, 53)
    return bool(((array == np.trunc(array)) & (abs(array) < exact)).all())


def lengths(given: ArrayLike, items: int) -> NDArray[np.uintp]:
    """How many of so many items each row takes. A single number is the length of every row."""
    array = flat(given, "lengths")
    check_integers(array, 0 if array.ndim else 1, 2**32 - 1, "lengths")
    each = array.astype(np.uintp) if array.ndim else np.full(items // int(array), array, np.uintp)
    if each.sum() != items:
        raise InvalidError(f"there are {items} ids or values, but the lengths add up to {each.sum()}")
    return each


def is_other_integer(item: object, number: int) -> bool:
    value = np.asarray(item).item()
    return isinstance(value, int) and value != number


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
    if array.dtype.kind == "f" and (items := converted_items(given, array)):
        # An integer among floats is still an integer.
        large = np.flatnonzero(np.isfinite(stored) & (abs(stored) >= 2**24)).tolist()
        wrong += [at for at in large if is_other_integer(items[at], int(stored[at]))]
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
        least, most = limits(dtype)
        check_integers(array, -most if amounts and dtype.kind == "u" else least, most, what)
    elif dtype.kind == "f":
        return floats(given, array, dtype, what)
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
    return np.ascontiguousarray(array).reshape(-1).view(np.uint8)
