"""A salvage gives up shards that a trailing survivor holds, though the sequencer survives and no update was
sent.

Five nodes acknowledge x=1 in every record, and nothing is updated afterwards. One node is paused until it
trails. Three others crash, so that the sequencer and the paused node are left, and the latter runs on. About
a tenth of the table was held by the three alone. The salvage must lose no more, or else refuse. The control
leaves the pause out.
"""

import signal
import time

from etcd_lab import ByHand, wait_for
from lab import CannotRun, main

RECORDS = 2000


def story(control):
    with ByHand(5) as lab:
        lab.fill("t", RECORDS, "x:u64")
        _, *dead, trailing = wait_for("five are active", lambda: len(found := lab.members()) == 5 and found)
        time.sleep(1)
        if not control:
            lab.signal(signal.SIGSTOP, trailing)
            lab.await_active(*set(range(5)) - {trailing})
        lab.kill(*dead)
        lab.signal(signal.SIGCONT, trailing)
        lab.start(5)
        if not lab.salvage(*dead):
            if any(node.poll() is not None for node in lab.nodes.values()):
                raise CannotRun("a survivor has ended")
            return False, "the salvage was refused, and the survivors run on"
        lost, filed = len(lab.lost("t")), list(lab.perhaps_old("t").values())
        return lost > RECORDS // 6, (
            f"the salvage lost {lost} of the {RECORDS} records of a table that nobody updated, "
            f"and wrote {filed.count(1)} with the last acknowledged value to the file of perhaps old records"
        )


main(story)
