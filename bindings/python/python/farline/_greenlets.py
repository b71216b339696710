"""Keeps the greenlets of a thread, as gevent has them, from being in callbacks at the same time.

Under a callback lie compiled frames, which must end in the order in which they began. A transaction also
lies on its caller's stack, which is not there while another greenlet runs.
"""

import sys
import threading
from collections.abc import Callable
from typing import Any

from .errors import InvalidError

FIRST_GREENLET = 0
"""Stands for the greenlet with which a thread begins, which runs before the module is even imported."""
HOLDERS: dict[int, int] = {}
"""The greenlet that is in a callback, by the kernel's thread. gevent gives each greenlet its own `local`."""


def running_greenlet() -> int:
    current = getattr(sys.modules.get("greenlet"), "getcurrent", None)
    return FIRST_GREENLET if current is None or current().parent is None else id(current())


def check_turn() -> None:
    if HOLDERS and HOLDERS.get(threading.get_native_id()) not in (None, running_greenlet()):
        raise InvalidError(
            "another greenlet of this thread is in one of farline's callbacks; "
            "use the operating system's threads"
        )


def in_turn(callback: Callable[..., object]) -> Callable[..., object]:
    """For a callback that runs the caller's code, which may switch to another greenlet."""
    check_turn()
    running, thread = running_greenlet(), threading.get_native_id()
    if thread in HOLDERS:
        return callback

    def run(*arguments: Any) -> object:
        try:
            HOLDERS[thread] = running
            return callback(*arguments)
        finally:
            HOLDERS.pop(thread, None)

    return run
