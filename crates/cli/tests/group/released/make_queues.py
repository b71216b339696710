"""How `queues.tar.gz` was made: as `make.py` describes, but by the package and the `farline` of 3f631199.

Each group's loop has three stages of four tasks, and has stopped after so many of its calls.
"""

import os
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

import farline

COMMAND = sys.argv[1]
RUN = ["louvain", "--vertices", "2000", "--edges", "12000", "--seed", "1", "--workers", "2", "--run", "old"]
FORGETS_LAST, FORGETS_FIRST = ["task"] * 4 + ["forget", "commit"], ["forget"] + ["task"] * 4 + ["commit"]
STOPS = {
    "committed": (FORGETS_LAST, 6),
    "within": (FORGETS_LAST, 8),
    "hidden": (FORGETS_LAST, 11),
    "between": (FORGETS_FIRST, 6),
    "begun": (FORGETS_FIRST, 9),
    "closed": (FORGETS_LAST, 18),
}

with tempfile.TemporaryDirectory() as folder:
    os.environ["FARLINE_CLUSTER"] = f"{folder}/lab"
    subprocess.run([COMMAND, "up", "--nodes", "3"], check=True)
    try:
        client = farline.Client()
        for name, (calls, stop) in STOPS.items():
            count = client.create_table(name, [("count", "u8")], 3, counters=["count"]).field("count")
            with farline.Group(client, name, window_bytes=4096, number=0) as group:
                group.join()
                for done in range(stop):
                    stage, call = done // 6, calls[done % 6]
                    if call == "task":
                        task = next(group.tasks("tasks", 4))
                        group.finish("tasks", task, farline.Update().add(stage, count, 1))
                    elif call == "forget":
                        group.forget("tasks")
                    else:
                        group.commit(stage + 1)
                if name == "closed":
                    group.close()
        run = subprocess.Popen([COMMAND, *RUN], start_new_session=True)
        while not any("/own/" in table.name for table in client.tables()):
            pass
        os.killpg(run.pid, signal.SIGKILL)
        client.checkpoint()
        disk, archive = Path(f"{folder}/lab/data/node-0"), Path(__file__).with_name("queues.tar.gz")
        options = ["--owner=0", "--group=0", "--numeric-owner", "--transform=s,^,disk/,", f"-C{disk}"]
        names = [it.name for it in disk.glob("checkpoint-*")]
        subprocess.run(["tar", "-czf", archive, *options, *names], check=True)
    finally:
        subprocess.run([COMMAND, "down", "--discard-checkpoints"], check=True)
