"""A well filled cluster is stopped while one machine is down. `farline start` on all five then never restores
it.

The first four found the cluster, and the restore is refused three times within seconds, for lack of memory.
When the fifth machine comes, there is room, but nobody tries again. The control starts the machine with the
highest address last.
"""

import time

from etcd_lab import Started, comes
from lab import CannotRun, main, say


def story(control):
    with Started(5, "--memory", "32MiB") as lab:
        lab.must("table", "create", "t", "--records", 780_000, "v:u64")
        lab.must("update", "t", "0.v=2")
        lab.kill(2)
        if lab.show("stop")[0] != 0:
            raise CannotRun("the stop has failed")
        lab.await_end(0, 1, 3, 4)
        last = 4 if control else 2
        for number in set(range(5)) - {last}:
            lab.start(number)
        lab.await_calm(4)
        time.sleep(12)
        lab.start(last)
        lab.await_calm(5)
        if comes(lambda: lab.get("t", 0, seconds=5) == [2] or time.sleep(0.5), 30):
            return False, "the records came back by themselves"
        say("".join(line for line in lab.log(4).splitlines(True) if "not been restored" in line))
        found = lab.get("t", 0)
        return (
            True,
            f"30 s after all five machines ran, a read says {found!r}, and a restore by hand has status "
            f"{lab.show('restore')[0]}",
        )


main(story)
