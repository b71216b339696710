"""One node of seven cannot reach etcd, and the two other witnesses crash. No failover happens, though four
nodes reach etcd.

With --three, all three witnesses lack etcd, and one other node crashes. With --control, the nodes that lack
etcd are no witnesses. It needs root.
"""

import sys
import time

import hosts_lab


def scenario(lab, control):
    waits = hosts_lab.probers(lab, "c0")
    lab.whole(20)
    order = lab.ranks()
    cut, dead = (
        (order[3:6] if control else order[:3], order[6:])
        if "--three" in sys.argv
        else ([order[3 * control]], order[1:3])
    )
    with lab.cut(cut, ["op"]):
        hosts_lab.sleep(1), [lab.kill(host) for host in dead]
        since, busy = time.monotonic(), hosts_lab.busy()
        hosts_lab.sleep(20)
        found, load = waits(since), busy()
    return (
        max(found.values()) > 5,
        f"In the 20 s after the crash, with the cores {load:.0%} busy, the longest waits in seconds were "
        f"{found}.",
    )


hosts_lab.run(scenario, 7)
