"""Five real nodes in a network namespace of their own, and a second namespace that is some way off.

The two are joined by a pair of TUN devices, between which a child of this script holds every packet for a
fixed time. No packet is lost. It needs root, `ip`, `unshare` and `nsenter`, and changes nothing outside its
namespaces.
"""

import contextlib
import fcntl
import heapq
import itertools
import os
import select
import shutil
import signal
import struct
import subprocess
import tempfile
import time

import lab
from lab import FARLINE, CannotRun

FIRST_PORT = 21400


def sh(command):
    subprocess.run(command, shell=True, check=True)


def tun(name):
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, 0x400454CA, struct.pack("16sH22x", name.encode(), 0x1001))
    return device


def carry(near, far, seconds, spread):
    """The way out to each further node is longer by `spread`, as no two real paths are exactly alike."""
    held, numbers = [], itertools.count()
    while True:
        wait = max(0, held[0][0] - time.monotonic()) if held else None
        for device in select.select([near, far], [], [], wait)[0]:
            packet = os.read(device, 65536)
            node = int.from_bytes(packet[22:24], "big") - FIRST_PORT
            further = spread * node if device == far and 0 <= node < 20 else 0
            heapq.heappush(
                held, (time.monotonic() + seconds + further, next(numbers), near + far - device, packet)
            )
        while held and held[0][0] <= time.monotonic():
            with contextlib.suppress(OSError):
                os.write(*heapq.heappop(held)[2:])


class Lab:
    def __init__(self, round_trip, nodes=5, spread=0, memory="256MiB"):
        self.round_trip, self.count, self.spread, self.children, self.carrier = (
            round_trip,
            nodes,
            spread,
            [],
            None,
        )
        self.folder, self.memory = tempfile.mkdtemp(prefix="farline-far-"), memory
        self.environment = {
            **os.environ,
            "FARLINE_CLUSTER": f"{self.folder}/cluster",
            "NO_COLOR": "1",
            "OPENBLAS_NUM_THREADS": "1",
        }

    def __enter__(self):
        try:
            holder = self.spawn("unshare", "--net", "sh", "-c", "echo; exec sleep 1000")
            holder.stdout.readline()
            self.far = ["nsenter", "--target", str(holder.pid), "--net"]
            devices = tun("near"), tun("far")
            sh(
                f"ip link set lo up && ip addr add 10.9.0.1/24 dev near && ip link set near up && ip link "
                f"set far netns {holder.pid}"
            )
            sh(
                " ".join(self.far)
                + " sh -c 'ip link set lo up && ip addr add 10.9.0.2/24 dev far && ip link set far up'"
            )
            self.carrier = os.fork()
            if not self.carrier:
                try:
                    carry(*devices, self.round_trip / 2, self.spread)
                finally:
                    os._exit(0)
            os.mkdir(f"{self.folder}/cluster", 0o700)
            self.must("secret")
            self.nodes = []
            for number in range(self.count):
                with open(f"{self.folder}/node-{number}.log", "w") as log:
                    options = [
                        "--nodes",
                        self.count,
                        "--listen",
                        f"10.9.0.1:{FIRST_PORT + number}",
                        "--machine",
                        f"m{number}",
                        "--memory",
                        self.memory,
                    ]
                    self.nodes.append(self.spawn(FARLINE, "node", *options, output=log))
            self.must("status")
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for child in self.children:
            child.kill()
            child.wait()
        if self.carrier:
            os.kill(self.carrier, signal.SIGKILL)
            os.waitpid(self.carrier, 0)
        shutil.rmtree(self.folder, ignore_errors=True)

    def spawn(self, *command, output=subprocess.PIPE):
        options = dict(
            env=self.environment, stdin=subprocess.DEVNULL, stdout=output, stderr=subprocess.STDOUT, text=True
        )
        self.children.append(subprocess.Popen(list(map(str, command)), **options))
        return self.children[-1]

    def run(self, *command):
        child = self.spawn(*command)
        output = child.communicate(timeout=150)[0]
        return child.returncode, output.strip()

    def must(self, *arguments):
        status, output = self.run(FARLINE, *arguments)
        if status != 0:
            raise CannotRun(f"farline {arguments[0]}: {output[-300:]}")
        return output


def main(story):
    def inside(control):
        lab.in_own_namespace("--net")
        return story(control)

    lab.main(inside)
