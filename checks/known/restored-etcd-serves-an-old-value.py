"""Once etcd has been restored, a member that was left behind serves a value that has been overwritten.

One node of three is stopped and cut off. The others take in a fourth, and acknowledge an update. They are
stopped in turn, etcd is restored, and the first node runs on. A read must now fail, or see the update.
The control restarts etcd with its data as they are. It needs root.
"""

import re
import signal
import time

from etcd_lab import Cuttable
from lab import in_own_namespace, main, say


def story(control):
    in_own_namespace("--net")
    with Cuttable(3) as lab:
        lab.fill("t", 1000, "x:u64")
        lab.await_active(0, 1, 2)
        lab.etcdctl("snapshot", "save", "snapshot")

        lab.signal(signal.SIGSTOP, 0)
        lab.cut(([0], [1, 2, 3]))
        lab.start(3)
        lab.await_active(1, 2, 3)
        lab.must("update", "t", "0.x=2")

        lab.signal(signal.SIGSTOP, 1, 2, 3)
        lab.restart_etcd(None if control else "snapshot")
        lab.signal(signal.SIGCONT, 0)
        time.sleep(6)
        value = lab.get("t", 0, seconds=10)
        for number in (0, 1):
            epochs = re.findall(r"a map has opened epoch=(\d+)", lab.log(number))
            say(f"node {number} opened the epochs {epochs}")
        return isinstance(value, list) and value != [
            2
        ], f"x=2 was acknowledged, and a later read gave {value}"


main(story)
