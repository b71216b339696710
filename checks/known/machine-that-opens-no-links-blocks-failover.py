"""Six machines have six nodes each. One machine, with no witness, can open no new connections, which nobody
notices. Another machine then crashes. Every update in the cluster waits for as long as the first fault lasts.

With --control, there are five machines, and so only 30 nodes. It needs root.
"""

import sys
import time

import hosts_lab


def scenario(lab, control):
    waits = hosts_lab.probers(lab, "c0")
    assert hosts_lab.sleep(5) or lab.whole(60)
    mute, other = [it for it in lab.members[: lab.racks] if it not in map(lab.rack.get, lab.witnesses())][:2]
    with lab.cut([mute], lab.rest([mute]), "->", "tcp flags & (syn|ack) == syn drop"):
        hosts_lab.sleep(2)
        since, busy = time.monotonic(), hosts_lab.busy()
        [lab.kill(it) for it in lab.members if lab.rack[it] == other], hosts_lab.sleep(20)
        found = waits(since)
        status = lab.call("status", 15)[1].split("\n")[0]
        reports = sum(it.read_text().count("a link is down") for it in lab.dir.glob("n*.log"))
    return (
        max(found.values()) > 8,
        f"in the 20 s after the crash, with the cores {busy():.0%} busy, the longest waits were "
        f"{found}\nstatus: {status}; {reports} links were logged as down",
    )


hosts_lab.Racks.racks = 5 if "--control" in sys.argv else 6
hosts_lab.run(
    scenario,
    6 * hosts_lab.Racks.racks,
    hosts_lab.Racks,
    options="--history 4MiB --log 64MiB --agent-threads 1",
)
