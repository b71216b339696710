"""One node that joins without --data ends all checkpoints, and `farline stop` can save nothing.

Three nodes with disks take a checkpoint every 2 s. A fourth is started without --data, and x=2 is
acknowledged. After five intervals, `farline stop` is run and the machines are ended, as at a job's time
limit. The restore must give x=2. It is right to save on the nodes that have disks, and it is right to refuse
the fourth node. The control gives it a disk.
"""

import time

from etcd_lab import ByHand, comes
from lab import main, say


def story(control):
    with ByHand(3, "--checkpoint-every", "2s") as lab:
        lab.fill("t", 100, "x:u64")
        lab.must("checkpoint")
        lab.start(3, *([] if control else ["--data", None]))
        comes(lambda: 3 in lab.members() or lab.nodes[3].poll() is not None, 20)
        time.sleep(3)
        lab.must("update", "t", "0.x=2")
        time.sleep(10)
        lab.show("status")
        status, said = lab.show("stop")
        if status != 0:
            say(f"after the refusal, the running cluster has x={lab.get('t', 0)}")
        for node in lab.nodes.values():
            lab.end(node)
        for number in range(4):
            lab.start(number)
        time.sleep(4)
        lab.must("restore", "--confirm-ended")
        value = lab.get("t", 0)
        return (
            value != [2],
            f"x=2 was acknowledged five intervals before the end, and the restore gave {value}; the stop "
            f"had status {status}: {said}",
        )


main(story)
