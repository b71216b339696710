"""A cluster with etcd, each host in a network namespace of its own.

All of it lives inside namespaces that end with the script."""

import itertools
import json
import os
import shutil
import subprocess as sp
import sys
import tempfile
import time
import traceback
from contextlib import contextmanager
from pathlib import Path

from lab import FARLINE, PYTHON, say

sys.path.append(str(Path(__file__).resolve().parents[1] / "lab"))
import namespaces
from etcd_by_hand import member_command, opened_in

now, sleep = time.monotonic_ns, time.sleep


def sh(command, **options):
    return sp.run(["sh", "-ec", command], check=True, capture_output=True, text=True, **options).stdout


def busy():
    """Returns a function that says how busy this script's cores have been since."""

    def sample():
        rows = [
            list(map(int, line.split()[1:9]))
            for line in Path("/proc/stat").read_text().splitlines()
            if line.split()[0] in [f"cpu{it}" for it in os.sched_getaffinity(0)]
        ]
        return sum(map(sum, rows)), sum(row[3] + row[4] for row in rows)

    first = sample()
    return lambda: 1 - ((last := sample())[1] - first[1]) / max(1, last[0] - first[0])


class Lab:
    """Hosts n0... have a node each, and the first `etcds` a member of etcd. With none, etcd runs on op. Hosts
    c0 and c1 have only clients.
    """

    def __init__(self, folder, count, etcds=0, options="--history 16MiB --log 256MiB"):
        self.dir, self.options, self.members = Path(folder), options, [f"n{i}" for i in range(count)]
        self.ip = {host: f"10.7.0.{10 + i}" for i, host in enumerate(self.members)} | {
            "c0": "10.7.0.100",
            "c1": "10.7.0.101",
            "op": "10.7.0.200",
        }
        self.machine, self.memory, self.host_at = {}, {}, {f"{ip}:7400": host for host, ip in self.ip.items()}
        self.etcd_hosts = self.members[:etcds] or ["op"]
        self.env = {key: value for key, value in os.environ.items() if "proxy" not in key.lower()} | dict(
            HOME=str(self.dir),
            RUST_BACKTRACE="1",
            FARLINE_CLUSTER="etcd://" + ",".join(f"{self.ip[it]}:2379" for it in self.etcd_hosts) + "/lab",
        )
        self.all, self.node, self.etcd = [], {}, {}
        self.order, self.rules = list(self.members), itertools.count()

    def spawn(self, host, log, command, **options):
        shm = f"mkdir -p /run/shm-{host}; mount --bind /run/shm-{host} /dev/shm"
        with open(self.dir / f"{log}.log", "a") as out:
            process = sp.Popen(
                self.spaces[host].called(self.machine.get(host, host), f"{shm}; exec {command}"),
                env=self.env,
                cwd=self.dir,
                **{"stdout": out, "stderr": out, "stdin": sp.DEVNULL, **options},
            )
        process.log = log
        self.all.append(process)
        return process

    def call(self, command, limit=30, host="op"):
        process = self.spawn(
            host,
            "op",
            f"timeout -s KILL {limit} {FARLINE} {command}",
            stdout=sp.PIPE,
            stderr=sp.STDOUT,
            text=True,
        )
        text = process.communicate()[0].strip()
        return process.returncode, text

    def start_etcd(self, host):
        command = member_command(host, {it: self.ip[it] for it in self.etcd_hosts}, "/run")
        self.etcd[host] = self.spawn(host, f"etcd-{host}", f"env GOMAXPROCS=2 {command}")

    def start(self, *hosts):
        say(f"start {' '.join(hosts)}")
        for host in hosts:
            self.node[host] = self.spawn(
                host,
                host,
                f"{FARLINE} node --nodes {len(self.members)} --listen 0.0.0.0:7400 "
                f"--advertise {self.ip[host]}:7400 --data data-{host} "
                f"--memory {self.memory.get(host, 400)}MiB {self.options}",
            )

    def lay_network(self):
        switch = namespaces.Switch()
        for host, ip in self.ip.items():
            switch.plug(f"{host}v", self.spaces[host], ip)

    def boot(self):
        self.spaces = {host: namespaces.NamedHost(host) for host in self.ip}
        self.lay_network()
        [self.start_etcd(host) for host in self.etcd_hosts]
        self.call("secret"), self.start(*self.members)
        if not self.whole(40):
            raise RuntimeError("the cluster did not start")

    def witnesses(self):
        """The three members that watch the others, by the map in etcd."""
        try:
            found = self.etcdctl(self.etcd_hosts, "--command-timeout 1s get /farline/lab/map -w json")
        except sp.CalledProcessError:
            return []
        stored = opened_in(json.loads(found))["map"]
        return [
            self.host_at[stored["members"][it]["address"]]
            for it in stored["shards"][stored["witness_shard"]]["holders"]
        ]

    def etcdctl(self, hosts, words):
        endpoints = ",".join(f"{self.ip[it]}:2379" for it in hosts)
        there = " ".join(self.spaces["op"].launcher)
        return sh(f"{there} etcdctl --endpoints {endpoints} {words}", env=self.env)

    def let_lead_etcd(self, host):
        status = json.loads(self.etcdctl([host], "endpoint status -w json"))[0]["Status"]
        member = status["header"]["member_id"]
        self.etcdctl(self.etcd_hosts, f"move-leader {member:x}"), sleep(2)

    def ranks(self):
        """The sequencer by the last status, then the other witnesses, and then the rest."""
        self.order = list(dict.fromkeys(self.order[:1] + self.witnesses() + self.order))
        return self.order

    def status(self, limit=3):
        try:
            status = json.loads(self.call("status --json", limit)[1].split("\n")[0])
            self.order = list(
                dict.fromkeys([self.host_at[node["address"]] for node in status["nodes"]] + self.members)
            )
            return status
        except (ValueError, KeyError):
            return None

    def whole(self, limit, strict=True):
        """Waits until the members are just the processes that run, and no shard is short of a copy."""
        end = time.time() + limit
        while time.time() < end:
            if (
                (it := self.status())
                and it["short_shards"] == 0
                and len(it["nodes"]) == len(self.members)
                and not (strict and it["rebuilding"])
                and all(
                    node["answering"]
                    and node["pid"] == self.node[self.host_at[node["address"]]].pid
                    and not (strict and node["cause"])
                    for node in it["nodes"]
                )
            ):
                return True
            sleep(0.2)
        say(f"not whole after {limit} s")

    def end(self, process):
        process.kill(), process.wait()

    def kill(self, host):
        self.end(self.node[host]), say(f"kill {host}")

    @contextmanager
    def cut(self, these, those, way="<->", how="drop"):
        """Drops the packets that go that way, or answers each with a reset."""
        table, action = (
            f"f{next(self.rules)}",
            {"reset": "ip protocol tcp reject with tcp reset"}.get(how, how),
        )
        rules = [(host, these) for host in those if ">" in way] + [
            (host, those) for host in these if "<" in way
        ]

        def each(rule):
            namespaces.filter_packets((self.spaces[host], rule(sources)) for host, sources in rules)

        each(
            lambda sources: (
                f"add table ip {table}; add chain ip {table} in {{ type filter hook input priority 0; }}; "
                f"add rule ip {table} in ip saddr {{ {','.join(self.ip[it] for it in sources)} }} {action}"
            )
        )
        say(f"cut {table}: {' '.join(these)} {way} {' '.join(those)} ({how})")
        yield
        each(lambda _: f"delete table ip {table}"), say(f"heal {table}")

    def rest(self, hosts):
        return [it for it in self.ip if it not in hosts]

    def destroy(self):
        [it.kill() for it in self.all], [it.wait() for it in self.all]
        [shutil.rmtree(it) for it in self.dir.glob("data-*")]


