"""The power fails before a cluster's first checkpoint. The command that `start` and `status` then print is
refused.

With --control, a checkpoint is taken first.
"""

from start_lab import CONTROL, Machine, at_once, cluster, main, require


def scene():
    machines = cluster(range(1, 6))
    worker = machines[1]
    CONTROL and worker.farline("checkpoint")
    at_once(Machine.power_off, machines)
    for machine in machines:
        machine.boot()
    at_once(lambda it: it.must(it.command, quiet=True, seconds=60), machines)
    printed = [
        line.strip() for line in worker.farline("status")[1].splitlines() if line.startswith("  farline ")
    ]
    require(printed, "`farline status` printed no command")
    status, output = worker.run(printed[-1])
    if status != 0:
        worker.farline(
            "salvage --confirm-ended --give-up " + " ".join(it.node for it in machines), seconds=40
        )
        worker.farline("restore --confirm-ended", seconds=50)
        worker.farline("table create graph --records 1000 label:u64", seconds=10)
    return status != 0, f"the printed command ended with {status}: {output.splitlines()[0]}"


main(scene)
