"""A member's side of one generation of a group: its place, its client, and the calls that it makes."""

from __future__ import annotations

import threading
import time
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass, field
from typing import Any, Literal, NamedTuple, TypeAlias

import numpy as np
from numpy.typing import ArrayLike

from . import _native
from ._arrays import whole
from ._client import Client
from ._given import Array, unmasked
from ._misuse import eager
from ._reducing import reduce
from ._update import Update
from .errors import InvalidError

Key: TypeAlias = str | bytes | int | tuple[object, ...]
Contents: TypeAlias = bytes | bytearray | memoryview | Array

# As in src/group.rs and the crate farline-group.
NOW, BEFORE = -1, -2
PARCEL_OVERHEAD_BYTES = 12

KEY_PREFIX = bytes.fromhex("ff6d1c93e05ab7428fd1360ce9a47b25c8")
"""No text begins with it, and bytes do so as seldom as two keys have the same hash."""


class Parcel(NamedTuple):
    """One parcel of an exchange. `numpy.frombuffer` turns its bytes into an array again."""

    partition: int
    sender: int
    """The rank that its sender had."""
    bytes: bytes


@dataclass(frozen=True)
class Applied:
    """How an update that is to happen once has ended. It is true if the update has happened, whenever."""

    now: bool = False
    """This call has carried it out, or what was left of it."""
    before: bool = False
    condition: int | None = None
    """If it was refused: a condition that did not hold, counting from 0 in the order they were given."""

    def __bool__(self) -> bool:
        return self.now or self.before


def _applied(code: int) -> Applied:
    return Applied(code == NOW, code == BEFORE, code if code >= 0 else None)


def _bytes(contents: Contents) -> bytes:
    if isinstance(contents, np.ndarray | np.generic) and not contents.dtype.hasobject:
        return unmasked(np.asanyarray(contents), "an array").tobytes()
    if not isinstance(contents, bytes | bytearray | memoryview):
        raise InvalidError(f"give bytes or an array of numbers, not {type(contents).__name__}")
    return bytes(contents)


def _key(key: object, prefix: bytes) -> bytes:
    """Text and bytes are as in Rust and C. The other kinds begin with the `prefix`."""
    if isinstance(key, str | bytes):
        return key.encode() if isinstance(key, str) else key
    if isinstance(key, tuple):
        parts = [_key(part, prefix) for part in key]
        return prefix + b"(" + b"".join(b"%d:%b" % (len(part), part) for part in parts)
    if isinstance(key, int | np.integer):
        return prefix + b"%d" % key
    raise InvalidError(f"a key is text, bytes, a whole number or a tuple of those, not {key!r}")


def _steps(update: Update) -> list[_native._Step]:
    if not isinstance(update, Update):
        raise InvalidError(f"{update!r} is no Update")
    return update._steps


