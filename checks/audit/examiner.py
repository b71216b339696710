"""Runs the examiner's clients in a lab, stops and kills them at random, and has their record judged."""

import json
import random
import re
import subprocess
import threading
from collections import Counter
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM

from judge import SECOND
from lab import Lab, now, sh, sleep

# The rows of promises.md that each kind of violation counts against.
ROWS = {
    "illegal": "B1 B3 B4 B6 B8 D23 D24 D25 D26 D27 D33 D38 D112 D113 D114 D115 D116 D117 D118",
    "late": "B5",
    "ticket": "D113",
    "mixed": "B1 D23",
    "miscounted": "D25 D113",
    "ungrown": "D119",
    "unfenced": "D120",
    "not_once": "D121",
    "wrong": "D113 D119 D122",
}
PAUSES_S = [0.05, 0.3, 0.3, 0.7, 0.85, 1.2, 1.6, 3.0, 3.0]
WORKERS = 6


class Examiner:
    """Its clients run between `start` and `end`. Those on c1 go through a relay that they borrow."""

    def __init__(self, lab: Lab, pages_per_s: int, members: int) -> None:
        self.lab, self.program = lab, lab.audit.with_name("farline-examiner")
        hosts = ["c0", "c0", "c1", lab.order[0], lab.order[-1], "c1"]
        self.roles = [(host, "work", f"{index} {WORKERS} {lab.seed}") for index, host in enumerate(hosts)]
        self.roles += [(host, "member", "") for host in hosts[1 : 1 + members]] + [("op", "keep", "")]
        self.names: dict[int, str] = {}
        self.faults: Counter[str] = Counter()
        self.draws, self.is_over = random.Random(lab.seed), threading.Event()
        if error := lab.call(f"{self.program} prepare {pages_per_s}"):
            raise RuntimeError(error)

    def start(self) -> None:
        for index in range(len(self.roles)):
            self.spawn(index)
        self.is_over.clear()
        self.harasser = threading.Thread(target=self.harass, daemon=True)
        self.harasser.start()

    def spawn(self, index: int) -> None:
        lab, (host, task, arguments) = self.lab, self.roles[index]
        name = self.names[index] = f"{host}-{task}{len(lab.all)}"
        route = "env FARLINE_ROUTE=shared " * (host == "c1")
        process = lab.spawn(host, name, f"{route}{self.program} {task} {name} {arguments}")
        # The scenario's thread may be going through the old dictionary.
        lab.clients = lab.clients | {name: process}

    def signal(self, index: int, signal: int) -> None:
        self.lab.signal_clients(f"{self.names[index]}$", signal)

    def harass(self) -> None:
        """The keeper is spared, since its reads show whether the others' updates come late."""
        wakings: dict[int, int] = {}
        while not self.is_over.is_set() or wakings:
            sleep(0.01)
            for index in [index for index, time in wakings.items() if time < now()]:
                self.signal(index, SIGCONT)
                name = self.names[index]
                self.lab.excuses.append([self.lab.stops[name][-1], now(), "read update", f"{name}$"])
                del wakings[index]
            index = self.draws.randrange(len(self.roles) - 1)
            if self.is_over.is_set() or index in wakings:
                continue
            if self.lab.clients[self.names[index]].poll() == -SIGKILL:
                self.spawn(index)
            elif self.lab.clients[self.names[index]].poll() is None and self.draws.random() < 0.015:
                kills = self.draws.random() < 0.3
                self.signal(index, SIGKILL if kills else SIGSTOP)
                self.faults["clients killed" if kills else "clients paused"] += 1
                wakings[index] = now() + int(self.draws.choice(PAUSES_S) * SECOND)

    def end(self, patience_s: float = 12) -> None:
        self.is_over.set()
        self.harasser.join()
        for index, (_, task, _) in enumerate(self.roles):
            self.signal(index, SIGKILL if task == "member" else SIGTERM)
        for index, name in self.names.items():
            try:
                self.lab.clients[name].wait(patience_s)
            except subprocess.TimeoutExpired:
                self.signal(index, SIGKILL)

    def read_all(self) -> None:
        error = self.lab.call(f"{self.program} finish op-last")
        self.lab.expect("B3", not error, f"the last read of the pages: {error or 'done'}")
        if not error:
            self.lab.judges.append(self.judge)

    def judge(self) -> list[tuple[str, str, int, int]]:
        """Returns the long waits, for the audit to judge with its own."""
        lab = self.lab
        report = json.loads(sh(f"{self.program} judge {lab.dir}"))
        for kind, rows in ROWS.items():
            found = report["violations"].get(kind)
            lab.expect(rows, not found, f"the examiner finds {found or 'nothing'} {kind}")
        caught = [name for name, is_caught in report["planted"] if is_caught]
        missed = [name for name, is_caught in report["planted"] if is_caught is False]
        counts = report["counts"] | self.faults | {"other faults": len(lab.faults), "caught": len(caught)}
        is_sharp = len(caught) >= 12 and not missed and counts.get("committed", 0) > 1000
        lab.expect("audit", is_sharp, f"= examined {json.dumps(counts)} {missed or ''}")
        return [wait for wait in report["waits"] if not re.match("op-last", wait[0])]
