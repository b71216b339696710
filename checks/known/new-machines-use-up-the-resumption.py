"""A cluster of six is stopped, and is started again with three more machines. The new ones start before three
old ones.

As soon as six run, the restore is tried three times and fails. Nobody tries again when all nine run. With
--control, the old machines start first.
"""

from start_lab import CONTROL, SMALL, Machine, at_once, cluster, main, require, wait_until


def scene():
    old, new = cluster(range(1, 7)), [Machine(number) for number in [7, 8, 9]]
    worker = old[1]
    require(worker.farline("stop")[0] == 0, "the stop failed")
    require(wait_until(lambda: not any(it.processes("supervisor") for it in old), 30), "a supervisor stayed")
    for it in new:
        it.command = (
            f"farline start --join {worker.cluster} --nodes 9 --data {it.data} {SMALL} < {worker.secret}"
        )
    order = old + new if CONTROL else old[:3] + new + old[3:]
    for machines, seconds in [(order[:6], 20), (order[6:], 60)]:
        at_once(
            lambda it, seconds=seconds: it.run(
                it.command.replace("--nodes 6", "--nodes 9") + " 2>&1 | tail -1", seconds=seconds
            ),
            machines,
        )
    print(new[-1].log("start", 3))
    require(worker.is_whole(9), "nine nodes do not run")
    found = worker.farline("get graph 7")[1].strip()
    return found != "7: label=42", f"with all nine machines started, a read says `{found}`"


main(scene)
