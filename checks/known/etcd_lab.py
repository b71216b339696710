"""Clusters of real farline processes on loopback, started by hand over an etcd of their own.

It uses only the command ($FARLINE), the Python package, `etcd`, `etcdctl`, `nft`, mounts and signals.
KEEP=1 keeps the folder, and PORTS=FIRST-LAST limits the ports.
"""

import contextlib
import glob
import json
import os
import random
import select
import shutil
import signal
import socket
import subprocess
import tempfile
import time
from pathlib import Path

from lab import FARLINE, PYTHON, CannotRun, say

SMALL = ["--memory", "256MiB", "--history", "16MiB", "--log", "64MiB", "--agent-threads", "1"]
FIRST, LAST = map(int, os.environ.get("PORTS", "10000-32000").split("-"))


def is_free(port):
    with socket.socket() as probe:
        probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        try:
            probe.bind(("127.0.0.1", port))
            return True
        except OSError:
            return False


def free_ports(count=40):
    """The first of a run of free ports."""
    starts = list(range(FIRST, LAST - count + 2, count))
    for start in random.sample(starts, len(starts)):
        if all(map(is_free, range(start, start + count))):
            return start
    raise CannotRun("no ports are free")


def wait_for(what, test, seconds=30):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        if found := test():
            return found
        time.sleep(0.02)
    raise CannotRun(f"gave up waiting until {what}")


def is_mounted(path):
    with open("/proc/self/mounts") as mounts:
        return f" {os.path.realpath(path)} " in mounts.read()


def comes(test, seconds):
    try:
        return wait_for("", test, seconds)
    except CannotRun:
        return None


class Base:
    def __init__(self, count, *options):
        self.base, self.nodes, self.children, self.program = free_ports(), {}, [], FARLINE
        self.folder, self.count, self.options = tempfile.mkdtemp(prefix="farline-lab-"), count, list(options)
        inherited = {
            name: value for name, value in os.environ.items() if not name.startswith(("FARLINE_", "XDG_"))
        }
        self.environment = {**inherited, "HOME": self.folder, "FARLINE_ROUTE": "direct", "NO_COLOR": "1"}

    def __enter__(self):
        try:
            self.begin()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for child in self.children:
            self.end(child)
        for disk in filter(is_mounted, glob.glob(f"{self.folder}/data-*")):
            subprocess.run(["umount", "--lazy", disk])
        if os.environ.get("KEEP"):
            say(f"the logs are in {self.folder}")
        else:
            time.sleep(0.3)
            shutil.rmtree(self.folder, ignore_errors=True)

    def end(self, child):
        if child.poll() is None:
            os.killpg(child.pid, signal.SIGKILL)
        child.wait()

    def launch(self, command, log=None, group=None):
        with open(f"{self.folder}/{log}", "a") if log else contextlib.nullcontext(subprocess.PIPE) as output:
            child = subprocess.Popen(
                list(map(str, command)),
                env=self.environment,
                cwd=self.folder,
                text=True,
                group=group,
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=subprocess.STDOUT,
                start_new_session=True,
            )
        self.children = [it for it in self.children if it.poll() is None] + [child]
        return child

    def spawn(self, *arguments, log=None):
        return self.launch([self.program, *arguments], log)

    def finish(self, child, seconds=60):
        """Returns the exit status and the output. The status is None if it had not ended in time."""
        try:
            output = child.communicate(timeout=seconds)[0]
            return child.returncode, output.strip()
        except subprocess.TimeoutExpired:
            child.kill()
            return None, child.communicate()[0].strip() or f"no answer in {seconds} s"

    def run(self, *arguments, seconds=60):
        return self.finish(self.spawn(*arguments), seconds)

    def show(self, *arguments, seconds=60):
        status, output = self.run(*arguments, seconds=seconds)
        say(f"farline {' '.join(map(str, arguments))}: status {status}: {output}")
        return status, output

    def must(self, *arguments, seconds=60):
        status, output = self.run(*arguments, seconds=seconds)
        if status != 0:
            raise CannotRun(f"farline {' '.join(map(str, arguments))[:80]}: {output[-400:]}")
        return output

    def json(self, *arguments, seconds=60):
        lines = self.run(*arguments, "--json", seconds=seconds)[1].splitlines()
        return next((json.loads(line) for line in lines if line.startswith(("{", "["))), {})

    def get(self, table, *ids, seconds=40):
        """Returns the records' first fields as a list, or else the error as text."""
        status, output = self.run("get", table, *ids, "--json", seconds=seconds)
        return [next(iter(it["fields"].values())) for it in json.loads(output)] if status == 0 else output

    def port(self, number):
        return self.base + 3 + 3 * number

    def address(self, number):
        return f"127.0.0.1:{self.port(number)}"

    def data(self, number):
        return f"{self.folder}/data-{number}"

    def on_disk(self, number):
        return sorted(
            it.removeprefix("checkpoint-")
            for it in os.listdir(self.data(number))
            if it.startswith("checkpoint-")
        )

    def node_options(self, number, options):
        given = [
            *SMALL,
            *("--redo", "off"),
            "--nodes",
            self.count,
            "--machine",
            f"m{number}",
            "--data",
            self.data(number),
            *self.options,
            *options,
        ]
        return [
            word
            for pair in dict(zip(given[::2], given[1::2], strict=False)).items()
            if pair[1] is not None
            for word in pair
        ]

    def log(self, number):
        with open(f"{self.folder}/node-{number}.log") as log:
            return log.read()

    def kill(self, *numbers):
        for number in numbers:
            os.killpg(self.nodes[number].pid, signal.SIGKILL)
        for number in numbers:
            self.nodes.pop(number).wait()

    def signal(self, which, *numbers):
        for number in numbers:
            os.killpg(self.nodes[number].pid, which)

    def await_calm(self, count, seconds=60):
        wait_for(
            f"{count} nodes are whole",
            lambda: f"{count} nodes, every shard has three" in self.run("status")[1],
            seconds,
        )

    def await_end(self, *numbers):
        for number in numbers:
            wait_for(f"node {number} has ended", lambda it=number: self.nodes[it].poll() is not None, 70)
            del self.nodes[number]

    def noise(self, records, record_bytes):
        """A file for a table whose one field is `bytesN`."""
        path = f"{self.folder}/noise.npy"
        header = (
            f"{{'descr': '|S{record_bytes}', 'fortran_order': False, 'shape': ({records},), }}".ljust(117)
            + "\n"
        )
        with open(path, "wb") as file:
            file.write(b"\x93NUMPY\x01\x00\x76\x00" + header.encode() + os.urandom(records * record_bytes))
        return path