class Racks(Lab):
    """Several nodes share each host. Node n(i) runs beside n(i mod racks), on a port of its own."""

    racks = 5

    def __init__(self, *args, **settings):
        super().__init__(*args, **settings)
        self.rack = {host: f"n{i % self.racks}" for i, host in enumerate(self.members)}
        self.address = {
            host: f"{self.ip[self.rack[host]]}:{7400 + i // self.racks}"
            for i, host in enumerate(self.members)
        }
        self.ip = {host: ip for host, ip in self.ip.items() if self.rack.get(host, host) == host}
        self.host_at, self.machine = (
            {address: host for host, address in self.address.items()},
            dict(self.rack),
        )

    def spawn(self, host, log, command, **options):
        rack = self.rack.get(host, host)
        rename = f"sh -c 'hostname $0; exec \"$@\"' {self.machine[host]} " if host != rack else ""
        return super().spawn(rack, log, rename + command, **options)

    def start(self, *hosts):
        say(f"start {' '.join(hosts)}")
        for host in hosts:
            self.node[host] = self.spawn(
                host,
                host,
                f"{FARLINE} node --nodes {len(self.members)} --listen {self.address[host]} --data "
                f"data-{host} --memory 400MiB {self.options}",
            )

    def cut(self, these, those, *how):
        these = sorted({self.rack.get(it, it) for it in these})
        return super().cut(
            these, sorted({self.rack.get(it, it) for it in those} - set(these)) or ["c0"], *how
        )


