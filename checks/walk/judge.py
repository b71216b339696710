"""Judges each read by what came before it. It goes by the order of events alone, and has no clock."""

import threading
from collections.abc import Sequence

from table import State, describe


class Judge:
    def __init__(self, excused: Sequence[str] = ()) -> None:
        self._lock, self._excused = threading.Lock(), excused
        self.broken: dict[str, str] = {}
        """Each promise that was broken, with its first evidence."""
        self.reads = self.acknowledged = 0
        self.begin(None)

    def begin(self, field: str | None) -> None:
        """The table is new, or with None has been dropped. Nothing may be in flight."""
        self.field = field
        self.may_be_absent = False
        self.due = 0
        """The updates that were acknowledged or seen, which every later read must have."""
        self.saved = 0
        """Those that are due even after a power cut."""
        self._refused = 0
        self._due_before: list[int] = []
        self._states: set[int] = set()

    def send(self) -> int:
        with self._lock:
            self._due_before.append(self.due)
            return len(self._due_before) - 1

    def acknowledge(self, number: int) -> None:
        with self._lock:
            self.due |= 1 << number
            self.acknowledged += 1

    def refuse(self, number: int) -> None:
        with self._lock:
            self._refused |= 1 << number
            self._forbid(self.due & self._refused, "a refused update has happened")

    def confirm(self, due: int) -> None:
        """A checkpoint has succeeded, which was asked for when these updates were due."""
        with self._lock:
            self.saved |= due

    def roll_back(self, synced: int = 0) -> None:
        """The records in memory have been given up, but not those in the log. Nothing may be in flight."""
        self.due, self._states = self.saved | synced, set()

    def see(self, due: int, state: State) -> None:
        """A read has succeeded, which began when these updates were due."""
        if state.field != self.field:
            self.report("a dropped table or another cluster's is served", f"its field is {state.field}")
            return
        with self._lock:
            self.reads += 1
            found, sent = state.updates, (1 << len(self._due_before)) - 1
            self._forbid(state.damaged, "an update has happened in part or twice")
            self._forbid(found & ~sent, "an update that nobody sent has happened")
            self._forbid(found & self._refused, "a refused update has happened")
            self._forbid(due & ~found & self.saved, "a read lacks saved updates")
            self._forbid(due & ~found & ~self.saved, "a read lacks updates that were acknowledged or seen")
            if found & sent:
                earlier = self._due_before[(found & sent).bit_length() - 1]
                self._forbid(earlier & ~due & ~found, "a read has an update without those before it")
            for other in self._states:
                if found & ~other:
                    self._forbid(other & ~found, "two reads each lack updates that the other has")
            self._states.add(found)
            self.due |= found

    def miss(self, words: str) -> None:
        """A read was told that there is no such table."""
        if self.field and not self.may_be_absent:
            self.report("a table that was never dropped is said not to exist", words)

    def report(self, promise: str, evidence: str) -> None:
        if not any(words in promise for words in self._excused):
            self.broken.setdefault(promise, evidence)

    def _forbid(self, updates: int, promise: str) -> None:
        if updates:
            self.report(promise, describe(updates))
