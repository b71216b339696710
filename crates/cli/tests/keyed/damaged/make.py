"""How `data` was made, by the package and the command of acc21263.

It is never made again, since it stands for what users have on their disks.
"""

import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

import farline
import numpy as np

KEYS = np.arange(300, dtype="u8") * 7
RECORD = np.dtype([("value", "u8")])


def run(*words: str) -> str:
    return subprocess.run([os.environ["FARLINE"], *words], check=True, capture_output=True, text=True).stdout


def make(client: farline.Client, name: str) -> farline.KeyedTable:
    table = client.create_keyed_table(name, RECORD, key="u8")
    table.insert(KEYS, (KEYS + 1).astype(RECORD))
    return table


data = Path(__file__).resolve().parent / "data"
with tempfile.TemporaryDirectory() as scratch:
    os.chdir(scratch)
    lab = os.environ["FARLINE_CLUSTER"] = f"{scratch}/lab"
    run("up", "--nodes", "7", "--memory", "64MiB")
    try:
        with farline.Client() as client:
            make(client, "accounts")
            client.sync()
        for node in sorted(json.loads(run("status", "--json"))["nodes"], key=lambda it: it["machine"])[4:]:
            os.kill(node["pid"], signal.SIGKILL)
        time.sleep(6)
        print(run(*re.findall(r"farline (salvage --give-up.*)", run("salvage"))[0].split()))
        time.sleep(5)
        name = run("checkpoint").split()[1]
        run("down")
        # Each of three nodes has every shard.
        run("up", "--nodes", "3", "--memory", "64MiB")
        sources = [word for node in Path(lab, "data").iterdir() for word in ("--from", str(node))]
        run("restore", "--checkpoint", name, *sources)
        with farline.Client() as client:
            client.rename_table(make(client, "fresh"), "whole")
            folder = f"checkpoint-{client.checkpoint()['name']}"
        print(run("table", "list"))
        shutil.copytree(Path(lab, "data/node-0", folder), data / folder)
    finally:
        run("down", "--discard-checkpoints")