PROBER = """
import sys, time, farline
client = farline.Client(timeout_seconds=60)
table = client.open_table("t")
while True:
    if sys.argv[1] == "update":
        client.update(farline.Update().add(list(range(0, 1000, 7)), table.field("n"), 1))
    else:
        client.read(table, list(range(1000)))
    print(time.monotonic(), flush=True), time.sleep(0.02)
"""


def probers(lab, *hosts):
    """Starts a reader and a writer on each host. Returns a function that gives each one's longest wait since
    some moment.
    """
    assert lab.call("table create t --records 1000 n:u64:counter")[0] == 0
    (lab.dir / "prober.py").write_text(PROBER)
    running = {
        f"{kind} on {host}": lab.spawn(host, f"{host}-{kind}", f"{PYTHON} prober.py {kind}")
        for host in hosts
        for kind in ("read", "update")
    }

    def times(process):
        return [float(it) for it in (lab.dir / f"{process.log}.log").read_text().split("\n")[:-1]]

    end = time.time() + 20
    while not all(map(times, running.values())):
        assert time.time() < end, "the clients did not start"
        sleep(0.1)

    def waits(since):
        moments = {
            name: [since, *(it for it in times(process) if it > since), time.monotonic()]
            for name, process in running.items()
        }
        return {name: round(max(b - a for a, b in itertools.pairwise(it)), 1) for name, it in moments.items()}

    return waits


SHELL = """
import sys, time, farline
client = farline.Client(timeout_seconds=float(sys.argv[1]))
for line in sys.stdin:
    try:
        print(repr(repr(eval(line)))[1:-1], flush=True)
    except Exception as error:
        print(f"{type(error).__name__}: {error}".replace("\\n", " "), flush=True)
"""


def shell(lab, host, timeout=30):
    """Starts a client. Returns a function that has it evaluate an expression, and gives the result or the
    error as text.
    """
    (lab.dir / "shell.py").write_text(SHELL)
    process = lab.spawn(
        host, f"{host}-shell", f"{PYTHON} shell.py {timeout}", stdin=sp.PIPE, stdout=sp.PIPE, text=True
    )

    def ask(expression):
        print(expression, file=process.stdin, flush=True)
        return process.stdout.readline().strip()

    assert ask("1") == "1", "the client did not start"
    ask.process = process
    return ask


def run(scenario, count, kind=Lab, **settings):
    """Runs a scenario, which returns whether the bug showed and what it saw, on a new cluster, and exits."""
    namespaces.enter()
    sh("mount -t tmpfs none /run; mount -t tmpfs none /dev/shm; ip link set lo up")
    with tempfile.TemporaryDirectory() as folder:
        lab = kind(folder, count, **settings)
        try:
            lab.boot()
            shown, text = scenario(lab, "--control" in sys.argv)
            code = int(shown)
        except Exception as error:
            traceback.print_exc()
            [
                print(log.name, log.read_text()[-600:])
                for log in lab.dir.glob("*-*.log")
                if "Traceback" in log.read_text()
            ]
            code, text = 2, f"The rig failed: {error!r}"
        lab.destroy()
    print(text), sys.exit(code)
