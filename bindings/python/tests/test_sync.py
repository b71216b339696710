"""`sync`, and what a power cut leaves."""

import os
import signal
import subprocess
from pathlib import Path

import numpy as np
import pytest
from conftest import wait_until

import farline
from farline._command import PROGRAM


def test_what_sync_has_confirmed_outlasts_the_end_of_every_node(tmp_path: Path) -> None:
    cluster = tmp_path / "lab"
    up = [str(PROGRAM), "up", "--nodes=3", "--memory=64MiB", f"--cluster={cluster}"]
    subprocess.run(up, check=True)
    try:
        with farline.Client(cluster) as client:
            table = client.create_table("t", np.dtype([("n", "i8")]), 1000, counters=["n"])
            pids = [node["pid"] for node in client.status()["nodes"]]
            client.update_each(farline.Update().add(np.arange(1000), table.field("n"), 1))
            client.sync()
            for number in (signal.SIGSTOP, signal.SIGKILL):
                for pid in pids:
                    os.kill(pid, number)
        wait_until(lambda: subprocess.run(up).returncode == 0)
        with farline.Client(cluster) as client:
            assert (client.export(client.open_table("t"))["n"] == 1).all()
    finally:
        subprocess.run([PROGRAM, "down", f"--cluster={cluster}"], check=True)


def test_sync_is_refused_where_there_is_no_log(client: farline.Client) -> None:
    with pytest.raises(farline.InvalidError, match="no redo log"):
        client.sync()
