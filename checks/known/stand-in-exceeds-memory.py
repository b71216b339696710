"""Bug 17: if no node has room for a salvaged shard, one takes it all the same, and so exceeds its --memory."""
from lab import *

MEMORY_MIB = 20


def story(_):
    with Lab(5, "--memory", f"{MEMORY_MIB}MiB") as lab:
        first = wait_for("the cluster is calm", lambda: (it := lab.map()) and it.is_calm and it)
        heaviest = max(sum(number in holders for holders in first.holders) for number in first.members)
        rows = (MEMORY_MIB << 20) // heaviest // 64
        lab.must("table", "create", "t", "--records", rows * len(first.holders), "value:u64")
        lab.kill(*next(holders for holders in first.holders if len(set(holders) & set(first.holders[0])) == 1))
        time.sleep(3)
        status, output = lab.salvage(*(number for number in first.members if number not in lab.nodes))
        if status != 0:
            raise CannotRun(output)
        serving = lab.map().serving
        fullest = max(sum(number in it for it in serving) for number in lab.nodes) * rows * 64
        return fullest > MEMORY_MIB << 20, f"one node serves {fullest / 2**20:.1f} MiB of tables, with a --memory of {MEMORY_MIB}"


main(story)
