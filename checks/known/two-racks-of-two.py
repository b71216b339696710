"""Four machines stand in two racks of two, which are 0.3 s apart. Each rack keeps setting a machine of the
other aside, and updates wait.

With --control there are only three machines, so that none can be set aside. It needs root.
"""

import sys
import time

import distance_lab
import hosts_lab


def scenario(lab, control):
    waits, rack = hosts_lab.probers(lab, "c1"), lab.members[1::2]
    lab.shape(rack, lab.rest([*rack, "op"]), ms=150), time.sleep(5)
    began = time.monotonic()
    time.sleep(20)
    found = waits(began)
    return max(found.values()) > 5, f"In 20 s, the longest waits were {found}."


hosts_lab.run(scenario, 3 if "--control" in sys.argv else 4, distance_lab.Lab)
