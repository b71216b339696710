"""Runs steps side by side, each once those that it waits for are over, and reports on them."""

import os
import re
import signal
import subprocess
import threading
import time
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from pathlib import Path

# The lines in which the runners sum up, and those in which they name a test that has failed.
SUMMARY = re.compile(
    r"^ *Summary \[.*|^\d+ (?:passed|failed).*|^\d+ of \d+ (?:tests|walks) .*|^\d+ promises held.*", re.M
)
FAILURE = re.compile(r"^ *(?:FAIL|SIG[A-Z]+|ABORT|TIMEOUT) \[.*|^(?:FAILED|ERROR) .*|^stolen time .*", re.M)
TAIL_LINES, SLOWEST_SHOWN = 25, 5


@dataclass(eq=False)
class Step:
    """It runs only if all that it `needs` have passed, and not before those of `after` are over."""

    name: str
    command: str
    needs: Sequence["Step"] = ()
    after: Sequence["Step"] = ()
    result: str = "not run"
    began: float = 0
    seconds: float = 0
    output: str = ""
    is_over: threading.Event = field(default_factory=threading.Event)


def with_needs(steps: Iterable[Step]) -> set[Step]:
    return {needed for step in steps for needed in {step} | with_needs(step.needs)}


class Run:
    def __init__(self, steps: list[Step], logs: Path) -> None:
        self.steps, self.logs, self.began = steps, logs, time.monotonic()
        self.running: set[subprocess.Popen[bytes]] = set()
        self.is_interrupted = False
        self.lock = threading.RLock()

    def carry_out(self) -> None:
        for number in signal.SIGINT, signal.SIGTERM, signal.SIGHUP:
            signal.signal(number, self.interrupt)
        threads = [threading.Thread(target=self.take_turn, args=[step]) for step in self.steps]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()

    def interrupt(self, *_: object) -> None:
        with self.lock:
            self.is_interrupted = True
            for process in self.running:
                if process.poll() is None:
                    os.killpg(process.pid, signal.SIGTERM)

    def take_turn(self, step: Step) -> None:
        try:
            for earlier in {*step.needs, *step.after} & {*self.steps}:
                earlier.is_over.wait()
            if all(needed.result == "passed" for needed in step.needs):
                self.run(step)
        finally:
            step.is_over.set()

    def run(self, step: Step) -> None:
        log = self.logs / f"{step.name}.log"
        with self.lock, log.open("w") as output:
            if self.is_interrupted:
                return
            step.began = time.monotonic() - self.began
            print(f"-- {step.name} begins after {step.began:.0f} s; its output goes to {log}", flush=True)
            command = ["bash", "-euo", "pipefail", "-c", step.command]
            process = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=output, stderr=output, start_new_session=True
            )
            self.running.add(process)
        step.result = "FAILED" if process.wait() else "passed"
        step.seconds = time.monotonic() - self.began - step.began
        step.output = log.read_text(errors="replace")
        with self.lock:
            self.running.remove(process)
            print(f"\n== {step.name} {step.result} in {step.seconds:.0f} s: {step.command}", flush=True)
            print(step.output, flush=True)

    def report(self, times: Path) -> bool:
        """Returns whether all have passed."""
        rows = [line.split("\t") for line in times.read_text().splitlines()]
        print(f"\n== The slowest tests; {times} has each test's wall, CPU and stolen seconds, and its cores")
        for seconds, *_, name in sorted(rows, key=lambda row: -float(row[0]))[:SLOWEST_SHOWN]:
            print(f"{float(seconds):6.0f} s  {name}")
        print("\n== Steps")
        for step in self.steps:
            print(f"{step.name:20} {step.result:8} {step.seconds:5.0f} s, from {step.began:.0f} s")
        print("\n== Summaries")
        for step in self.steps:
            for line in SUMMARY.findall(step.output):
                print(line)
        for step in self.steps:
            if step.result == "FAILED":
                print(f"\n== Failures of {step.name}")
                named = list(dict.fromkeys(FAILURE.findall(step.output)))
                has_names = any(not line.startswith("stolen") for line in named)
                print(*(named if has_names else step.output.splitlines()[-TAIL_LINES:]), sep="\n")
        bad = [step.name for step in self.steps if step.result != "passed"]
        verdict = f"FAILED ({', '.join(bad)})" if bad else "Passed"
        print(f"\n{verdict} in {time.monotonic() - self.began:.0f} s on {len(os.sched_getaffinity(0))} cores")
        return not bad
