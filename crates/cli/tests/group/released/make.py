"""How `disk.tar.gz` was made: by the package of 1839ed06, and its `farline`, whose path is the argument.

It is never made again, since it stands for what users have on their disks.
"""

import multiprocessing
import os
import signal
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

import farline
import numpy as np

COMMAND, ITEMS = sys.argv[1], np.arange(1_000_000)
RUN = ["louvain", "--vertices", "2000", "--edges", "12000", "--seed", "1", "--workers", "2", "--run", "old"]


def work() -> None:
    client = farline.Client()
    count = client.open_table("job/results").field("count")
    group = farline.Group(client, "job", 2, silence_seconds=2, window_bytes=4096, number=0)
    group.join()
    group.exchange({1: b"parcel"}, keep="mail")
    group.commit(1, b"state")
    group.apply("small", farline.Update().add(0, count, 1))
    for _ in range(2):
        task = next(group.tasks("tasks", 5))
        group.finish("tasks", task, farline.Update().add(1 + task, count, 1))
    group.apply("large", farline.Update().add(100 + ITEMS % 100, count, 3 - ITEMS // 100 % 2))


def owned_by_root(entry: tarfile.TarInfo) -> tarfile.TarInfo:
    entry.uid, entry.gid, entry.uname, entry.gname = 0, 0, "", ""
    return entry


with tempfile.TemporaryDirectory() as folder:
    os.environ["FARLINE_CLUSTER"] = f"{folder}/lab"
    subprocess.run([COMMAND, "up", "--nodes", "3"], check=True)
    try:
        client = farline.Client()
        results = client.create_table("job/results", [("count", "u8")], 200, counters=["count"])
        client.create_table("job/keys-9", [("count", "u8")], 1, counters=["count"])
        member = multiprocessing.get_context("fork").Process(target=work)
        member.start()
        while not client.read(results, 100)["count"]:
            pass
        member.kill()
        run = subprocess.Popen([COMMAND, *RUN], start_new_session=True)
        while not any("/own/" in table.name for table in client.tables()):
            pass
        os.killpg(run.pid, signal.SIGKILL)
        client.checkpoint()
        assert not client.read(results, 199)["count"]
        print([table.name for table in client.tables()])
        with tarfile.open(Path(__file__).with_name("disk.tar.gz"), "w:gz") as archive:
            for checkpoint in Path(f"{folder}/lab/data/node-0").glob("checkpoint-*"):
                archive.add(checkpoint, f"disk/{checkpoint.name}", filter=owned_by_root)
    finally:
        subprocess.run([COMMAND, "down", "--discard-checkpoints"], check=True)
