"""Two machines of five are 0.45 s from the rest. They have the sequencer, a second witness and the leader
of etcd. The map then changes again and again, nobody is set aside, and updates wait.

With --control, those two are no witnesses, which has cost over 5 s too. It needs root.
"""

import time

import distance_lab
import hosts_lab


def scenario(lab, control):
    waits, longest = hosts_lab.probers(lab, "c0"), []
    while len(longest) < 3 and max(longest, default=0) <= 5:
        assert hosts_lab.sleep(2) or lab.whole(30), "the cluster is not whole"
        rack = lab.ranks()[3:] if control else lab.ranks()[:2]
        lab.let_lead_etcd(rack[1])
        began = time.monotonic()
        lab.shape(rack, lab.rest(rack), ms=225), time.sleep(15)
        longest.append(waits(began)["update on c0"])
        lab.shape(rack, lab.rest(rack))
    return max(longest) > 5, f"In 15 s each time, the longest waits of an update were {longest} s."


hosts_lab.run(scenario, 5, distance_lab.Lab, etcds=5)
