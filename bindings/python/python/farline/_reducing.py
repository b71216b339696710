"""Combines the numbers of a group's members, which may have brought different types."""

from typing import Any

import numpy as np
from numpy.typing import ArrayLike

from . import _native
from ._given import Array, numbers
from .errors import InvalidError


def reduce(group: _native.Group, values: ArrayLike, operation: str) -> Any:
    given = numbers(values, "the values")
    own = widened(given, given.dtype.kind == "f", given.dtype.str[1:] == "u8")
    # A number or a row has the shape of Rust's and C's arrays.
    shape = repr(given.shape).encode() if given.ndim > 1 else b""
    is_masked = np.ma.is_masked(given)
    result = group.all_reduce(own, operation, b"masked" if is_masked else shape, may_differ=True)
    if result is None or is_masked:
        result = reduce_unlike(group, own, np.ma.getmaskarray(given).reshape(-1), shape, operation)
    return result.reshape(given.shape) if given.ndim else result.tolist()[0]


def reduce_unlike(group: _native.Group, own: Array, mask: Array, shape: bytes, operation: str) -> Array:
    """A member with no partition has the sum 0 where the others have floats."""
    kind, present = own.dtype.kind, own[~mask]
    is_huge = kind == "u" and (present.view(np.int64) < 0).any()
    traits = np.array([kind == "f", kind == "u", is_huge, (present < 0).any(), mask.any()], np.int64)
    has_floats, has_unsigned, has_huge, has_negatives, has_masks = group.all_reduce(traits, "max")
    if has_negatives and has_huge and not has_floats:
        raise InvalidError("no type of 64 bits holds both negative integers and ones from 2**63 on")
    common = widened(own, has_floats, has_unsigned and not has_negatives)
    common[mask] = neutral(common.dtype, operation)
    result: Array = group.all_reduce(common, operation, shape)
    return np.ma.MaskedArray(result, group.all_reduce(mask.astype(np.int64), "min")) if has_masks else result


def widened(array: Array, to_floats: bool, to_unsigned: bool) -> Array:
    return np.array(array, "f8" if to_floats else "u8" if to_unsigned else "i8", order="C").reshape(-1)


def neutral(dtype: np.dtype[Any], operation: str) -> float:
    """The number that changes no result."""
    least, most = (-np.inf, np.inf) if dtype.kind == "f" else (np.iinfo(dtype).min, np.iinfo(dtype).max)
    return {"min": most, "max": least}.get(operation, 0)
