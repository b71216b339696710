#!/usr/bin/env python3
"""Bug 36: a Louvain part that is killed just after it has renamed its file leaves that file, though the run fails.

It runs $FARLINE, and exits 1 while the bug shows, 0 if it does not, and 2 if it could not run.
"""
import os, signal, subprocess, sys, tempfile, traceback

children = []


def start(*command, **options):
    children.append(subprocess.Popen(command, start_new_session=True, text=True, **options))
    return children[-1]


def farline(*arguments, check=True):
    return subprocess.run([FARLINE, *arguments], capture_output=True, text=True, timeout=40, check=check)


# The folder is synced right after the rename.
SHIM = """
#include <signal.h>
#include <sys/stat.h>
int fsync(int file) {
    struct stat found;
    return fstat(file, &found) == 0 && S_ISDIR(found.st_mode) && stat("out1", &found) == 0 && found.st_size > 3 ? raise(SIGKILL) : 0;
}
"""


def shows():
    subprocess.run("cc -shared -fPIC -o shim.so -x c -".split(), input=SHIM, text=True, check=True)
    farline("up", "--nodes=3")
    parts = []
    for part in 0, 1:
        with open(f"out{part}", "w") as file:
            file.write("old")
        arguments = f"louvain --vertices 3000 --workers 1 --run test --parts 2 --part {part} --out out{part}".split()
        parts.append(start(FARLINE, *arguments, env=os.environ | ({"LD_PRELOAD": "./shim.so"} if part else {})))
    statuses = [part.wait(50) for part in parts]
    assert statuses[1] == -signal.SIGKILL, statuses
    are_old = [open(f"out{part}").read() == "old" for part in (0, 1)]
    print(f"the parts ended with {statuses}; their files are the older ones: {are_old}")
    return are_old[0] != are_old[1]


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
