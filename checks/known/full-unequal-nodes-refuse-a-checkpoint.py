"""Nodes of unequal memory save a table that fills them, and refuse it after it has been dropped and a node has been replaced.

With --control the table is half as large.
"""

import json
import subprocess
import sys

from sandbox import FARLINE, conclude, farline, start, until

SIZES_MIB = [100, 100, 20]
TRIES = 6


def add(machine, memory_mib):
    options = ["--machine", machine, "--data", machine, "--memory", f"{memory_mib}MiB", "--history", "1MiB"]
    return start(FARLINE, "node", "--agent-threads", "1", *options, stderr=subprocess.DEVNULL)


def await_calm(count):
    def is_calm():
        status = json.loads(farline("status", "--json", check=False).stdout or "{}")
        nodes = status.get("nodes", [])
        return [it["state"] for it in nodes] == ["active"] * count and not status["rebuilding"]

    until(f"{count} nodes are at rest", is_calm)


def create(name, records):
    return farline("table", "create", name, "--records", str(records), "v:u64", check=False).returncode == 0


def shows():
    farline("up", "--nodes", "3", "--memory", "100MiB", "--history", "1MiB")
    nodes = [add(f"m{number}", size) for number, size in enumerate(SIZES_MIB)]
    await_calm(3 + len(nodes))
    assert create("small", 10)
    largest = next(records for records in range(3_000_000, 0, -5_000) if create("large", records))
    if "--control" in sys.argv:
        farline("table", "drop", "large")
        assert create("large", largest // 2)
    farline("checkpoint")
    for _ in range(TRIES):
        farline("table", "drop", "large")
        nodes[1].kill()
        nodes[1].wait()
        await_calm(2 + len(nodes))
        nodes[1] = add("m1", SIZES_MIB[1])
        await_calm(3 + len(nodes))
        restore = farline("restore", "--force", check=False)
        print(restore.stdout, restore.stderr)
        if restore.returncode != 0:
            assert "of memory on node" in restore.stderr
            return True
    return False


conclude(shows)
