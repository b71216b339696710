"""Refuses what Python would let pass in silence: work that never runs, and a copy that shares its state."""

import inspect
from collections.abc import AsyncGenerator, Awaitable, Callable, Coroutine, Generator
from concurrent.futures import Future
from typing import Any, NoReturn, TypeVar

from .errors import InvalidError

T = TypeVar("T")

UNSTARTED = Coroutine, Generator, AsyncGenerator, map, filter
UNFINISHED = *UNSTARTED, Awaitable, Future
LAZY_FUNCTIONS = inspect.iscoroutinefunction, inspect.isgeneratorfunction, inspect.isasyncgenfunction


def eager(callback: Callable[..., T], what: str, *, must_finish: bool = False) -> Callable[..., T]:
    """The same callback, refused if it only returns its work. Unless it `must_finish`, it may start a job."""
    refusal = (
        f"{what} must be a plain function that does its work before it returns; "
        "run a coroutine with asyncio.run, exhaust a generator, and wait for a future"
    )
    if not callable(callback) or any(is_lazy(callback) for is_lazy in LAZY_FUNCTIONS):
        raise InvalidError(refusal)

    def call(*arguments: Any) -> T:
        result = callback(*arguments)
        items = [result, *result[:1]] if isinstance(result, list | tuple) else [result]
        if any(it is not None and isinstance(it, UNFINISHED if must_finish else UNSTARTED) for it in items):
            raise InvalidError(f"{refusal}, but it has returned a {type(items[-1]).__name__}")
        return result

    return call


class Unique:
    """A copy would be the same thing under another name."""

    def __reduce__(self) -> NoReturn:
        raise InvalidError(f"a {type(self).__name__} cannot be copied or pickled")
