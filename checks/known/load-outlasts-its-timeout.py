"""A load with a timeout of 8 s takes about twice that, because the question that it asks first has a timeout
of its own.

Three nodes of five are paused one after another, so reads go on and updates wait. The client is then cut off
for 6 s, and meanwhile loads a record that another client's growth has added. With --control, it loads a
record that it already knows of. It needs root.
"""

import time
from contextlib import ExitStack

import hosts_lab


def scenario(lab, control):
    assert lab.call("table create t --records 10 n:u64")[0] == 0
    client = hosts_lab.shell(lab, "c0", 8)
    assert "Error" not in client("(table := client.open_table('t'))")
    assert lab.call("table grow t --records 20")[0] == 0
    with ExitStack() as stack:
        for host in lab.ranks()[2:]:
            stack.enter_context(lab.paused(host)), hosts_lab.sleep(7)
        with lab.cut(["c0"], lab.members):
            began = time.monotonic()
            print(
                f"client.load(table, 0, __import__('numpy').zeros({10 if control else 20}, table.dtype))",
                file=client.process.stdin,
                flush=True,
            )
            hosts_lab.sleep(6)
        answer, took = client.process.stdout.readline().strip(), time.monotonic() - began
    assert answer.startswith(("TimedOut", "Partial")), answer
    return took > 9, f"With a timeout of 8 s, the load ended after {took:.1f} s: {answer[:150]}"


hosts_lab.run(scenario, 5)