class ByHand(Base):
    """`farline node` on each machine, over one etcd."""

    def begin(self):
        self.environment["FARLINE_CLUSTER"] = f"etcd://127.0.0.1:{self.base}/lab"
        self.start_etcd()
        self.must("secret")
        for number in range(self.count):
            self.start(number)
        self.await_calm(self.count)

    def start_etcd(self):
        client, peer = (f"http://127.0.0.1:{self.base + it}" for it in (0, 1))
        self.etcd = self.launch(
            [
                "etcd",
                "--name",
                "a",
                "--data-dir",
                f"{self.folder}/etcd",
                "--listen-client-urls",
                client,
                "--advertise-client-urls",
                client,
                "--listen-peer-urls",
                peer,
                "--initial-advertise-peer-urls",
                peer,
                "--initial-cluster",
                f"a={peer}",
            ],
            "etcd.log",
        )
        time.sleep(1.5)

    def start(self, number, *options):
        self.nodes[number] = self.spawn(
            "node",
            "--listen",
            self.address(number),
            *self.node_options(number, options),
            log=f"node-{number}.log",
        )

    def restart_etcd(self, snapshot=None):
        """Starts etcd again, from `snapshot` if there is one, and otherwise with its own data."""
        self.end(self.etcd)
        if snapshot:
            peer = f"http://127.0.0.1:{self.base + 1}"
            shutil.rmtree(f"{self.folder}/etcd")
            self.etcdctl(
                "snapshot",
                "restore",
                snapshot,
                "--data-dir",
                f"{self.folder}/etcd",
                "--name",
                "a",
                "--initial-advertise-peer-urls",
                peer,
                "--initial-cluster",
                f"a={peer}",
            )
        self.start_etcd()

    def etcdctl(self, *arguments):
        subprocess.run(
            ["etcdctl", f"--endpoints=127.0.0.1:{self.base}", *arguments],
            env={**self.environment, "ETCDCTL_API": "3"},
            cwd=self.folder,
            check=True,
            capture_output=True,
            timeout=30,
        )

    def members(self):
        """The active members that answer, with the sequencer first."""
        nodes = self.json("status", seconds=8).get("nodes", [])
        return [int(it["machine"][1:]) for it in nodes if it["state"] == "active" and it["answering"]]

    def await_active(self, *numbers):
        def is_so():
            nodes = self.json("status", seconds=8).get("nodes", [])
            return {it["machine"] for it in nodes if it["state"] == "active"} == {f"m{it}" for it in numbers}

        wait_for(f"the active members are {numbers}", is_so, 40)

    def salvage(self, *dead):
        """Gives the dead up. Returns the report, or None if the salvage is still refused after 30 s."""
        time.sleep(6)
        self.show("salvage")

        def report():
            status, output = self.show(
                "salvage", "--give-up", *map(self.address, dead), "--confirm-ended", "--json"
            )
            if status not in (0, 1, 4):
                raise RuntimeError(f"the salvage could not be run: {output}")
            return json.loads(output[output.index("{") :]) if status == 0 else time.sleep(2)

        return comes(report, 30)

    def lost(self, table):
        return set(map(int, self.must("table", "lost", table).split()))

    def perhaps_old(self, table):
        """The first field of each record that a salvage has written to a file."""
        rows = [
            line.split(",")
            for path in glob.glob(f"{self.folder}/farline-salvage-*/{table}.perhaps-old.csv")
            for line in Path(path).read_text().splitlines()[1:]
        ]
        return {int(row[0]): int(row[1]) for row in rows}

    def fill(self, table, records, field):
        """Makes a table with one field, which is 1 in every record."""
        self.must("table", "create", table, "--records", records, field)
        self.must("update", table, *(f"{id}.{field.partition(':')[0]}=1" for id in range(records)))


