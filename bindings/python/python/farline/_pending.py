"""What all operations in flight have in common."""

from abc import ABC, abstractmethod

from . import _native
from ._misuse import Unique


class Pending(Unique, ABC):
    _client: _native.Client

    def is_over(self) -> bool:
        """Whether `result` would return without waiting."""
        self._client.collect()
        return self._has_ended()

    def _call_off(self) -> None:
        """Begins no more of it, since nobody waits for it."""

    @abstractmethod
    def _has_ended(self) -> bool: ...
