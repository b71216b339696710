"""After a power cut, a restore that is refused has status 4, and leaves an empty cluster that serves.

All nodes are killed and started again. The restore names a checkpoint with one wrong digit. With --damaged it
names none, and the only one is damaged on every disk. A refusal must change nothing. The control runs no
restore.
"""

import os
import sys

from etcd_lab import ByHand, wait_for
from lab import CannotRun, main


def story(control):
    with ByHand(3, "--checkpoint-every", "never") as lab:
        lab.must("table", "create", "t", "--records", 100, "v:u64")
        lab.must("update", "t", "0.v=7")
        name = lab.json("checkpoint")["name"]
        lab.kill(0, 1, 2)
        for number in range(3):
            if "--damaged" in sys.argv:
                os.truncate(f"{lab.data(number)}/checkpoint-{name}/records", 0)
            lab.start(number)
        wait_for("the outage shows", lambda: lab.json("status").get("outage"), 60)
        status = (
            None
            if control
            else lab.show("restore", *([] if "--damaged" in sys.argv else ["--checkpoint", name + "1"]))[0]
        )
        if status == 0:
            raise CannotRun("the restore was not refused")
        is_serving = lab.show("status")[0] == 0
        found = lab.get("t", 0, seconds=5)
        return (
            is_serving,
            f"""the restore had status {status}, the cluster {"serves" if is_serving else "still waits"},
            and a read says: {found}""",
        )


main(story)
