"""Eight machines of 128 stop taking new connections, and their old ones go on working.
They are not set aside, and few relays have uplinks to them, so a new client's update of 32 records
waits for over 5 s.

With --control, there are only 40 machines. It needs root.
"""

import sys
import time

import hosts_lab


class Lab(hosts_lab.Racks):
    racks = 5 if "--control" in sys.argv else 16

    def boot(self):
        self.machine = {it: it for it in self.members}
        super().boot()


def scenario(lab, control):
    assert lab.call("table create t --records 1000 n:u64:counter")[0] == 0
    waits, busy = [], hosts_lab.busy()
    while len(waits) < 3 and max(waits, default=0) < 6:
        assert hosts_lab.sleep(2) or lab.whole(60)
        shut = [it for it in lab.members[: lab.racks] if it not in map(lab.rack.get, lab.witnesses())][
            len(waits)
        ]
        with lab.cut([shut], lab.rest([shut]), "<-", "tcp flags & (syn|ack) == syn drop"):
            began = time.monotonic()
            code, text = lab.call("update t " + " ".join(f"{it}.n+=1" for it in range(32)), 45, "c0")
            waits.append(round(time.monotonic() - began, 1))
            status = lab.call("status", 15, shut)[1].split("\n")[0]
    return (
        max(waits) >= 6,
        f"a new client's update took {waits} s, with the cores {busy():.0%} busy: "
        f"{text if code else 'it succeeded'}\nstatus, on the shut machine: {status}",
    )


hosts_lab.run(scenario, 8 * Lab.racks, Lab, options="--history 4MiB --log 64MiB --agent-threads 1")
