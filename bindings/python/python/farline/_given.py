"""Makes an array of what the caller gives, without changing any item.

NumPy looks for one type that suits all the items. On the way it drops masks, makes NaN of a gap, rounds
integers and spells out numbers among bytes. So wherever it had a choice, its result is compared with them.
"""

import array as standard
from collections.abc import Sequence
from typing import Any, TypeAlias

import numpy as np
import numpy.ma  # NumPy would import it during a call, under a lock that a forked child could inherit.
from numpy.typing import ArrayLike, NDArray

from .errors import InvalidError

Array: TypeAlias = NDArray[Any]


def flat(given: ArrayLike, what: str) -> Array:
    """One value, or a row of them."""
    # With these, NumPy has no choice.
    if type(given) in (int, float) or (type(given) is np.ndarray and given.ndim <= 1):
        return np.asarray(given)
    try:
        array = np.asanyarray(given)
        if array.dtype.kind == "f" and isinstance(given, Sequence) and are_integers(given):
            array = integers(given)
    except (TypeError, ValueError, OverflowError, np.ma.MaskError) as error:
        raise InvalidError(f"{what} must be of one type and have no gaps: {error}") from error
    if array.ndim > 1:
        raise InvalidError(f"{what} must have at most one dimension, not the shape {array.shape}")
    refuse_misread_bytes(given, array, what)
    array = unmasked(array, what)
    for at, item in enumerate(converted_items(given, array)):
        alone = np.asanyarray(item)
        refuse_misread_bytes(item, alone, what)
        if not is_same(unmasked(alone, what, at).item(), array.item(at)):
            raise InvalidError(
                f"{what} must be of one type and have no gaps, "
                f"but item {at} is {item!r}, and would become {array.item(at)!r}"
            )
    return array


def refuse_misread_bytes(given: object, array: Array, what: str) -> None:
    """NumPy makes an item of each byte of a buffer, and reads a subclass of bytes as a number's digits."""
    if isinstance(given, bytes):
        is_misread = array.dtype.kind != "S"
    else:
        is_misread = array.ndim == 1 and array.itemsize == 1 and is_bare_buffer(given)
    if is_misread:
        raise InvalidError(
            f"{what} cannot be a {type(given).__name__}: give plain bytes for one value, "
            "or a NumPy array for a row of them"
        )


def is_bare_buffer(given: Any) -> bool:
    """Whether it offers its memory, and nothing says that this is a row of values."""
    if hasattr(given, "__array__") or isinstance(given, standard.array):
        return False
    try:
        memoryview(given).release()
    except TypeError:
        return False
    return True


def numbers(given: ArrayLike, what: str) -> Array:
    """Numbers in any shape, or a masked array. Integers become floats only if there are floats among them."""
    try:
        array = np.asanyarray(given)
        if not isinstance(given, np.ndarray) and array.dtype.kind in "biuf":
            parts = leaves(given, what)
            if array.dtype.kind == "f" and parts and all(part.dtype.kind != "f" for part in parts):
                array = integers([item for part in parts for item in part.flat]).reshape(array.shape)
    except (TypeError, ValueError, OverflowError, np.ma.MaskError) as error:
        raise InvalidError(f"{what} must be numbers of up to 64 bits, with no gaps: {error}") from error
    if array.dtype.kind not in "biuf":
        raise InvalidError(f"{what} must be numbers of up to 64 bits, not {array.dtype}")
    return array


def leaves(given: Any, what: str) -> list[Array]:
    """The numbers and arrays within lists of any depth."""
    if isinstance(given, Sequence):
        return [leaf for item in given for leaf in leaves(item, what)]
    return [flat(given, what) if np.ndim(given) <= 1 else unmasked(np.asanyarray(given), what)]


def are_integers(items: Sequence[Any]) -> bool:
    def is_integer(item: object) -> bool:
        is_lone = type(item) is np.ndarray and item.ndim == 0 and item.dtype.kind in "iu"
        return is_lone or type(item) is int or isinstance(item, np.integer)

    return len(items) > 0 and all(map(is_integer, items))


def integers(items: Sequence[Any]) -> Array:
    """NumPy makes floats of signed and unsigned integers together, and of Python's on both sides of 2**63."""
    whole = [int(item) for item in items]
    return np.array(whole, np.int64 if min(whole, default=0) < 0 else np.uint64)


def converted_items(given: Any, array: Array) -> Sequence[Any]:
    """The items from which `array` was made, or none if they all had its type, or no field takes that."""
    if array.ndim == 0 or array.dtype.kind not in "iufSV" or isinstance(given, np.ndarray | memoryview):
        return ()
    if hasattr(given, "__array__") or hasattr(given, "__array_interface__"):
        # A column of Arrow, pandas or Polars keeps its own type unless it has gaps, which become NaN.
        # But Arrow fills those of a dictionary with some other item.
        gaps = getattr(given, "null_count", 0)
        if (isinstance(gaps, int) and gaps > 0) or (array.dtype.kind == "f" and np.isnan(array).any()):
            for name in ["to_pylist", "to_list", "tolist"]:
                if hasattr(given, name):
                    return list(getattr(given, name)())
        return ()
    own_type = array.dtype.type
    if own_type is np.void:
        # All records have this one type, whatever their fields.
        is_uniform = all(type(item) is own_type and item.dtype == array.dtype for item in given)
    else:
        python_type = {"i": int, "u": int, "f": float, "S": bytes}.get(array.dtype.kind)
        is_uniform = set(map(type, given)) <= {own_type, python_type}
    return () if is_uniform else list(given)


def unmasked(array: Array, what: str, first_item: int = 0) -> Array:
    if isinstance(array, np.ma.MaskedArray):
        mask: Any = np.ma.getmaskarray(array)
        for name in mask.dtype.names or [None]:
            if (masked := np.flatnonzero(mask if name is None else mask[name])).size:
                item = f"item {first_item + masked[0]}"
                where = item if name is None else f"field {name!r} of {item}"
                raise InvalidError(f"{what} must have no gaps, but {where} is masked")
    return np.asarray(array)


def is_same(one: Any, other: Any) -> bool:
    """For Python's own values, which unlike NumPy's compare an integer with a float exactly."""
    if isinstance(one, tuple) and isinstance(other, tuple):
        return all(map(is_same, one, other))
    if isinstance(one, bytes) and isinstance(other, bytes):
        return one.rstrip(b"\0") == other.rstrip(b"\0")
    are_numbers = all(isinstance(it, int | float | np.number) for it in (one, other))
    return are_numbers and bool(one == other or (one != one and other != other))
