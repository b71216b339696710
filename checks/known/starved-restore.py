"""Nine nodes share one core with ten busy loops, and restore 4 MB of schemas. The restore times out, with
status 4.

With --control there are no loops.
"""

import os
import subprocess
import sys

from sandbox import FARLINE, conclude, farline, start


def shows():
    os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
    farline("up", "--nodes", "9", "--memory", "256MiB", "--history", "1MiB")
    fields = [f"f{index:063}:u8" for index in range(4096)]
    for index in range(15):
        farline("table", "create", f"t{index}", "--records", "10", *fields)
    name = farline("checkpoint").stdout.split()[1]
    loops = [
        start(sys.executable, "-c", "while True: pass") for _ in range(0 if "--control" in sys.argv else 10)
    ]
    restore = subprocess.run([FARLINE, "restore", "--force", "--checkpoint", name], timeout=200, check=False)
    for loop in loops:
        loop.kill()
    assert restore.returncode in (0, 4)
    return restore.returncode == 4


conclude(shows)
