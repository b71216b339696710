"""The machines of one scene, as a user with no root and no Rust finds them. Each has a home of its own."""

import json
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

PATIENCE_SECONDS = 150


def wait_until(what: str, condition: Callable[[], object]) -> None:
    started = time.monotonic()
    while not condition():
        assert time.monotonic() - started < PATIENCE_SECONDS, f"it never happened that {what}"
        time.sleep(0.2)
    print(f"{what}: after {time.monotonic() - started:.1f} s")


def printed(text: str, start: str) -> str:
    """The command that a message tells the user to run."""
    return next(line.strip() for line in text.splitlines() if line.startswith(f"  {start}"))


class Machine:
    def __init__(self, number: int) -> None:
        self.number = number
        self.launcher: list[str] = json.loads(os.environ["FARLINE_LAB_MACHINES"])[number]
        self.home = Path(f"home-{number}").resolve()
        self.home.mkdir(exist_ok=True)

    def spawn(self, line: str) -> subprocess.Popen[str]:
        """The file `profile` stands for what the user has put in the shell's."""
        work = self.home.parent
        environment = {"HOME": str(self.home), "PATH": f"{work.parent}/venv/bin:/usr/bin:/bin"}
        script = f"[ ! -e {work}/profile ] || . {work}/profile; {line}"
        command = [*self.launcher, "unshare", "--map-user=1000", "--map-group=1000", "sh", "-c", script]
        return subprocess.Popen(
            command, env=environment, cwd=self.home, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )

    def run(self, line: str, status: int = 0) -> str:
        started, process = time.monotonic(), self.spawn(line)
        output = process.communicate()[0]
        print(f"machine-{self.number}$ {line}    # {time.monotonic() - started:.1f} s\n{output}", end="")
        assert process.returncode == status, f"its exit status is {process.returncode}"
        return output

    def status(self) -> Any:
        return json.loads(self.spawn("farline status --json").communicate()[0])

    def is_whole(self, nodes: int) -> bool:
        status = self.status()
        return bool(
            status["short_shards"] == 0 and not status["rebuilding"] and len(status["nodes"]) == nodes
        )

    def processes(self) -> list[Path]:
        network, found = os.readlink(f"/proc/{self.launcher[-1]}/ns/net"), []
        for process in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):
                found += [process] * (os.readlink(process / "ns/net") == network)
        return found

    def destroy(self) -> None:
        """It falls silent, and its disk is gone."""
        subprocess.run([*self.launcher, "ip", "link", "set", "uplink", "down"], check=True)
        for process in self.processes():
            with suppress(ProcessLookupError):
                os.kill(int(process.name), signal.SIGKILL)
        shutil.rmtree(self.home, ignore_errors=True)
        print(f"machine-{self.number} is destroyed")
