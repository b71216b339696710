"""A node counts the schedule's interval from its own start, so checkpoints stop while the sequencer is a
young node.

Checkpoints are due every 20 s. The five nodes are restarted in turn, one every 3 s and only when the cluster
is whole, for 65 s. Updates are acknowledged throughout, and checkpoints must go on. The control restarts no
node.
"""

import time

from etcd_lab import ByHand
from lab import CannotRun, main, say


def story(control):
    with ByHand(5, "--checkpoint-every", "20s") as lab:
        lab.must("table", "create", "t", "--records", 100, "v:u64")
        first = lab.json("checkpoint")["name"]
        began, turn = time.monotonic(), 0
        while time.monotonic() < began + 65:
            if not control:
                lab.kill(turn % 5)
                lab.await_calm(4)
                lab.start(turn % 5)
            lab.await_calm(5)
            turn += 1
            lab.must("update", "t", f"0.v={turn}")
            time.sleep(max(1, began + 3 * turn - time.monotonic()))
        status = lab.json("status")["checkpoint"]
        say(f"after {turn} turns, status says {status}")
        is_stuck = status["last"] == first
        if not is_stuck and turn < 18:
            raise CannotRun("the restarts were too slow")
        return (
            is_stuck,
            f"{'no checkpoint was' if is_stuck else 'checkpoints were'} taken in three intervals, and the "
            f"failure is {status['failure']}",
        )


main(story)
