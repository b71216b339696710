"""Keeps the greenlets of a thread, as gevent has them, from being in callbacks at the same time.

Under a callback lie compiled frames, which must end in the order in which they began. A transaction also
lies on its caller's stack, which is not there while another greenlet runs.
"""

import sys
import threading
from collections.abc import Callable
from typing import Any

from .errors import InvalidError


class Turn(threading.local):
    holder: object = None
    """The greenlet that is in a callback."""


TURN = Turn()


def check_turn() -> object:
    """Returns the greenlet that is running, if the program has any."""
    greenlets = sys.modules.get("greenlet")
    running = greenlets.getcurrent() if greenlets else None
    if TURN.holder is not None and TURN.holder is not running:
        raise InvalidError("another greenlet of this thread is in one of farline's callbacks; use threads")
    return running


def in_turn(callback: Callable[..., object]) -> Callable[..., object]:
    """For a callback that runs the caller's code, which may switch to another greenlet."""
    running, outer = check_turn(), TURN.holder

    def run(*arguments: Any) -> object:
        try:
            TURN.holder = running
            return callback(*arguments)
        finally:
            TURN.holder = outer

    return run
