"""A table is accepted though the other nodes have no room for the shards of a lost one, so `sync` then waits.

With --control the table is smaller.
"""

import json
import os
import signal
import sys

from sandbox import conclude, farline


def shows():
    farline("up", "--nodes", "5", "--memory", "64MiB")
    records = "500000" if "--control" in sys.argv else "850000"
    if farline("table", "create", "t", "--records", records, "a:u64", "b:bytes88", check=False).returncode:
        return False
    os.kill(json.loads(farline("status", "--json").stdout)["nodes"][-1]["pid"], signal.SIGKILL)
    farline("update", "t", "3.a=8")
    return farline("sync", "--timeout", "15s", check=False).returncode != 0


conclude(shows)
