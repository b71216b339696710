"""Keeps track of the generation in which each piece of work began, as a program passes it between threads.

An update belongs to that generation, and the client refuses it once a later one has been joined. Python
hands a context variable on to the tasks of asyncio, but not to threads, pools or queues. So the first
`join` of a process wraps those calls of the standard library. They do nothing else differently.
"""

import asyncio
import functools
import queue
import threading
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from contextvars import ContextVar
from multiprocessing.pool import ThreadPool
from typing import Any, TypeVar

from . import _native

T = TypeVar("T")

BEGINNINGS = ContextVar[dict[int, _native.Beginning] | None]("farline_work", default=None)
"""For each client that has joined a group, when the present work began. No value is changed in place."""

POOL_CALLS = ["apply_async", "imap", "imap_unordered", "map", "map_async", "starmap", "starmap_async"]


def begin(client: _native.Client) -> None:
    """What the caller does from now on is new work."""
    number, beginning = client.begin_work(BEGINNINGS)
    BEGINNINGS.set({**(BEGINNINGS.get() or {}), number: beginning})
    _follow_work()


def bound(function: Callable[..., T]) -> Callable[..., T]:
    """Whichever thread calls the result takes on the present work."""
    beginnings = BEGINNINGS.get()

    def run(*arguments: Any, **named: Any) -> T:
        BEGINNINGS.set(beginnings)
        return function(*arguments, **named)

    return run


@functools.cache
def _follow_work() -> None:
    """Two threads may come here at once, and to wrap twice does no harm."""
    _follow_into_threads(threading.Thread)
    _follow_into_calls(ThreadPoolExecutor, "submit", "fn")
    _follow_into_calls(Future, "add_done_callback", "fn")
    for call in POOL_CALLS:
        _follow_into_calls(ThreadPool, call, "func")
    for module in (queue, asyncio):
        for kind in (module.Queue, module.LifoQueue, module.PriorityQueue):
            # gevent puts compiled ones in their place, which cannot be wrapped.
            with suppress(AttributeError, TypeError):
                _follow_through_queues(kind)


def _follow_into_threads(kind: Any) -> None:
    plain_start = kind.start

    @functools.wraps(plain_start)
    def start(thread: Any) -> None:
        if BEGINNINGS.get() and thread.ident is None:
            run = bound(thread.run)

            def run_once() -> None:
                vars(thread).pop("run", None)
                run()

            thread.run = run_once
        plain_start(thread)

    kind.start = start


def _follow_into_calls(kind: Any, method: str, parameter: str) -> None:
    """For a `method` whose first `parameter` is a function that another thread will call."""
    plain = getattr(kind, method)

    @functools.wraps(plain)
    def call(self: Any, /, *arguments: Any, **named: Any) -> Any:
        if arguments:
            arguments = (bound(arguments[0]), *arguments[1:])
        elif parameter in named:
            named[parameter] = bound(named[parameter])
        return plain(self, *arguments, **named)

    setattr(kind, method, call)


def _follow_through_queues(kind: Any) -> None:
    """Whoever takes an item goes on with the work that has put it there, if that is the later."""
    plain_put, plain_get = kind._put, kind._get

    def put(self: Any, item: object) -> None:
        plain_put(self, item)
        if beginnings := BEGINNINGS.get():
            vars(self).setdefault("_farline_work", {}).setdefault(id(item), deque()).append(beginnings)

    def get(self: Any) -> object:
        item, waiting = plain_get(self), vars(self).get("_farline_work", {})
        if entries := waiting.get(id(item)):
            own, given = BEGINNINGS.get() or {}, entries.popleft()
            BEGINNINGS.set(own | {number: max(it, own.get(number, it)) for number, it in given.items()})
            if not entries:
                del waiting[id(item)]
        return item

    kind._put, kind._get = put, get
