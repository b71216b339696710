"""While etcd names a second, empty cluster, the nodes that have the records take no scheduled checkpoint,
and report no failure. The control starts no second cluster.
"""

import shutil
import time

from etcd_lab import Cuttable, wait_for
from lab import in_own_namespace, main


def story(control):
    in_own_namespace("--net")
    with Cuttable(3, "--checkpoint-every", "2s") as lab:
        lab.fill("t", 10, "x:u64")
        wait_for("one has been taken", lambda: lab.on_disk(0))
        lab.cut(([0, 1, 2], ["etcd"]))
        lab.end(lab.etcd)
        shutil.rmtree(f"{lab.folder}/etcd")
        lab.start_etcd()
        for number in () if control else (3, 4, 5):
            lab.start(number)
        time.sleep(5)
        lab.cut()
        time.sleep(8)
        before = lab.on_disk(0)
        time.sleep(14)
        has_none = lab.on_disk(0) == before
        has_warned = any("scheduled checkpoint has failed" in lab.log(number) for number in range(3))
        return (
            has_none and not has_warned,
            f"in seven intervals: none taken is {has_none}, a failure logged is {has_warned}",
        )


main(story)