@dataclass(frozen=True)
class View:
    """What a member is told when it joins. It holds until the group changes.

    From then on its calls, and the updates of its `client`, fail with GroupChangedError in every thread and
    task. So hand each job the view that its data is from.
    All members must call barrier, all_reduce, gather, exchange, commit, forget and close in the same order.
    """

    generation: int
    rank: int
    """This member's place in `members`."""
    members: list[int]
    """The numbers of all the members, in rising order."""
    lost: list[int]
    """The numbers of those that were in this member's last view, and are lost or have left."""
    partitions: list[int]
    """Those that this member has."""
    stage: int
    """The stage that was last committed, or 0."""
    state: bytes
    """What was committed with it."""
    client: Client = field(repr=False, compare=False)
    """For this generation's updates, loads and transactions. It shares the connection of the group's."""
    _group: _native.Group = field(repr=False, compare=False)
    _key_prefix: bytes = field(repr=False, compare=False)
    _window_bytes: int = field(repr=False, compare=False)

    def check(self) -> None:
        """Raises GroupChangedError if the group is known to have changed. It asks nobody."""
        self._group.check()

    def barrier(self) -> None:
        """Waits for every member. Updates that are still in flight are not waited for."""
        self._group.barrier()

    def commit(self, stage: int, state: Contents = b"") -> None:
        """Waits for every member, and records where to go on. The first member's `state` is kept with it."""
        with self._collective_call():
            self._group.commit(whole(stage, "a stage", 64), _bytes(state))

    def all_reduce(self, values: ArrayLike, operation: Literal["sum", "min", "max"] = "sum") -> Any:
        """Combines the members' numbers, or their arrays place by place. All get the same result.

        That has 64 bits, and is a float if any member brought one. Integers wrap around.
        Masked items are left out, and a place that all members have masked is masked in the result.
        """
        with self._collective_call():
            return reduce(self._group, values, operation)

    def gather(self, contents: Contents) -> list[bytes]:
        """Every member's bytes, by rank. In a large group they should be few."""
        with self._collective_call():
            return self._group.gather(_bytes(contents))

    def exchange(
        self,
        parcels: Mapping[int, Contents] | Iterable[tuple[int, Contents]],
        receive: Callable[[Parcel], object] | None = None,
        *,
        keep: str | None = None,
    ) -> list[Parcel]:
        """Sends each parcel to its partition, and hands `receive` those for this member's.

        It takes a window of parcels at a time, so with a generator and `receive` it needs little memory.
        With no `receive`, it returns them all. With `keep`, they also stay in the store, for `kept`.
        """
        received: list[Parcel] = []
        with self._collective_call():
            receive = received.append if receive is None else eager(receive, "`receive`")
            pairs = parcels.items() if isinstance(parcels, Mapping) else parcels
            waiting = ((whole(to, "a partition"), _bytes(contents)) for to, contents in pairs)
            following, has_more = next(waiting, None), True
            while has_more:
                step: list[tuple[int, bytes]] = []
                room = self._window_bytes
                while following is not None:
                    room -= PARCEL_OVERHEAD_BYTES + len(following[1])
                    if step and room < 0:
                        break
                    step.append(following)
                    following = next(waiting, None)
                brought, has_more = self._group.exchange_step(step, following is not None, keep)
                for parcel in brought:
                    receive(Parcel(*parcel))
        return received

    def kept(self, name: str, partition: int) -> Iterator[Parcel]:
        """The parcels that the last whole exchange to be kept under `name` brought to `partition`."""
        kept = self._group.kept(name, whole(partition, "a partition"))
        steps = iter(lambda: self._group.read_kept(kept), None)
        return (Parcel(*parcel) for step in steps for parcel in step)

    def forget(self, name: str) -> None:
        """Waits for every member, and drops the kept parcels of this name."""
        with self._collective_call():
            self._group.forget(name)

    def apply(self, key: Key, update: Update) -> Applied:
        """Carries out the whole of `update`, unless one with this key has been, by any member.

        It may be of any size. Up to 131,056 conditions and changes, it is one step. If a member is lost in
        the midst of a larger one, the next call with the key completes it, and must bring the same changes.
        """
        return _applied(self._group.apply(_key(key, self._key_prefix), _steps(update)))

    def claim(self, queue: str, count: int, *, round: Key) -> int | None:
        """Takes one of the queue's tasks, from 0 to below `count`, which nobody has or has finished.

        The `round` is a key, as in `apply`: each of its tasks is finished once in the life of the group.
        A member holds one task of a queue at a time.
        If all are taken it waits, since a member may be lost. It returns None once all are finished.
        """
        key, count = _key(round, self._key_prefix), whole(count, "a count of tasks", 64)
        while True:
            task, pause_seconds = self._group.claim_step(queue, key, count, threading.get_ident())
            if pause_seconds is None:
                return task
            # Meanwhile other threads have the client, and may finish what the other members wait for.
            time.sleep(pause_seconds)

    def tasks(self, queue: str, count: int, *, round: Key) -> Iterator[int]:
        """Claims one task after another, until all are finished."""
        return iter(lambda: self.claim(queue, count, round=round), None)

    def adopt(self, queue: str, *, round: Key) -> None:
        """Says which round the queue of this name is, if a version without rounds has saved it."""
        self._group.adopt(queue, _key(round, self._key_prefix))

    def finish(self, queue: str, task: int, update: Update | None = None) -> Applied:
        """Marks this member's task as done, together with its result, which may be of any size."""
        steps = [] if update is None else _steps(update)
        return _applied(self._group.finish(queue, whole(task, "a task", 64), steps))

    def close(self) -> None:
        """Waits for every member, and ends the group. It does no more work until it is removed."""
        self._group.close()

    @contextmanager
    def _collective_call(self) -> Iterator[None]:
        """If it fails, the others must neither wait for it, nor take this member's next call for it."""
        try:
            yield
        except BaseException:
            self._group.abandon()
            raise
