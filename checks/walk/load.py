"""A writer and a reader on every member. Each request goes to the judge, and in the record."""

import contextlib
import random
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import table
from cluster import BACKGROUND, Cluster
from judge import Judge
from machines import Machine, elapsed_seconds

Request = Callable[[Machine, float], bool]
UPDATES_PER_SECOND, FAILURES_PER_SECOND = 3, 1
# A client that waits longer is killed. What became of its update is then unknown.
PATIENCE_SECONDS = 2


class Load:
    def __init__(self, cluster: Cluster, judge: Judge, machines: list[Machine], record: Path) -> None:
        self._cluster, self._judge = cluster, judge
        self._record = record.open("w", buffering=1)
        self._turns: dict[tuple[Machine, Request], threading.Lock] = {
            (it, request): threading.Lock() for it in machines for request in (self.update, self.read)
        }
        self._holds = 0
        self._clients = [BACKGROUND.submit(self._work, *client) for client in self._turns]

    def update(self, machine: Machine, seconds: float = 5) -> bool:
        assert self._judge.field
        began, number = elapsed_seconds(), self._judge.send()
        answer = self._cluster.ask(machine, table.update(self._judge.field, number), seconds)
        if answer.status == 0:
            self._judge.acknowledge(number)
        elif answer.is_refusal:
            self._judge.refuse(number)
        self._note(began, f"{machine} update {number}: {answer.status} {answer.output!r}")
        return answer.status == 0

    def read(self, machine: Machine, seconds: float = 5) -> bool:
        began, due = elapsed_seconds(), self._judge.due
        answer = self._cluster.ask(machine, table.READ, seconds)
        words = repr(answer.output[:500])
        if answer.status == 0:
            state = table.parse(answer.json)
            self._judge.see(due, state)
            words = f"{state.field} {state.updates:#x}"
        elif f'there is no table "{table.NAME}"' in answer.output:
            self._judge.miss(f"{machine} was told at {elapsed_seconds():.1f}: {answer.output}")
        self._note(began, f"{machine} read: {answer.status} {words}")
        return answer.status == 0

    @contextlib.contextmanager
    def held(self) -> Iterator[None]:
        """Meanwhile no client has anything in flight."""
        self._holds += 1
        try:
            for turn in self._turns.values():
                with turn:
                    pass
            yield
        finally:
            self._holds -= 1

    def check(self) -> None:
        """Raises the error of any client that has ended."""
        for client in self._clients:
            if client.done():
                client.result()

    def _work(self, machine: Machine, request: Request) -> None:
        has_failed = False
        while True:
            # Clients that all wait at once can keep etcd too busy with handshakes to elect a leader.
            rate = FAILURES_PER_SECOND if has_failed else UPDATES_PER_SECOND
            time.sleep(random.uniform(0, 2) * len(self._cluster.members) / rate)
            with self._turns[machine, request]:
                if not self._holds and self._judge.field and machine in self._cluster.running():
                    has_failed = not request(machine, PATIENCE_SECONDS)

    def _note(self, began: float, words: str) -> None:
        self._record.write(f"{began:.3f} {elapsed_seconds():.3f} {words}\n")
