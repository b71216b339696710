"""While a few shards have no room for a third replica, every growth of a table changes the map, and an update
starves.

One of five nodes is killed, and the others have room for nearly all of its shards. One client then grows a
tiny table by a record every 10 ms, while another, which is 40 ms away, adds to one field of one record now
and then. There is no other load. `--control` makes the idle table smaller, so that all shards find room, and
changes nothing else. SIZE (in records), ROUND_TRIP and GAP (both in seconds) vary the update, its writer's
distance and the growth.
"""

import json
import os
import time

from far_lab import Lab, main
from lab import FARLINE, PYTHON, CannotRun

GROWER = """
import farline, itertools, sys, time
client = farline.Client()
table = client.open_table("small")
for count in itertools.count(11):
    client.grow_table(table, count)
    time.sleep(float(sys.argv[1]))
"""
WRITER = """
import farline, json, numpy, sys, time
client = farline.Client()
update = farline.Update().add(numpy.arange(int(sys.argv[1])), client.open_table("graph").field("weight"), 1)
end, seen = time.monotonic() + float(sys.argv[2]), []
while time.monotonic() < end and all(took <= 5 for took, _ in seen):
    began, error = time.monotonic(), None
    try:
        assert client.update(update)
    except farline.Error as caught:
        error = f"{type(caught).__name__}: {caught}"
    seen.append([time.monotonic() - began, error])
    time.sleep(0.3)
print(json.dumps(seen))
"""


def story(control):
    size, gap = os.environ.get("SIZE", 1), os.environ.get("GAP", 0.01)
    with Lab(float(os.environ.get("ROUND_TRIP", 0.04)), memory="100MiB") as lab:

        def status():
            return json.loads(lab.run(FARLINE, "status", "--json")[1].splitlines()[0])

        def updates(seconds):
            return json.loads(lab.run(*lab.far, PYTHON, "-c", WRITER, size, seconds)[1].splitlines()[-1])

        lab.must("table", "create", "idle", "--records", 1_800_000 if control else 2_200_000, "x:u64")
        lab.must("table", "create", "graph", "--records", 100_000, "weight:i64")
        lab.must("table", "create", "small", "--records", 10, "x:u64")
        lab.nodes[4].kill()
        time.sleep(6)
        before, first = max(took for took, _ in updates(1)), status()
        if bool(first["short_shards"]) == control:
            raise CannotRun(f"{first['short_shards']} shards are short of a replica")
        grower = lab.spawn(PYTHON, "-c", GROWER, gap)
        time.sleep(1)
        seen, last = updates(15), status()
        if grower.poll() is not None:
            raise CannotRun(f"the growth failed: {grower.stdout.read()[-300:]}")
    longest, error = max(seen, key=lambda update: update[0])
    return longest > 5 or error is not None, (
        f"with {first['short_shards']} shards short, the map changed {last['epoch'] - first['epoch']} times "
        f"while a table grew; "
        f"an update took {before:.2f} s before, and the longest of {len(seen)} then took {longest:.1f} s "
        f"and {f'ended as {error}' if error else 'committed'}"
    )


main(story)
