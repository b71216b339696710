"""Four nodes of five crash under a light load, the three witnesses among them, and the operator salvages. The
cluster serves again, but the updates that were in flight end as Unknown, long before their deadlines, and
`outcome` never says what became of them.

With --control, the node that survives is a witness. It needs root.
"""

import json

import hosts_lab

WORKER = """
import os, sys, farline
client = farline.Client(timeout_seconds=120)
table, own = client.open_table("t"), int(sys.argv[1])
print("running", flush=True)
try:
    while not os.path.exists("salvaged"):
        client.update(farline.Update().add(own, table.field("n"), 1))
    print("TOLD: committed")
except farline.LostError:
    print("TOLD: it did not happen")
except farline.UnknownError as error:
    fresh = client.open_or_create("fresh", [("n", "u8")], 10)
    assert client.update(farline.Update().add(own, fresh.field("n"), 1))
    client.set_timeout(10)
    try:
        print("TOLD:", client.outcome(error.update))
    except farline.UnknownError as again:
        print(f"UNTOLD: {error}; and 10 s after a later update had committed: {again}")
"""


def scenario(lab, control):
    assert lab.call("table create t --records 1000 n:u64:counter")[0] == 0
    (lab.dir / "worker.py").write_text(WORKER)
    workers = [lab.spawn("c0", f"c0-{it}", f"{hosts_lab.PYTHON} worker.py {it}") for it in range(6)]

    def said():
        return [(lab.dir / f"{it.log}.log").read_text().strip().split("\n")[-1] for it in workers]

    while not all(said()):
        hosts_lab.sleep(0.1)
    assert hosts_lab.sleep(1) or lab.whole(30)
    ranks = lab.witnesses() + [it for it in lab.members if it not in lab.witnesses()]
    dead = ranks[1:] if control else ranks[:-1]
    [lab.node[it].kill() for it in dead], [lab.kill(it) for it in dead]
    for _ in range(20):
        if hosts_lab.sleep(1) or (found := lab.call("salvage --json"))[0] == 0:
            break
    assert (
        lab.call("salvage --confirm-ended --give-up " + " ".join(json.loads(found[1])["missing"]), 60)[0] == 0
    )
    lab.start(*dead), (lab.dir / "salvaged").touch()
    assert not any(it.wait(90) for it in workers)
    untold = [it for it in said() if it.startswith("UNTOLD")]
    return bool(
        untold
    ), f"{len(untold)} of 6 clients were never told what became of their updates. {(untold or said())[0]}"


hosts_lab.run(scenario, 5)
