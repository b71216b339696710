"""In a calm cluster, a client that is 150 ms away cannot read 40 records that other clients keep adding to.

Three writers beside the nodes each make one blocking update after another. The far client reads the 40
records, with the default timeout. `--control` has the writers add to 40 other records, and changes nothing
else. ROUND_TRIP, SPREAD (both in seconds), NODES and RECORDS vary the case.
"""

import json
import os
import time

from far_lab import Lab, main
from lab import PYTHON, CannotRun

WRITER = """
import farline, numpy, sys
client = farline.Client()
total = client.open_table("graph").field("total")
update = farline.Update().add(int(sys.argv[1]) + numpy.arange(40), total, 1)
while True:
    client.update(update)
"""
READER = """
import farline, json, sys, time
client = farline.Client()
graph, end, seen = client.open_table("graph"), time.monotonic() + 40, []
while time.monotonic() < end and all(took <= 5 for took, _ in seen):
    began, error = time.monotonic(), None
    try:
        assert len(set(client.read(graph, range(int(sys.argv[1])))["total"][:40])) == 1, "a mixed state"
    except farline.Error as caught:
        error = f"{type(caught).__name__}: {caught}"
    seen.append([time.monotonic() - began, error])
print(json.dumps(seen))
"""


def story(control):
    def setting(name, default):
        return type(default)(os.environ.get(name, default))

    round_trip, records = setting("ROUND_TRIP", 0.15), setting("RECORDS", 40)
    with Lab(round_trip, setting("NODES", 5), setting("SPREAD", 0.001)) as lab:
        lab.must("table", "create", "graph", "--records", 1000, "label:u64", "total:i64:counter")
        writers = [lab.spawn(PYTHON, "-c", WRITER, 500 if control else 0) for _ in range(3)]
        time.sleep(2)

        def cut():
            return (int(lab.must("verify").split("after cut ")[1].split(":")[0]), time.monotonic())

        first = cut()
        status, output = lab.run(*lab.far, PYTHON, "-c", READER, records)
        last = cut()
        if status != 0 or any(writer.poll() is not None for writer in writers):
            raise CannotRun(f"a client failed: {output[-300:]}")
        epoch = json.loads(lab.must("status", "--json").splitlines()[0])["epoch"]
    seen, rate = json.loads(output.splitlines()[-1]), (last[0] - first[0]) / (last[1] - first[1])
    longest, error = max(seen, key=lambda read: read[0])
    has_bug = longest > 5 or any(error for _, error in seen)
    return has_bug, (
        f"{len(seen)} reads of {records} records from {round_trip * 1000:.0f} ms away, at {rate:.0f} cuts a "
        f"second, in epoch {epoch}; "
        f"the longest took {longest:.1f} s and {f'ended as {error}' if error else 'succeeded'}"
    )


main(story)
