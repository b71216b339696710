"""A machine is frozen while the others are stopped, and wakes afterwards. `farline start` then never restores
the records.

The cluster had replaced that machine, so the stop does not name it. It has the highest address, which makes
it the one to restore, but its supervisor stopped looking when the cluster first served. The control freezes a
machine in the middle.
"""

import signal
import time

from etcd_lab import Started, comes
from lab import CannotRun, main


def story(control):
    with Started(5) as lab:
        frozen = 2 if control else 4
        others = [it for it in range(5) if it != frozen]
        lab.must("table", "create", "t", "--records", 100, "v:u64")
        lab.must("update", "t", "0.v=2")
        time.sleep(3)
        lab.signal(signal.SIGSTOP, frozen)
        lab.await_calm(4, 70)
        if lab.show("stop")[0] != 0:
            raise CannotRun("the stop has failed")
        lab.await_end(*others)
        lab.signal(signal.SIGCONT, frozen)
        lab.show("start", "--data", lab.data(frozen))
        for number in others:
            lab.start(number)
        is_back = comes(lambda: lab.get("t", 0, seconds=5) == [2] or time.sleep(0.5), 45)
        status = lab.show("status")[0]
        if is_back:
            return False, "the records came back by themselves"
        return (
            True,
            f"45 s after the start, `farline status` has status {status}, and the records are not back: "
            f"{lab.get('t', 0)}",
        )


main(story)
