"""Bug 84: the tables of a Louvain run that was killed together with its watcher outlast a later run on another machine.

The table that says where the killed run was is replaced by one that names another machine, and has no report from a watcher.
"""
import json, os, signal, time

from sandbox import FARLINE, conclude, farline, start


def tables():
    return [table["name"] for table in json.loads(farline("table", "list", "--json").stdout)]


def shows():
    farline("up", "--nodes=3")
    # It waits for a second part, which never comes.
    killed = start(FARLINE, *"louvain --vertices 3000 --workers 1 --run killed --parts 2 --part 0".split())
    deadline = time.monotonic() + 20
    while len(names := tables()) < 2 or not (owners := [name for name in names if "-owner-" in name]):
        assert time.monotonic() < deadline, "the run has made no tables"
        time.sleep(0.05)
    os.killpg(killed.pid, signal.SIGKILL)
    killed.wait()
    farline("table", "drop", owners[0])
    farline("table", "create", f"louvain-killed-owner-{'0' * 12}-{killed.pid}", "--records=1", "nothing:u8")
    farline("louvain", "--vertices=3000", "--workers=1")
    left = tables()
    print("after a later run, the cluster holds", left)
    return bool(left)


conclude(shows)
