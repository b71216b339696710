"""One node of three has crashed, and a worker's update waits. The operator runs `farline stop`, which
succeeds. The update is neither acknowledged nor refused: the worker is never told of the stop, and waits
until its deadline.

With --control, no node crashes. It needs root.
"""

import time

import hosts_lab

WORKER = """
import os, time, farline
client = farline.Client(timeout_seconds=15)
table = client.open_table("t")
print("running", flush=True)
try:
    while True:
        client.update(farline.Update().add(0, table.field("n"), 1))
except farline.Error as error:
    print(f"{type(error).__name__}: {error}")
"""


def scenario(lab, control):
    assert lab.call("table create t --records 1000 n:u64:counter")[0] == 0
    (lab.dir / "worker.py").write_text(WORKER)
    worker, said = (
        lab.spawn("c0", "c0-worker", f"{hosts_lab.PYTHON} worker.py"),
        (lab.dir / "c0-worker.log").read_text,
    )
    while not said():
        hosts_lab.sleep(0.1)
    hosts_lab.sleep(0.5), control or lab.kill("n2"), hosts_lab.sleep(3)
    assert lab.call("stop")[0] == 0
    stopped = time.monotonic()
    assert worker.wait(30) == 0
    answer = said().strip().split("\n")[-1]
    return not answer.startswith(
        "StoppingError"
    ), f"{time.monotonic() - stopped:.1f} s after the stop had succeeded, the worker had ended with {answer}"


hosts_lab.run(scenario, 3)
