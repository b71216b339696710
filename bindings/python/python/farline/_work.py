"""Keeps track of the generation in which each piece of work began, as a program passes it between threads.

An update belongs to that generation, and the client refuses it once a later one has been joined. Python
hands a context variable on to the tasks of asyncio, but not to threads, pools or queues. So the first
group of a process wraps those calls of the standard library. They do nothing else differently.

Work goes to whoever is handed a call or an item, and a `join` comes back to whoever waits for its caller.
A thread that gets its work in any other way is refused after a change, until it calls `work_for`.
"""

import asyncio
import functools
import queue
import threading
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from contextvars import ContextVar, Token
from multiprocessing.pool import ThreadPool
from typing import Any, TypeVar

from . import _native
from ._labels import Beginnings, Label, Labels, Taken

T = TypeVar("T")

BEGINNINGS = ContextVar[Beginnings | None]("farline_work", default=None)
"""For each client that has joined a group, when the present work began."""
ASSIGNED = ContextVar[Beginnings | None]("farline_assigned_work", default=None)
"""The same for the work that the thread or task was given, before it took anything from a queue."""
IS_STATED = ContextVar("farline_is_stated", default=False)
"""Whether the program has said which work this is, so that no wait and no queue changes it."""
GIVEN_TO_TASK = ContextVar[Beginnings | None]("farline_given_to_task", default=None)
"""The work that has started the present task of asyncio, which no wait renews."""
TAKEN = ContextVar[tuple[Taken, ...]]("farline_taken", default=())
"""The last items that it has taken."""
TAKEN_MAX = 8
LATEST: Beginnings = {}
"""For each client, when its latest work began."""
JOB = threading.local()
"""Its `begun` collects the work that the thread's present job has begun, for whoever waits for that.

Its `given` is the work that the job was handed, which no wait renews. Nor does a queue, unless the job
`may_serve` others, as a thread may. Its `unheard` is the work that was given to whoever waits for it.
"""

POOL_CALLS = ["apply_async", "imap", "imap_unordered", "map", "map_async", "starmap", "starmap_async"]


def begin(client: _native.Client) -> Beginnings:
    """What the caller does from now on is new work."""
    number, beginning = client.begin_work(BEGINNINGS)
    LATEST[number] = beginning
    _hand_back({number: beginning})
    return {number: beginning}


def take_on(work: Beginnings, *, is_stated: bool = False) -> None:
    BEGINNINGS.set((BEGINNINGS.get() or {}) | work)
    ASSIGNED.set(BEGINNINGS.get())
    IS_STATED.set(is_stated)
    TAKEN.set(())


def _given() -> Beginnings:
    given: Beginnings = getattr(JOB, "given", {})
    # `to_thread` lends a task's variables to a job.
    return given | (GIVEN_TO_TASK.get() or {}) if asyncio._get_running_loop() else given


def is_unheard(begun: Beginnings) -> bool:
    """Whether whoever waits for the present job goes on with older work than it has `begun`."""
    return any(number in getattr(JOB, "unheard", {}) for number in begun)


def _hand_back(begun: Beginnings) -> None:
    """The caller goes on as if it had begun this work itself, unless its own is later."""
    own = BEGINNINGS.get() or {}
    if later := {number: it for number, it in begun.items() if number not in own or own[number] < it}:
        take_on(later)
        getattr(JOB, "begun", {}).update(later)


def bound(
    function: Callable[..., T],
    *waiting: Beginnings,
    awaiting: Beginnings | None = None,
    may_serve: bool = False,
) -> Callable[..., T]:
    """Whichever thread calls the result takes on the present work for that call.

    The work that it begins is added to each of `waiting` when it ends,
    and renews the task that is `awaiting`.
    """
    beginnings, unheard = BEGINNINGS.get(), _given()
    beginnings = beginnings and dict(beginnings)

    def run(*arguments: Any, **named: Any) -> T:
        tokens: list[Token[Any]] = [
            BEGINNINGS.set(beginnings),
            ASSIGNED.set(beginnings),
            IS_STATED.set(False),
        ]
        outer = dict(vars(JOB))
        JOB.begun, JOB.given, JOB.unheard, JOB.may_serve = {}, beginnings or {}, unheard, may_serve
        try:
            return function(*arguments, **named)
        finally:
            for work in waiting:
                work.update(JOB.begun)
            if awaiting is not None:
                awaiting.update({number: it for number, it in JOB.begun.items() if number not in unheard})
            vars(JOB).clear()
            vars(JOB).update(outer)
            for token in tokens:
                token.var.reset(token)

    return run


