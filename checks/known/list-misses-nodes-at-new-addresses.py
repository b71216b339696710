"""After a power cut, `checkpoint list` says "start the nodes first" if they have come back at other
addresses.

`farline restore` finds the same nodes and their checkpoint. In the control they come back at their old
addresses.
"""

import time

from etcd_lab import ByHand
from lab import CannotRun, main


def story(control):
    with ByHand(3) as lab:
        lab.must("table", "create", "t", "--records", 100, "v:u64")
        name = lab.json("checkpoint")["name"]
        lab.kill(0, 1, 2)
        for number in range(3):
            lab.start(number if control else number + 3, "--data", lab.data(number))
        time.sleep(4)
        status, output = lab.show("checkpoint", "list")
        if name not in lab.must("restore"):
            raise CannotRun("the restore has not found the checkpoint")
        return (
            name not in output,
            f"the restore found the checkpoint; the list had status {status}, and "
            f"{'named' if name in output else 'missed'} it",
        )


main(story)
