"""Three nodes have a synced table, and a checkpoint of it, two of whose three copies have been cut short.
A forced restore gives the logs up all the same. The power fails meanwhile, and one disk is lost.

With --control the two copies are missing, not damaged, so the restore replaces them.
"""

import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

from sandbox import FARLINE, conclude, farline, start, until

RECORDS = 2_000_000


def start_nodes():
    options = ("--nodes", "3", "--memory", "512MiB", "--history", "8MiB", "--listen", "127.0.0.1:0")
    return [
        start(FARLINE, "node", *options, f"--machine=m{it}", f"--data=data-{it}", stderr=subprocess.DEVNULL)
        for it in range(3)
    ]


def works(*arguments):
    return farline(*arguments, check=False).returncode == 0


def is_readable():
    try:
        read = subprocess.run([FARLINE, "get", "t", "7"], capture_output=True, timeout=0.3, check=False)
    except subprocess.TimeoutExpired:
        return False
    return read.returncode == 0


def shows():
    Path("lab").mkdir(0o700)
    farline("secret")
    nodes = start_nodes()
    until("the cluster serves", lambda: works("status"))
    header = f"{{'descr': '|S32', 'fortran_order': False, 'shape': ({RECORDS},), }}".ljust(117) + "\n"
    records = os.urandom(RECORDS * 32)
    Path("in.npy").write_bytes(b"\x93NUMPY\x01\x00\x76\x00" + header.encode() + records)
    farline("table", "create", "t", f"--records={RECORDS}", "noise:bytes32")
    farline("load", "t", "in.npy")
    farline("checkpoint")
    farline("sync")
    for number in (1, 2):
        [copy] = Path(f"data-{number}").glob("checkpoint-*")
        if "--control" in sys.argv:
            shutil.rmtree(copy)
        else:
            os.truncate(copy / "records", 100)
    forced = ("restore", "--force", "--checkpoint", copy.name.removeprefix("checkpoint-"))
    restore = start(FARLINE, *forced)
    while restore.poll() is None and is_readable():
        pass
    restore.kill()
    farline("sync", check=False)
    for node in nodes:
        node.kill()
    for node in nodes:
        node.wait()
    shutil.rmtree("data-0")
    start_nodes()
    time.sleep(4)
    status = farline("status", check=False)
    if "farline recover" in status.stdout + status.stderr:
        farline("recover")
    again = farline(*forced, "--confirm-ended", check=False)
    print(again.stdout, again.stderr[:300])
    assert again.returncode == 0 or "no good copy" in again.stderr
    is_back = works("export", "t", "out.npy") and Path("out.npy").read_bytes().endswith(records)
    print(f"The synced records are back: {is_back}")
    return not is_back


conclude(shows)
