"""Bug 36: a Louvain part that is killed as it publishes leaves a notice where its older file was, though the run fails."""
import os, signal, subprocess

from sandbox import FARLINE, conclude, farline, start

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


conclude(shows)
