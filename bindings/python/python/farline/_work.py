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
ASSIGNED = ContextVar[dict[int, _native.Beginning] | None]("farline_assigned_work", default=None)
"""The same for the work that the thread or task was given, before it took anything from a queue."""
TAKEN = ContextVar[tuple[tuple[int, int], ...]]("farline_taken", default=())
"""The ids of the last items that it has taken, each behind that of its queue."""
TAKEN_MAX = 8

POOL_CALLS = ["apply_async", "imap", "imap_unordered", "map", "map_async", "starmap", "starmap_async"]


def begin(client: _native.Client) -> None:
    """What the caller does from now on is new work."""
    number, beginning = client.begin_work(BEGINNINGS)
    BEGINNINGS.set({**(BEGINNINGS.get() or {}), number: beginning})
    ASSIGNED.set(BEGINNINGS.get())
    TAKEN.set(())
    _follow_work()


def bound(function: Callable[..., T]) -> Callable[..., T]:
    """Whichever thread calls the result takes on the present work for that call."""
    beginnings = BEGINNINGS.get()

    def run(*arguments: Any, **named: Any) -> T:
        tokens = [variable.set(beginnings) for variable in (BEGINNINGS, ASSIGNED)]
        try:
            return function(*arguments, **named)
        finally:
            for token in tokens:
                token.var.reset(token)

    return run


@functools.cache
def _follow_work() -> None:
    """Two threads may come here at once, and to wrap twice does no harm."""
    _follow_into_threads(threading.Thread)
    _follow_into_calls(ThreadPoolExecutor, "submit", fn=0)
    _follow_into_calls(Future, "add_done_callback", fn=0)
    for call in POOL_CALLS:
        _follow_into_calls(ThreadPool, call, func=0, callback=3, error_callback=4)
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


def _follow_into_calls(kind: Any, method: str, **functions: int) -> None:
    """For a `method` that takes `functions`, by name or by place, for another thread to call."""
    plain = getattr(kind, method)

    @functools.wraps(plain)
    def call(self: Any, /, *arguments: Any, **named: Any) -> Any:
        placed = list(arguments)
        for name, place in functions.items():
            if place < len(placed) and placed[place] is not None:
                placed[place] = bound(placed[place])
            elif place >= len(placed) and named.get(name) is not None:
                named[name] = bound(named[name])
        return plain(self, *placed, **named)

    setattr(kind, method, call)


def _follow_through_queues(kind: Any) -> None:
    """Whoever takes an item goes on with the work that has put it there, unless it was given later work.

    An item that is put back was only borrowed, as a buffer is, and passes no work on.
    """
    plain_put, plain_get = kind._put, kind._get

    def put(self: Any, item: object) -> None:
        plain_put(self, item)
        if (beginnings := BEGINNINGS.get()) and (id(self), id(item)) not in TAKEN.get():
            vars(self).setdefault("_farline_work", {}).setdefault(id(item), deque()).append(beginnings)

    def get(self: Any) -> object:
        item, waiting = plain_get(self), vars(self).get("_farline_work", {})
        TAKEN.set(((id(self), id(item)), *TAKEN.get())[:TAKEN_MAX])
        if entries := waiting.get(id(item)):
            own, given = ASSIGNED.get() or {}, entries.popleft()
            BEGINNINGS.set(own | {number: max(it, own.get(number, it)) for number, it in given.items()})
            if not entries:
                del waiting[id(item)]
        return item

    kind._put, kind._get = put, get
