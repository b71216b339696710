#!/usr/bin/env python3
"""Bug 84: the tables of a Louvain run that was killed on one machine outlast a later run on another.

The other machine is made by changing the name of the table that says where the killed run was.

It runs $FARLINE, and exits 1 while the bug shows, 0 if it does not, and 2 if it could not run.
"""
import json, os, signal, subprocess, sys, tempfile, time, traceback

children = []


def start(*command, **options):
    children.append(subprocess.Popen(command, start_new_session=True, text=True, **options))
    return children[-1]


def farline(*arguments, check=True):
    return subprocess.run([FARLINE, *arguments], capture_output=True, text=True, timeout=40, check=check)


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


signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
with tempfile.TemporaryDirectory() as folder:
    try:
        FARLINE = os.path.abspath(os.environ["FARLINE"])
        os.chdir(folder)
        os.environ["FARLINE_CLUSTER"] = f"{folder}/lab"
        status = int(shows())
    except Exception:
        traceback.print_exc()
        status = 2
    finally:
        for child in children:
            if child.poll() is None:
                os.killpg(child.pid, signal.SIGKILL)
                child.wait()
        if os.path.exists(f"{folder}/lab"):
            farline("down", check=False)
sys.exit(status)
