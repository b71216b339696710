"""Remembers which work has put each item in a queue, without changing what the queue holds."""

from __future__ import annotations

from collections import Counter, deque
from collections.abc import Collection
from itertools import islice
from typing import NamedTuple, TypeAlias

from . import _native

Beginnings: TypeAlias = dict[int, _native.Beginning]


class Label(NamedTuple):
    work: Beginnings
    is_put_back: bool
    """Whether that work had just taken the item from the same queue."""


class Taken(NamedTuple):
    """The ids of a queue and of an item that has been taken from it."""

    queue: int
    item: int
    is_job: bool
    """Whether it has brought work to a taker that had no job from another queue."""


class Labels:
    """Those of one queue, by the id of the item. An item that is in the queue several times has several."""

    def __init__(self) -> None:
        self._labels: dict[int, deque[Label]] = {}
        self._size = 0

    @staticmethod
    def of(queue: object, items: Collection[object]) -> Labels:
        """Programs also take `items` away directly, as by `clear`. The rest keep the oldest labels."""
        labels: Labels = vars(queue).get("_farline_labels") or vars(queue).setdefault(
            "_farline_labels", Labels()
        )
        if labels._labels and labels._size != len(items):
            counts = Counter(map(id, items))
            left = ((key, old) for key, old in labels._labels.items() if key in counts)
            labels._labels = {key: deque(islice(old, counts[key])) for key, old in left}
        labels._size = len(items)
        return labels

    def add(self, item: object, label: Label | None) -> None:
        self._size += 1
        if label:
            self._labels.setdefault(id(item), deque()).append(label)

    def take(self, item: object) -> Label | None:
        self._size -= 1
        if not (waiting := self._labels.get(id(item))):
            return None
        if len(waiting) == 1:
            del self._labels[id(item)]
        return waiting.popleft()
