"""Under a limit on addresses, one small table ends every node, and the other tables go with them.

Three nodes acknowledge x=1. Each is then given a `ulimit -v` that leaves it 4 MiB, and a table of under
16 MiB is asked for. That may be refused, but x=1 must still be served. The control sets no limit.
"""

import resource
from pathlib import Path

from lab import Lab, main, wait_for


def story(control):
    with Lab(3, "--memory", "256MiB") as lab:
        lab.must("table", "create", "t", "--records", 10, "x:u64")
        lab.must("update", "t", "0.x=1")
        for node in [] if control else lab.nodes.values():
            used = int(Path(f"/proc/{node.pid}/statm").read_text().split()[0]) * resource.getpagesize()
            resource.prlimit(node.pid, resource.RLIMIT_AS, (used + (4 << 20),) * 2)
        creation = lab.spawn("table", "create", "small", "--records", 150_000, "x:u64")

        def have_all_ended():
            return all(node.poll() is not None for node in lab.nodes.values())

        wait_for("the table is made or refused", lambda: have_all_ended() or creation.poll() is not None)
        value = "nothing" if have_all_ended() else lab.get("t", 0, seconds=10)
        return value != [1], f"{value} is left of x=1, and a node last said: {lab.log(0).splitlines()[-1]}"


main(story)
