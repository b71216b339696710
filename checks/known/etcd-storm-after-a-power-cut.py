"""Eight machines of `farline start` lose power, and come back with one core between them. Their requests
must not keep etcd too busy to answer. This is no known issue, and scripts/check-long requires it to pass.
With --control, they keep all their cores.
"""

import os
import time
from pathlib import Path

from start_lab import CONTROL, at_once, cluster, main, wait_until


def calls(machines):
    """How many connections they have opened."""
    rows = [Path(f"/proc/{it.host.init}/net/snmp").read_text().split("Tcp: ")[2] for it in machines]
    return sum(int(row.split()[4]) for row in rows)


def scene():
    machines = cluster(range(1, 9))
    said = machines[0].must(f"FARLINE_CLUSTER={machines[0].cluster} farline checkpoint", quiet=True)
    name = said.partition(" is confirmed")[0].rpartition(" ")[2]
    at_once(lambda it: it.power_off(), machines)
    for machine in machines:
        machine.boot()
    if not CONTROL:
        os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])
    began = time.monotonic()
    starts = [it.spawn(it.command) for it in machines]
    wait_until(lambda: all(it.poll() is not None for it in starts), 60)
    started = time.monotonic() - began

    def restore():
        return machines[0].farline(f"restore --checkpoint {name} --force --confirm-ended", seconds=60)

    status, text = restore()
    is_restored = status == 0 or wait_until(lambda: restore()[0] == 0, 60 - started)
    outcome = "had been restored" if is_restored else "had not been restored"
    return "no response from etcd" in text or not is_restored, (
        f"The starts took {started:.0f} s. After {time.monotonic() - began:.0f} s and "
        f"{calls(machines)} connections, the cluster {outcome}."
    )


main(scene)
