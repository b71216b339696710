"""The store is new, and every disk in reach was away when the last checkpoint was taken. A plain restore
takes an older one.

With --control the disks stay in place, and only the last checkpoint's folders go.
"""

import glob
import json
import shutil
import sys

from sandbox import conclude, farline

UP = ("up", "--nodes", "3", "--memory", "64MiB", "--history", "1MiB")


def shows():
    farline(*UP)
    farline("table", "create", "t", "--records", "9", "x:u64")
    farline("checkpoint")
    shutil.copytree("lab/data", "away")
    farline("update", "t", "0.x=2")
    last = json.loads(farline("checkpoint", "--json").stdout)["name"]
    farline("down")
    if "--control" in sys.argv:
        for folder in glob.glob(f"lab/data/*/checkpoint-{last}"):
            shutil.rmtree(folder)
    else:
        shutil.rmtree("lab/data")
        shutil.move("away", "lab/data")
    farline(*UP)
    restore = farline("restore", check=False)
    print(restore.stdout, restore.stderr)
    assert restore.returncode == 0 or "--checkpoint" in restore.stderr
    return restore.returncode == 0


conclude(shows)
