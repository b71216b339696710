"""Machines for the scripts beside this file. Each has a network, a host name, processes, a home and a disk of
its own.

A script runs itself again inside new namespaces, so nothing outside them is touched and no process outlives
it. It needs `unshare`, `nsenter`, `ip` and `etcd`, and either root or user namespaces.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "lab"))
import namespaces

FARLINE = os.path.abspath(shutil.which(os.environ.get("FARLINE", "target/release/farline")) or "farline")
CONTROL = "--control" in sys.argv
SMALL = "--memory 128MiB --history 8MiB --log 16MiB --agent-threads 1"
UNLOGGED = f"{SMALL} --redo off"


class RigError(Exception):
    pass


def sh(line):
    subprocess.run(line, shell=True, check=True)


def main(scene):
    """`scene` returns whether the bug showed, and what it saw."""
    if "LAB_FOLDER" not in os.environ:
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        with tempfile.TemporaryDirectory(prefix="farline-lab-") as folder:
            user = [] if os.geteuid() == 0 else ["--map-root-user"]
            command = [*namespaces.APART, *user]
            verdict = Path(folder, "verdict")
            subprocess.run(
                [*command, sys.executable, "-B", "-u", *sys.argv], env={**os.environ, "LAB_FOLDER": folder}
            )
            if not verdict.exists():
                print("the rig failed: it could not make its namespaces")
            sys.exit(int(verdict.read_text()) if verdict.exists() else 2)
    try:
        sh("ip link set lo up")
        Machine.switch = namespaces.Switch()
        shows, words = scene()
        status = int(shows)
    except Exception as error:
        traceback.print_exc(file=sys.stdout)
        status, words = 2, "the rig failed: " + " ".join(str(error).split())[:300]
    Path(os.environ["LAB_FOLDER"], "verdict").write_text(str(status))
    print(words, flush=True)
    os._exit(status)


def wait_until(condition, seconds):
    deadline = time.monotonic() + seconds
    while not (found := condition()) and time.monotonic() < deadline:
        time.sleep(0.3)
    return found


def require(condition, what):
    if not condition:
        raise RigError(what)


def at_once(work, items):
    items = list(items)
    with ThreadPoolExecutor(len(items)) as pool:
        return list(pool.map(work, items))


class Machine:
    began = time.monotonic()

    def __init__(self, number, home=None):
        self.number, self.address, self.boots = number, f"10.91.0.{number}", 0
        self.node = f"{self.address}:7400"
        self.folder = Path(os.environ["LAB_FOLDER"], f"m{number}")
        self.home, self.data = home or self.folder / "home", self.folder / "scratch/farline"
        self.command = None
        self.boot()

    def boot(self):
        self.home.mkdir(parents=True, exist_ok=True)
        self.data.parent.mkdir(parents=True, exist_ok=True)
        self.boots += 1
        self.host = namespaces.HeldHost(f"m{self.number}", is_apart=True)
        self.link = f"m{self.number}b{self.boots}"
        self.switch.plug(self.link, self.host, self.address, "uplink", f"02:00:00:00:00:{self.number:02x}")
        self.must("mount -t tmpfs none /dev/shm", quiet=True)

    def power_off(self):
        """It falls silent first, so that nobody is told."""
        self.cut_off()
        self.host.end()

    def cut_off(self):
        sh(f"ip link set {self.link} down")

    def spawn(self, line):
        environment = {"HOME": str(self.home), "PATH": os.environ["PATH"], "FARLINE": FARLINE}
        script = f'farline() {{ "$FARLINE" "$@"; }}; cd; {line}'
        return subprocess.Popen(
            [*self.host.launcher, "sh", "-c", script],
            env=environment,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )

    def run(self, line, quiet=False, seconds=150):
        """Returns the exit status, which is None if the command still runs, and the output."""
        process, started = self.spawn(line), time.monotonic()
        try:
            output = process.communicate(timeout=seconds)[0]
        except subprocess.TimeoutExpired:
            output = ""
        if not quiet:
            now = time.monotonic()
            heading = f"[{now - self.began:5.1f}] m{self.number}$ {line}"
            heading += f"   # exit {process.returncode}, {now - started:.1f} s"
            print(
                "\n".join([heading, *("    " + it[:400] for it in output.splitlines())]).replace(
                    os.environ["LAB_FOLDER"], ""
                )
            )
        return process.returncode, output

    def must(self, line, **options):
        status, output = self.run(line, **options)
        require(status == 0, f"`{line}` ended with {status}: {output}")
        return output

    @property
    def secret(self):
        return self.home / ".config/farline/lab.secret"

    def found(self, nodes, options=""):
        self.command = f"farline start --nodes {nodes} --data {self.data} {UNLOGGED} {options}"
        self.must(self.command, quiet=True)
        self.cluster = f"farline://{self.address}:7401/lab"

    def join(self, first, nodes, options=""):
        self.command = (
            f"farline start --join {first.cluster} --nodes {nodes} --data {self.data} {UNLOGGED} {options}"
        )
        self.must(f"{self.command} < {first.secret}", quiet=True)
        self.cluster = first.cluster

    def farline(self, words, **options):
        return self.run(f"FARLINE_CLUSTER={self.cluster} farline {words}", **options)

    def status(self):
        output = self.farline("status --json 2>/dev/null", quiet=True)[1]
        return json.loads(output) if output.startswith("{") else None

    def is_whole(self, nodes):
        status = self.status()
        return bool(
            status
            and not status["short_shards"]
            and not status["rebuilding"]
            and [it["state"] for it in status["nodes"]] == ["active"] * nodes
        )


def cluster(numbers, label=42, records=1000, home=None):
    """Starts one as the manual says, with a table `graph` whose record 7 has this label."""
    machines = [Machine(number, home) for number in numbers]
    machines[0].found(len(machines))
    for machine in machines[1:]:
        machine.join(machines[0], len(machines))
    require(wait_until(lambda: machines[0].is_whole(len(machines)), 30), "the cluster did not come to serve")
    for words in [f"table create graph --records {records} label:u64", f"update graph 7.label={label}"]:
        require(machines[0].farline(words, quiet=True)[0] == 0, f"`{words}` failed")
    return machines