@functools.cache
def follow_work() -> None:
    """Two threads may come here at once, and to wrap twice does no harm."""
    _follow_into_threads(threading.Thread)
    _follow_into_jobs(ThreadPoolExecutor)
    _follow_into_tasks(asyncio.BaseEventLoop)
    _follow_back(Future, "result")
    _follow_back(threading.Thread, "join")
    _follow_into_calls(Future, "add_done_callback", fn=0)
    for call in POOL_CALLS:
        _follow_into_calls(ThreadPool, call, func=0, callback=3, error_callback=4)
    for module, store in [(queue, "queue"), (asyncio, "_queue")]:
        for kind in (module.Queue, module.LifoQueue, module.PriorityQueue):
            # gevent puts compiled ones in their place, which cannot be wrapped.
            with suppress(AttributeError, TypeError):
                _follow_through_queues(kind, store)


def _follow_into_threads(kind: Any) -> None:
    plain_start = kind.start

    @functools.wraps(plain_start)
    def start(thread: Any) -> None:
        if thread.ident is None:
            thread._farline_begun = {}
            run = bound(thread.run, thread._farline_begun, may_serve=True)

            def run_once() -> None:
                vars(thread).pop("run", None)
                run()

            thread.run = run_once
        plain_start(thread)

    kind.start = start


def _follow_into_jobs(kind: Any) -> None:
    plain_submit = kind.submit

    @functools.wraps(plain_submit)
    def submit(self: Any, function: Callable[..., Any], /, *arguments: Any, **named: Any) -> Any:
        begun: Beginnings = {}
        awaiting = None
        if asyncio._get_running_loop() is not None:
            # Nothing can set the variable of a task that waits, so it gets a value that the job changes.
            BEGINNINGS.set(awaiting := dict(BEGINNINGS.get() or {}))
        future = plain_submit(self, bound(function, begun, awaiting=awaiting), *arguments, **named)
        future._farline_begun = begun
        return future

    kind.submit = submit


def _follow_into_tasks(kind: Any) -> None:
    plain_create = kind.create_task

    @functools.wraps(plain_create)
    def create_task(loop: Any, /, *arguments: Any, **named: Any) -> Any:
        # A loop's first task goes on with the work of the code that runs the loop.
        if not (beginnings := BEGINNINGS.get()) or not loop.is_running():
            return plain_create(loop, *arguments, **named)
        tokens = [variable.set(dict(beginnings)) for variable in (BEGINNINGS, GIVEN_TO_TASK)]
        try:
            return plain_create(loop, *arguments, **named)
        finally:
            for token in tokens:
                token.var.reset(token)

    kind.create_task = create_task


def _follow_back(kind: Any, method: str) -> None:
    """For a `method` that waits for the end of a job or a thread."""
    plain = getattr(kind, method)

    @functools.wraps(plain)
    def wait(self: Any, /, *arguments: Any, **named: Any) -> Any:
        try:
            return plain(self, *arguments, **named)
        finally:
            if not IS_STATED.get():
                begun, given = getattr(self, "_farline_begun", {}), _given()
                _hand_back({number: it for number, it in begun.items() if number not in given})
            # A job's exception holds this frame, which must not hold the job.
            del self

    setattr(kind, method, wait)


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


def _follow_through_queues(kind: Any, store: str) -> None:
    """Whoever takes an item goes on with the work that has put it there, unless it was given later work.

    An item that is put back renews nobody, since it may be a borrowed buffer. But it may also be a job that
    has been refused, so it stays old if the work that puts it back is over.
    """
    plain_put, plain_get = kind._put, kind._get

    def put(self: Any, item: object) -> None:
        labels, work = Labels.of(self, getattr(self, store)), BEGINNINGS.get() or {}
        plain_put(self, item)
        taken = next((it for it in TAKEN.get() if (it.queue, it.item) == (id(self), id(item))), None)
        if taken:
            work = {number: it for number, it in work.items() if taken.is_job and it < LATEST[number]}
        labels.add(item, Label(work, taken is not None) if work else None)

    def get(self: Any) -> object:
        labels, before = Labels.of(self, getattr(self, store)), BEGINNINGS.get()
        item = plain_get(self)
        if (label := labels.take(item)) and not IS_STATED.get():
            _go_on_with(label)
        # What other work has taken from this queue is done with, though a new item may have its id.
        held = [it for it in TAKEN.get() if it.queue != id(self) or BEGINNINGS.get() == before]
        is_job = label is not None and not any(it.is_job and it.queue != id(self) for it in held)
        TAKEN.set((Taken(id(self), id(item), is_job), *held)[:TAKEN_MAX])
        return item

    kind._put, kind._get = put, get


def _go_on_with(label: Label) -> None:
    own, given = ASSIGNED.get() or {}, label.work
    if not getattr(JOB, "may_serve", True):
        given = {number: it for number, it in given.items() if number not in JOB.given}
    if label.is_put_back:
        present = BEGINNINGS.get() or {}
        given = present | {
            number: min(it, present[number]) for number, it in given.items() if number in present
        }
    BEGINNINGS.set(own | {number: max(it, own.get(number, it)) for number, it in given.items()})
