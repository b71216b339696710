"""The first machine's folder is put back to when it awaited a cluster, and two new machines join it.
The two other machines of the first cluster still run with its records, but are cut off. No node has a log.

With --control the folder is left as it is.
"""

from start_lab import CONTROL, UNLOGGED, Machine, at_once, main, require, sh, wait_until


def scene():
    first, *others = (Machine(number) for number in (1, 2, 3))
    first.found(3)
    first.power_off()
    sh(f"cp -a {first.data} {first.folder}/backup")
    first.boot()
    first.must(first.command)
    for machine in others:
        machine.join(first, 3)
    require(wait_until(lambda: first.is_whole(3), 30), "the cluster did not come to serve")
    for words in ["table create graph --records 9 label:u64", "update graph 7.label=42"]:
        require(first.farline(words)[0] == 0, f"`{words}` failed")
    first.power_off()
    for machine in others:
        machine.cut_off()
    if not CONTROL:
        sh(f"rm -r {first.data} && mv {first.folder}/backup {first.data}")
    first.boot()
    first.run(first.command, seconds=10)

    def join(machine):
        options = f"--nodes 3 --data {machine.data} {UNLOGGED}"
        machine.run(f"farline start --join {first.cluster} {options} < {first.secret}", seconds=10)

    at_once(join, [Machine(4), Machine(5)])
    is_founded = first.farline("table create graph --records 9 label:u64", seconds=10)[0] == 0
    return is_founded, f"A second cluster has made the table again: {is_founded}."


main(scene)
