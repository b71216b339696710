"""What all operations in flight have in common."""

from typing import Any

from . import _native
from ._misuse import Unique


class Pending(Unique):
    _client: _native.Client
    _flight: Any

    def is_over(self) -> bool:
        """Whether `result` would return without waiting."""
        self._client.collect()
        return self._has_ended()

    def _call_off(self) -> None:
        """Begins no more of it, since nobody waits for it."""

    def _has_ended(self) -> bool:
        return bool(self._flight.is_over())

    def _wait(self) -> None:
        # What is over needs no client, which may be closed by now.
        if not self._flight.is_over():
            self._flight.wait(self._client)
