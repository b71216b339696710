"""A rehearsal on a stopped cluster's disks drops its tables, and that cluster's plain restore is refused.

The rehearsal has another name. With --control it keeps its tables, and is ended without a stop.
"""

import subprocess
import sys

from sandbox import FARLINE, conclude, farline, start, until

SIZES = ("--memory", "64MiB", "--history", "1MiB", "--redo", "off")


def shows():
    farline("up", "--nodes", "3", *SIZES)
    farline("table", "create", "t", "--records", "9", "x:u64")
    name = farline("stop").stdout.split()[1]
    trial = ("--cluster", "trial")
    farline("secret", *trial)
    nodes = []
    for number in range(3):
        options = ("--nodes", "3", "--machine", f"m{number}", "--data", f"lab/data/node-{number}")
        nodes.append(start(FARLINE, "node", *trial, *options, *SIZES, stderr=subprocess.DEVNULL))
    until("the rehearsal serves", lambda: farline("status", *trial, check=False).returncode == 0)
    farline("restore", "--checkpoint", name, *trial)
    if "--control" not in sys.argv:
        farline("table", "drop", "t", *trial)
        farline("stop", *trial)
    for node in nodes:
        node.kill()
        node.wait()
    farline("up", "--nodes", "3", *SIZES)
    restore = farline("restore", check=False)
    print(restore.stdout, restore.stderr)
    assert restore.returncode == 0 or "say which checkpoint" in restore.stderr
    return restore.returncode != 0


conclude(shows)
