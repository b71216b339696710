"""Carries out a change so that the caller learns how it ended, even if a signal's handler raises something.

Python raises that between any two instructions, and most often just after a compiled call has returned.
"""

from collections.abc import Callable
from typing import Any, NoReturn, TypeVar, cast

from . import _native
from .errors import Error, FinishedError, TimedOutError

T = TypeVar("T")


def carry_out(
    call: Callable[[_native.Receipt], None],
    finish: Callable[[Any], T] = lambda _: cast(Any, None),
    update_id: Callable[[Any], _native.UpdateId | None] = lambda _: None,
) -> T:
    """`finish` makes the result of the value that `call` leaves in the receipt."""
    receipt = _native.Receipt()
    try:
        call(receipt)
        failure = receipt.failure()
        if failure is None:
            return finish(receipt.value())
        if not isinstance(failure, Error):
            # A handler raised it while the error was being made.
            raise failure
    except BaseException as raised:
        if receipt.is_filled():
            value, message = receipt.value(), "the call was interrupted after it had done its work"
            explain(raised, receipt.failure() or FinishedError(message, update_id(value), finish(value)))
        if isinstance(raised, Exception):
            raise
        raise raised from TimedOutError("interrupted, and nothing was changed")
    raise failure


def explain(interruption: BaseException, account: BaseException) -> NoReturn:
    """Raises what a handler raised, with the call's own account as its cause.

    But one of our errors would be taken for that account, so then the two change places.
    """
    if isinstance(interruption, Error):
        raise account from interruption
    raise interruption from account
