"""A cluster of `farline start` as its operator knows it: which machines belong, and how to command them."""

import json
import re
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

from machines import OPTIONS, Answer, Machine, say

BACKGROUND = ThreadPoolExecutor(64)


class Stalled(Exception):
    """The walk has run out of patience. That breaks no promise, if what was saved can still be had."""


# A cluster of this size is founded to wait for all. A larger one goes round its slow machines.
WAITING_SIZE = 8


class Cluster:
    def __init__(self, members: list[Machine], keeps_log: bool = False) -> None:
        self.members, self.keeps_log = members, keeps_log
        self.name = ""
        self._size = len(members)
        self._waits_for_all = len(members) == WAITING_SIZE
        self._commands: dict[Machine, str] = {}
        self._last_said: list[str] = []
        self._starts: dict[Machine, Future[Answer]] = {}

    def found(self) -> None:
        first, *others = self.members
        self._size = len(self.members)
        self._commands = {first: self._start_command(first)}
        answer = self._run_start(first)
        if not (printed := re.search(r"farline://\S+", answer.output)) or answer.status:
            raise Stalled(f"the first machine did not start: {answer.output}")
        self.name = printed[0]
        for machine in others:
            self.join(machine)

    def join(self, machine: Machine) -> None:
        peers = [it for it in self.members if it != machine and it.secret.exists()]
        name = f"farline://{','.join(f'{it.address}:7401' for it in peers)}/{self.name.rpartition('/')[2]}"
        self._commands[machine] = f"{self._start_command(machine)} --join {name} < {peers[0].secret}"
        self._starts[machine] = BACKGROUND.submit(self._run_start, machine)

    def start(self) -> None:
        """Starts each member that has power but no supervisor. It does not wait for the commands."""
        for machine in self.members:
            last = self._starts.get(machine)
            if not machine.is_on or (last and not last.done()) or machine.runs("supervisor"):
                continue
            if (machine.data / "start").exists() and not (last and last.result().is_refusal):
                self._starts[machine] = BACKGROUND.submit(self._run_start, machine)
            else:
                self.join(machine)

    def ask(self, machine: Machine, words: str, seconds: float = 150) -> Answer:
        return machine.run(f'env FARLINE_CLUSTER={self.name} "$FARLINE" {words}', seconds)

    def command(self, machine: Machine, words: str, seconds: float = 150) -> Answer:
        """The same as `ask`, but it goes in the walk's output, unless it has just failed in the same way."""
        answer = self.ask(machine, words, seconds)
        lines = [f"{machine}$ {words}  # {answer.status}", *answer.output.splitlines()]
        if answer.status == 0 or lines != self._last_said:
            say("\n           ".join(lines))
        self._last_said = lines
        return answer

    def running(self) -> list[Machine]:
        return [machine for machine in self.members if machine.is_on]

    def status(self) -> dict[str, Any]:
        return dict(json.loads(self.ask(self.running()[0], "status --json", 15).json))

    def is_well(self) -> bool:
        """Whether `status` finds fault with nothing, and has just the members."""
        status = self.status()
        nodes = [(it["address"], it["state"], it["answering"]) for it in status.get("nodes", [])]
        return (
            sorted(nodes) == sorted((machine.node, "active", True) for machine in self.members)
            and not any(status[key] for key in ("short_shards", "rebuilding", "store_trouble"))
            and not (status.get("etcd") or {}).get("trouble")
        )

    def has_formed(self) -> bool:
        self.start()
        return self.is_well()

    def _start_command(self, machine: Machine) -> str:
        rules = " --wait-for-all" if self._waits_for_all else ""
        log = " --redo on" if self.keeps_log else " --redo off"
        return f"start --nodes {self._size} --data {machine.data} {OPTIONS}{rules}{log}"

    def _run_start(self, machine: Machine) -> Answer:
        answer = machine.run(f'env GOMAXPROCS=1 "$FARLINE" {self._commands[machine]}')
        last_line = answer.output.rpartition("\n")[2].strip()
        say(f"{machine}$ start  # {answer.status}: {last_line}")
        return answer
