"""All that a step acts on, and the plain things that its operator does with it."""

import itertools
import json
from collections.abc import Callable
from pathlib import Path
from random import Random
from typing import Any

import disks
import table
from cluster import Cluster, Stalled
from judge import Judge
from load import Load
from machines import Answer, Machine, power_off, wait_until

PATIENCE_SECONDS = 150
SPARES = 2


def insist(what: str, attempt: Callable[[], bool]) -> None:
    if not wait_until(attempt, PATIENCE_SECONDS):
        raise Stalled(f"it took too long until {what}")


def create_table(cluster: Cluster, field: str) -> None:
    def create() -> bool:
        cluster.command(cluster.members[0], table.create(field))
        return cluster.ask(cluster.members[0], table.READ).status == 0

    insist("the table was created", create)


class World:
    def __init__(self, size: int, judge: Judge, record: Path, keeps_log: bool) -> None:
        self.size, self.random, self.steps_taken = size, Random(), 0
        self.machines = [Machine(number + 1) for number in range(size + SPARES)]
        self.cluster, self.judge = Cluster(self.machines[:size], keeps_log), judge
        self.members = self.cluster.members
        self.load = Load(self.cluster, self.judge, self.machines, record)
        self.last_confirmed, self.is_saved_thrice = "", False
        self._fields = (f"mine{number}" for number in itertools.count())

    def anyone(self) -> Machine:
        return self.random.choice(self.cluster.running())

    def victims(self) -> list[Machine]:
        """No more machines than may be lost at once."""
        return self.random.sample(self.members, self.random.randint(1, 2) if len(self.members) >= 5 else 1)

    def create_table(self) -> None:
        field = next(self._fields)
        with self.load.held():
            create_table(self.cluster, field)
            self.judge.begin(field)
        self.save()

    def sync(self) -> int:
        """Returns the updates that it has confirmed."""
        due = self.judge.due
        insist("`sync` succeeded", lambda: self.cluster.command(self.members[0], "sync").status == 0)
        return due

    def checkpoint(self, machine: Machine) -> Answer:
        due = self.judge.due
        answer = self.cluster.command(machine, "checkpoint --json")
        if answer.status == 0:
            self.confirm(json.loads(answer.json), due)
        return answer

    def confirm(self, checkpoint: dict[str, Any], due: int) -> None:
        if checkpoint["name"] >= self.last_confirmed:
            self.last_confirmed, self.is_saved_thrice = checkpoint["name"], checkpoint["copies"] >= 3
        self.judge.confirm(due)

    def save(self) -> None:
        """Once three members have each shard on disk, the disks that have left are no longer needed."""
        insist(
            "a checkpoint had three copies",
            lambda: self.checkpoint(self.members[0]).status == 0 and self.is_saved_thrice,
        )
        disks.clear_shelves()


def foreign_disk() -> Path:
    """The disk of another cluster, with a later checkpoint of a table of the same name, and no `start`."""
    path = disks.foreign()
    if not path.exists():
        other = Cluster([Machine(number) for number in (101, 102, 103)])
        other.found()
        insist("another cluster served", other.has_formed)
        create_table(other, "foreign")
        insist("it was saved", lambda: other.command(other.members[0], "checkpoint").status == 0)
        power_off(other.members)
        path.mkdir(0o700)
        for checkpoint in max(map(disks.checkpoints, other.members), key=len):
            disks.copy(checkpoint, path / checkpoint.name)
    return path


def change_disk(machine: Machine, how: str) -> None:
    if how == "old" and disks.image(machine).exists():
        disks.replace(machine, disks.image(machine))
    else:
        disks.replace(machine, foreign_disk() if how == "foreign" else None)
