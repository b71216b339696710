"""A salvage gives up every record, though the survivor holds three quarters of them and has missed no update.

Four nodes acknowledge x=1 in every record, and nothing is updated afterwards. One node is paused until it
trails. The other three crash, and it runs on. The salvage must keep the survivor's records, or else refuse.

The control lets the paused node become active again before the last crashes.
"""

import signal
import time

from etcd_lab import ByHand, wait_for
from lab import CannotRun, main

RECORDS = 1000


def story(control):
    with ByHand(4) as lab:
        lab.fill("t", RECORDS, "x:u64")
        *dead, survivor = wait_for("four are active", lambda: len(found := lab.members()) == 4 and found)
        lab.signal(signal.SIGSTOP, survivor)
        lab.await_active(*dead)
        if control:
            lab.signal(signal.SIGCONT, survivor)
            lab.await_active(*lab.nodes)
            time.sleep(2)
        lab.kill(*(it for it in dead if it in lab.nodes))
        lab.signal(signal.SIGCONT, survivor)
        for number in (4, 5):
            lab.start(number)
        if lab.get("t", f"0..{RECORDS}", seconds=6) == [1] * RECORDS:
            return False, "every record is served, with no salvage"
        if not lab.salvage(*dead):
            if lab.nodes[survivor].poll() is not None:
                raise CannotRun("the survivor has ended")
            return False, "the salvage was refused, and the survivor runs on"
        kept, filed = RECORDS - len(lab.lost("t")), list(lab.perhaps_old("t").values())
        return kept < RECORDS // 2, (
            f"the salvage kept {kept} of {RECORDS} records, "
            f"and wrote {filed.count(1)} with the last acknowledged value to the file of perhaps old records"
        )


main(story)