class Cuttable(ByHand):
    """A cluster whose links can be cut. It needs a network namespace of its own.

    A connection is known by the group id of the process that has opened it. The nodes are the parties 0 to 9,
    and clients are the parties from 10 on. Commands run as the party `self.party`.
    """

    party = 10

    def begin(self):
        if not os.environ.get("IS_UNSHARED"):
            raise CannotRun("links are cut only in a network namespace of the script's own")
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        marks = "".join(f"ct state new meta skgid {7000 + it} ct mark set {it + 1};" for it in range(20))
        self.nft(
            f"flush ruleset; table inet lab {{ chain marks {{ type filter hook output priority 0; {marks} }};"
            "chain cuts { type filter hook input priority 0; }; }"
        )
        super().begin()

    def nft(self, text):
        subprocess.run(["nft", "-f", "-"], input=text + "\n", text=True, check=True)

    def spawn(self, *arguments, log=None):
        party = int(log[5:-4]) if arguments[0] == "node" else self.party
        return self.launch([self.program, *arguments], log, 7000 + party)

    def cut(self, *pairs):
        """Drops all packets between the two lists of each pair, and mends every other link. A list may have
        "etcd".
        """
        rules = ["flush chain inet lab cuts"]
        for ones, others in [*pairs, *(pair[::-1] for pair in pairs)]:
            ports = [self.base if it == "etcd" else self.port(it) for it in others if it == "etcd" or it < 10]
            rules += [
                f"add rule inet lab cuts ct mark {one + 1} tcp {end} {port} drop"
                for one in ones
                if one != "etcd"
                for port in ports
                for end in ("sport", "dport")
            ]
        self.nft("\n".join(rules))


class Worker:
    """A Python client in a process of its own. It knows the table `t`, and that table's field `x`."""

    PROGRAM = """if True:
        import json, signal, sys, farline, numpy
        from farline import Update
        client = farline.Client(timeout_seconds=float(sys.argv[1]))
        signal.signal(signal.SIGINT, signal.default_int_handler)
        t = client.open_table("t")
        x = t.field("x")
        for line in sys.stdin:
            try:
                answer = eval(line)
            except (Exception, KeyboardInterrupt) as error:
                answer = f"{type(error).__name__}: {error}"
            print(json.dumps(answer, default=repr), flush=True)
    """

    def __init__(self, lab, party, timeout=30):
        self.process = subprocess.Popen(
            [PYTHON, "-c", self.PROGRAM, str(timeout)],
            env=lab.environment,
            cwd=lab.folder,
            text=True,
            group=7000 + party,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            start_new_session=True,
        )
        lab.children.append(self.process)
        self.ask("0")

    def send(self, expression):
        print(expression, file=self.process.stdin, flush=True)

    def has_answer(self, seconds):
        return bool(select.select([self.process.stdout], [], [], seconds)[0])

    def answer(self):
        if not self.has_answer(60) or not (line := self.process.stdout.readline()):
            raise CannotRun("a worker gave no answer")
        return json.loads(line)

    def ask(self, expression):
        self.send(expression)
        return self.answer()

    def read(self, id):
        return self.ask(f"int(client.read(t, {id})['x'])")

    def commit(self, update):
        if (answer := self.ask(f"bool(client.update({update}))")) is not True:
            raise CannotRun(f"{update} gave {answer}")


class Started(Base):
    """`farline start --foreground` on each machine. A machine is a process group, and later ones have higher
    addresses.
    """

    def begin(self):
        self.environment["FARLINE_CLUSTER"] = f"farline://127.0.0.1:{self.port(0) + 1}/lab"
        self.start(0)
        wait_for("the first machine has started", lambda: self.news(0))
        for number in range(1, self.count):
            self.start(number)
        wait_for("all have started", lambda: all(map(self.news, range(self.count))), 60)
        self.await_calm(self.count)

    def start(self, number, *options):
        open(f"{self.folder}/node-{number}.log", "w").close()
        join = ["--join", self.environment["FARLINE_CLUSTER"]] if number else []
        self.nodes[number] = self.spawn(
            "start",
            "--foreground",
            *join,
            "--address",
            "127.0.0.1",
            "--port",
            self.port(number),
            *self.node_options(number, options),
            log=f"node-{number}.log",
        )

    def news(self, number):
        """What `farline start` has said of the cluster, once it has."""
        return (
            self.log(number).partition("export FARLINE_CLUSTER=")[2].partition("\n")[2].partition("\n\n")[0]
        )
