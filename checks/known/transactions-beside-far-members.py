"""Seven members of 17 are 220 ms from the rest, and stay active. Six clients fight over 12 records.

Transactions of two records then wait for over 5 s. With --control, nobody is far. It needs root.
"""

import time

import distance_lab
import hosts_lab

WORKER = """
import random, sys, time, farline
client = farline.Client(timeout_seconds=60)
field = client.open_table("t").field("p")
def swap(transaction):
    first, second = transaction.get(one, field), transaction.get(other, field)
    transaction.set(one, field, second), transaction.set(other, field, first)
while True:
    began, (one, other) = time.monotonic(), random.sample(range(0, 12 * 37, 37), 2)
    if sys.argv[1] == "transaction":
        client.transact(swap)
    else:
        client.update(farline.Update().require(one, field, ">", -5).add(one, field, -1).add(other, field, 1))
    print(time.monotonic() - began, flush=True), time.sleep(0.005)
"""


def scenario(lab, control):
    assert lab.call("table create t --records 1000 p:i64")[0] == 0
    (lab.dir / "worker.py").write_text(WORKER)
    first, *others, last = lab.ranks()
    updating = [("update", host) for host in ("c0", "c1", first, last)]
    for kind, host in [("transaction", "c1"), ("transaction", last), *updating]:
        lab.spawn(host, f"{kind}-{host}", f"{hosts_lab.PYTHON} worker.py {kind}")
    time.sleep(3)
    for rank in (5, 7, 4, 8):
        far = [] if control else others[rank : rank + 7]
        lab.shape(far, lab.rest([*far, "op"]), ms=110), time.sleep(20)
        lab.shape(far, lab.rest([*far, "op"])), time.sleep(2)
        logs = [it.read_text().split("\n")[:-1] for it in lab.dir.glob("transaction-*.log")]
        if (longest := max(float(it) for lines in logs for it in lines)) > 5:
            break
    return longest > 5, f"The longest transaction took {longest:.1f} s."


hosts_lab.run(scenario, 17, distance_lab.Lab, options="--history 16MiB --log 128MiB")
