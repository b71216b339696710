"""The node with the highest address crashes while `farline stop` runs. The stop succeeds, and all are started
again.

The supervisor of that node has stayed, and the restore falls to it, but it no longer looks. So nobody
restores. With --control, no node crashes.
"""

import os
import signal
import time

from start_lab import CONTROL, at_once, cluster, main, require, wait_until


def scene():
    machines = cluster(range(1, 6))
    worker, node = machines[1], machines[-1].processes("node")[0]
    stop = worker.spawn(f"farline stop --cluster {worker.cluster}")
    time.sleep(0.4)
    if not CONTROL:
        os.kill(node, signal.SIGKILL)
    print(stop.communicate()[0], end="")
    require(stop.returncode == 0, "the stop failed")
    wait_until(lambda: not any(it.processes("supervisor") for it in machines), 12)
    print("nodes that run on each machine:", [len(it.processes("node")) for it in machines])
    starts = at_once(lambda it: it.run(it.command + " 2>&1 | tail -1", seconds=135), machines)
    worker.farline("status")
    found = worker.farline("get graph 7")[1].strip()
    return (
        found != "7: label=42",
        f"after the stop and the starts, a read says `{found}`, and a start said "
        f"`{starts[0][1].strip()[:60]}`",
    )


main(scene)
