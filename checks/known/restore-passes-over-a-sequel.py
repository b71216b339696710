"""etcd is restored to a time before the last stop, and that stop's checkpoint is away.

Every older folder names it as its sequel, but a plain restore serves the older one.
The control leaves the restore of etcd out.
"""

import os
import time

from etcd_lab import ByHand
from lab import CannotRun, main


def story(control):
    with ByHand(3) as lab:
        lab.fill("t", 10, "x:u64")
        lab.must("checkpoint")
        lab.etcdctl("snapshot", "save", "backup")
        lab.must("update", "t", "0.x=2")
        last = lab.json("stop")["checkpoint"]["name"]
        lab.await_end(0, 1, 2)
        lab.restart_etcd(None if control else "backup")
        for number in range(3):
            os.rename(f"{lab.data(number)}/checkpoint-{last}", f"{lab.folder}/away-{number}")
            lab.start(number)
        time.sleep(4)
        status, output = lab.show("restore", "--confirm-ended")
        if status != 0:
            if "--checkpoint" not in output:
                raise CannotRun(output)
            return False, "the restore is refused, and asks which checkpoint is meant"
        found = lab.get("t", 0)
        return found == [1], f"the restore has succeeded, and record 0 is {found}"


main(story)
