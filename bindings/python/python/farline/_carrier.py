"""The thread that submits and polls for an AsyncClient, so that no event loop waits for the cluster."""

import asyncio
import os
import queue
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from typing import Any, TypeVar

from . import _native
from ._pending import Pending
from .errors import ForkedError, InvalidError

POLL_SECONDS = 0.001
"""The longest that a new operation waits for the poll of earlier ones."""
IDLE_SECONDS = 1
"""After so long with nothing to do, the thread ends. So there is nothing to close."""


P = TypeVar("P", bound=Pending)
Ending = tuple[asyncio.Future[Any], Pending | BaseException]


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
        self._waiting = queue.SimpleQueue[tuple[asyncio.Future[Any], Callable[[], Pending], float]]()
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
            self._waiting.put((future, submit, time.monotonic()))
        return future

    def _run(self) -> None:
        flying: list[Ending] = []
        while True:
            with suppress(queue.Empty):
                for _ in range(self._waiting.qsize() or not flying):
                    flying += self._submit(*self._waiting.get(timeout=IDLE_SECONDS))
                flying = self._poll(flying)
                continue
            with self._lock:
                if self._waiting.empty():
                    self._is_running = False
                    return

    def _submit(
        self, future: asyncio.Future[Any], submit: Callable[[], Pending], began: float
    ) -> list[Ending]:
        """Its timeout counts from when it `began` to wait."""
        self._client.count_waited(time.monotonic() - began)
        try:
            return [] if future.cancelled() else [(future, submit())]
        except BaseException as error:
            return [(future, error)]
        finally:
            self._client.count_waited(None)

    def _poll(self, flying: list[Ending]) -> list[Ending]:
        """Tells each loop at once of all that has ended, and returns the rest."""
        # Closing a client ends all that is in flight.
        with suppress(InvalidError):
            self._client.poll(POLL_SECONDS if self._waiting.empty() else 0)
        rest, ended = [], defaultdict(list)
        for future, ending in flying:
            if isinstance(ending, BaseException) or ending._has_ended():
                ended[future.get_loop()].append((future, ending))
            else:
                rest.append((future, ending))
        for loop, endings in ended.items():
            # The loop may have been closed.
            with suppress(RuntimeError):
                loop.call_soon_threadsafe(settle, endings)
        return [*rest]
