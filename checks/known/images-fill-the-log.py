"""Bug 69: after one crash, the images of the records that change fill a spare's log, and updates wait.

The survivors have no room for the lost node's shards, so the images cannot move into a new replica's tables."""
import json, os, signal, subprocess

from sandbox import FARLINE, conclude, farline

RECORDS = 300_000


def shows():
    farline("up", "--nodes=4", "--memory=16MiB", "--log=1MiB")
    farline("table", "create", "t", f"--records={RECORDS}", "n:i64:counter")
    os.kill(json.loads(farline("status", "--json").stdout)["nodes"][0]["pid"], signal.SIGKILL)
    for first in range(0, RECORDS, 2000):
        changes = (f"{record}.n+=1" for record in range(first, first + 2000))
        try:
            subprocess.run([FARLINE, "update", "t", *changes], capture_output=True, timeout=6, check=True)
        except subprocess.TimeoutExpired:
            print(f"an update waited for over 6 s, when {first} records had changed")
            return True
    return False


conclude(shows)
