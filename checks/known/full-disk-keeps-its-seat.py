"""In a cluster of eight, one disk fills up. Its member of etcd serves on, and ends when its file must grow.
That is often in the next failover, which then has one member less than it seemed to.

With --control, the disk has room. It needs root.
"""

from start_lab import CONTROL, Machine, at_once, main, require


def scene():
    machines = [Machine(number) for number in range(1, 9)]
    first, full, worker = machines[0], machines[2], machines[-1]
    full.must(f"mount -t tmpfs -o size=200m none {full.data.parent}", quiet=True)
    first.found(8)
    for machine in machines[1:]:
        machine.join(first, 8)
    require(worker.farline("table create graph --records 1000 label:u64")[0] == 0, "no table was made")
    if not CONTROL:
        full.run(f"cat /dev/zero > {full.data.parent}/another-jobs-output")
    at_once(Machine.power_off, machines[:2])
    status = worker.farline("update graph 7.label=43")[0]
    return status != 0, f"After the loss of two machines, an update ended with status {status}."


main(scene)
