"""How `loops.tar.gz` was made, in the same way as `make.py` describes.

One group has stopped between two stages, and the other within one.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import farline

COMMAND = sys.argv[1]

with tempfile.TemporaryDirectory() as folder:
    os.environ["FARLINE_CLUSTER"] = f"{folder}/lab"
    subprocess.run([COMMAND, "up", "--nodes", "3"], check=True)
    try:
        client = farline.Client()
        for name, tasks in [("between", 4), ("within", 6)]:
            count = client.create_table(name, [("count", "u8")], 3, counters=["count"]).field("count")
            with farline.Group(client, name, window_bytes=4096, number=0) as group:
                group.join()
                for done in range(tasks):
                    if done % 4 == 0:
                        group.forget("tasks")
                    task = next(group.tasks("tasks", 4))
                    group.finish("tasks", task, farline.Update().add(done // 4, count, 1))
                    if done == 3:
                        group.commit(1)
        client.checkpoint()
        disk, archive = Path(f"{folder}/lab/data/node-0"), Path(__file__).with_name("loops.tar.gz")
        options = ["--owner=0", "--group=0", "--numeric-owner", "--transform=s,^,disk/,", f"-C{disk}"]
        names = [it.name for it in disk.glob("checkpoint-*")]
        subprocess.run(["tar", "-czf", archive, *options, *names], check=True)
    finally:
        subprocess.run([COMMAND, "down", "--discard-checkpoints"], check=True)
