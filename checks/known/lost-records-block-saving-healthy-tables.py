"""While one table has lost records, no other table can be saved, by the schedule or by `farline stop`.

Five nodes take a checkpoint every 2 s. Three crash, and a salvage gives up a tenth of the table `old`. A new
table is made, and x=1 is acknowledged in it. After five intervals, `farline stop` is run and the machines are
ended, as at a job's time limit. The new table must be restorable. The control drops the table `old` after the
salvage.
"""

import time

from etcd_lab import ByHand, wait_for
from lab import CannotRun, main, say


def story(control):
    with ByHand(5, "--checkpoint-every", "2s") as lab:
        lab.fill("old", 1000, "x:u64")
        lab.must("checkpoint")
        dead = wait_for("five are active", lambda: len(found := lab.members()) == 5 and found)[2:]
        lab.kill(*dead)
        if not lab.salvage(*dead) or not lab.lost("old"):
            raise CannotRun("no salvage has lost a record")
        for number in dead:
            lab.start(number)
        lab.await_active(*range(5))
        if control:
            lab.must("table", "drop", "old")
        lab.fill("t", 100, "x:u64")
        time.sleep(10)
        lab.show("status")
        status, said = lab.show("stop")
        if status != 0:
            say(f"after the refusal, the running cluster has x={lab.get('t', 0)}")
        for node in lab.nodes.values():
            lab.end(node)
        for number in range(5):
            lab.start(number)
        time.sleep(4)
        lab.must("restore", "--confirm-ended")
        if lab.get("t", 0) != [1]:
            lab.show("restore", "--table", "t")
        value = lab.get("t", 0)
        return (
            value != [1],
            f"x=1 was acknowledged five intervals before the end, and the restore gave {value}; the stop "
            f"had status {status}: {said}",
        )


main(story)
