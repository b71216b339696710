"""A cluster of `farline up` grows from three nodes to six, and is stopped. Six nodes of `up` then refuse
its checkpoint.

With --control it is founded with all six, and takes as many tables as fit.
"""

import json
import subprocess
import sys

from sandbox import FARLINE, conclude, farline, start, until

SIZES = ("--memory", "10MiB", "--history", "1MiB", "--redo", "off")


def is_spread():
    status = json.loads(farline("status", "--json").stdout)
    return len(status["nodes"]) == 6 and not status["rebuilding"]


def shows():
    founders = 6 if "--control" in sys.argv else 3
    farline("up", "--nodes", str(founders), *SIZES)
    for number in range(founders, 6):
        options = ("--machine", f"m{number}", "--data", f"lab/data/node-{number}", "--agent-threads", "1")
        start(FARLINE, "node", *options, *SIZES, stderr=subprocess.DEVNULL)
    until("the shards are spread over all", is_spread)
    for index in range(50):
        farline("table", "create", f"t{index}", "--records", "10", "all:bytes4096", check=False)
    farline("stop")
    farline("up", "--nodes", "6", *SIZES)
    restore = farline("restore", check=False)
    print(restore.stdout, restore.stderr)
    assert restore.returncode == 0 or "of memory on node" in restore.stderr
    return restore.returncode != 0


conclude(shows)
