"""The thread that submits and polls for an AsyncClient, so that no event loop waits for the cluster.

It never waits for one call: what cannot go on is put off, and the others have their turn.
"""

import asyncio
import os
import queue
import threading
from collections import defaultdict, deque
from collections.abc import Callable
from contextlib import suppress
from typing import Any, NamedTuple, TypeVar

from . import _native
from ._pending import Pending
from .errors import ForkedError, InvalidError

POLL_SECONDS = 0.001
"""The longest that a new operation waits for the poll of earlier ones."""
IDLE_SECONDS = 1
"""After so long with nothing to do, the thread ends. So there is nothing to close."""


P = TypeVar("P", bound=Pending)
Ending = tuple[asyncio.Future[Any], Pending | BaseException]


class Job(NamedTuple):
    future: asyncio.Future[Any]
    submit: Callable[[], Pending]
    call: _native.Call


def settle(endings: list[Ending]) -> None:
    for future, ending in endings:
        if future.cancelled():
            continue
        if isinstance(ending, BaseException):
            future.set_exception(ending)
        else:
            future.set_result(ending)


class Carrier:
    def __init__(self, client: _native.Client) -> None:
        self._client, self._process = client, os.getpid()
        self._waiting = queue.SimpleQueue[Job]()
        # The thread's own: those that wait for a turn, for an answer about a table, and for their end.
        self._unsent = deque[Job]()
        self._asking: list[Job] = []
        self._flying: list[Ending] = []
        self._lock, self._is_running = threading.Lock(), False

    def carry(self, submit: Callable[[], P]) -> asyncio.Future[P]:
        """Has the thread call `submit`. The future gets what that returns, once it has ended."""
        if os.getpid() != self._process:
            raise ForkedError("a forked process must make a Client and an AsyncClient of its own")
        future: asyncio.Future[P] = asyncio.get_running_loop().create_future()
        with self._lock:
            if not self._is_running:
                threading.Thread(target=self._run, name="farline-awaited", daemon=True).start()
                self._is_running = True
            self._waiting.put(Job(future, submit, self._client.begin_call()))
        return future

    def _run(self) -> None:
        while self._unsent or self._asking or self._flying or self._await_job():
            self._submit_all()
            self._poll(POLL_SECONDS if self._waiting.empty() else 0)
            self._report()

    def _await_job(self) -> bool:
        with suppress(queue.Empty):
            self._unsent.append(self._waiting.get(timeout=IDLE_SECONDS))
            return True
        # This frees what is left of calls that were cancelled.
        self._poll(0)
        with self._lock:
            self._is_running = not self._waiting.empty()
            return self._is_running

    def _submit_all(self) -> None:
        earlier, self._unsent = self._unsent, deque()
        for _ in range(len(earlier) + self._waiting.qsize()):
            job = earlier.popleft() if earlier else self._waiting.get()
            if job.future.cancelled():
                continue
            if self._unsent and not job.call.is_overdue():
                self._unsent.append(job)
            else:
                self._submit(job)

    def _submit(self, job: Job) -> None:
        try:
            with job.call:
                self._flying.append((job.future, job.submit()))
        except _native.NoTurn:
            self._unsent.append(job)
        except _native.Asking:
            self._asking.append(job)
        except BaseException as error:
            self._flying.append((job.future, error))

    def _poll(self, seconds: float) -> None:
        is_answered = True
        # Closing a client ends all that is in flight.
        with suppress(InvalidError):
            is_answered = self._client.carry(seconds)
        asking, self._asking = self._asking, []
        for job in asking:
            (self._unsent if is_answered or job.call.is_overdue() else self._asking).append(job)

    def _report(self) -> None:
        """Tells each loop at once of all that has ended."""
        flying, self._flying, ended = self._flying, [], defaultdict(list)
        for future, ending in flying:
            if future.cancelled() and isinstance(ending, Pending):
                ending._call_off()
            if isinstance(ending, BaseException) or ending._has_ended():
                ended[future.get_loop()].append((future, ending))
            else:
                self._flying.append((future, ending))
        for loop, endings in ended.items():
            # The loop may have been closed.
            with suppress(RuntimeError):
                loop.call_soon_threadsafe(settle, endings)
