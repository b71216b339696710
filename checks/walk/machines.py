"""The machines of checks/known/start_lab.py, with types, and with what a walk does to one of them."""

import contextlib
import os
import sys
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import NamedTuple

sys.path.append(str(Path(__file__).resolve().parents[1] / "known"))
import start_lab  # type: ignore[import-not-found]

OPTIONS: str = start_lab.SMALL
in_namespaces: Callable[[Callable[[], tuple[int, str]]], None] = start_lab.main
shell: Callable[[str], None] = start_lab.sh
wait_until: Callable[[Callable[[], bool], float], bool] = start_lab.wait_until


def folder() -> Path:
    return Path(os.environ["LAB_FOLDER"])


def elapsed_seconds() -> float:
    return time.monotonic() - float(start_lab.Machine.began)


def say(words: str) -> None:
    sys.stdout.write(f"[{elapsed_seconds():6.1f}] {words.replace(str(folder()), '')}\n")


class Answer(NamedTuple):
    status: int
    output: str

    @property
    def is_refusal(self) -> bool:
        """Entering a machine that has just lost its power has status 1 too, but not these words."""
        return self.status == 1 and "farline: " in self.output

    @property
    def json(self) -> str:
        return next((line for line in self.output.splitlines() if line.startswith(("{", "["))), "{}")


class Machine:
    def __init__(self, number: int) -> None:
        self.name = f"m{number}"
        self.disk = folder() / self.name / "scratch"
        self.disk.mkdir(parents=True)
        shell(f"mount -t tmpfs -o size=1g,mode=755 none {self.disk}")
        self._host = start_lab.Machine(number)
        self.address: str = self._host.address
        self.node: str = self._host.node
        self.data: Path = self._host.data
        self.secret: Path = self._host.secret
        self.is_on = True

    def __repr__(self) -> str:
        return self.name

    def run(self, line: str, seconds: float = 150) -> Answer:
        """A command that takes longer is killed, so that none acts after the walk has gone on."""
        if not self.is_on:
            return Answer(-1, "the machine is off")
        # The shell must stay, since nsenter would suspend itself along with a paused child.
        process = self._host.spawn(f"timeout --foreground --signal KILL {seconds} {line}; exit $?")
        output = process.communicate()[0].strip()
        return Answer(process.returncode, output)

    def must(self, line: str) -> None:
        self._host.must(line, quiet=True)

    def runs(self, word: str) -> bool:
        return self.is_on and bool(self._host.host.processes(word))

    def signal(self, word: str, number: int) -> None:
        for pid in self._host.host.processes(word):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def cut_off(self) -> None:
        self._host.cut_off()

    def power_off(self) -> None:
        self.is_on = False
        self._host.power_off()

    def boot(self) -> None:
        self._host.boot()
        self.is_on = True


def power_off(machines: Iterable[Machine]) -> None:
    running = [machine for machine in machines if machine.is_on]
    say(f"the power of {running} is cut")
    for machine in running:
        machine.cut_off()
    for machine in running:
        machine.power_off()


def boot(machines: Iterable[Machine]) -> None:
    for machine in machines:
        if not machine.is_on:
            machine.boot()
