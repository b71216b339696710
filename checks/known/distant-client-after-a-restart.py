"""A client is 0.9 s away from three machines, and the sequencer's node is restarted. Its reads wait.

With --control, no node is restarted. It needs root.
"""

import time

import distance_lab
import hosts_lab


def scenario(lab, control):
    waits, longest = hosts_lab.probers(lab, "c1"), 0
    lab.shape(["c1"], lab.rest(["c1"]), ms=450), time.sleep(5)
    for _ in range(3):
        assert lab.whole(15)
        host, began = lab.ranks()[0], time.monotonic()
        if not control:
            lab.end(lab.node[host]), lab.start(host)
        time.sleep(13)
        longest = max(longest, waits(began)["read on c1"])
    return longest > 5, f"The longest wait of a read was {longest} s."


hosts_lab.run(scenario, 3, distance_lab.Lab)
