"""Release 0.2.0 has stopped a cluster, started it again, and stopped it before it was restored. A plain
restore is refused.

The store is given the value that 0.2.0 leaves then. With --control this release does the same in its place.
"""

import glob
import sys
from pathlib import Path

from sandbox import conclude, farline

UP = ("up", "--nodes", "3", "--memory", "64MiB", "--history", "1MiB", "--redo", "off")
LEFT_BY_THE_RELEASE = (
    '{"fabric":18,"protocol":74,"map":null,"configuration":{"founders":[],"founding":null,"roll_call":null,'
    '"proposed":1,"coordinator":0,"proposed_machines":0,"opened":null,"is_unused":false,"is_for_restore":false,'
    '"stopped":{"checkpoint":null,"nodes":3},"given_up":[{"cluster":4274977870805942125,"through":1,'
    '"as_unused":false}],"is_in_doubt":false,"displaced":null},"vacancy":{"checkpoint":null,"nodes":3,"epoch":1}}'
)


def shows():
    farline(*UP)
    farline("table", "create", "t", "--records", "9", "x:u64")
    farline("stop")
    farline(*UP)
    farline("stop")
    if "--control" not in sys.argv:
        [value] = glob.glob("lab/register/value.*")
        Path(value).write_text(LEFT_BY_THE_RELEASE)
    farline(*UP)
    restore = farline("restore", check=False)
    print(restore.stdout, restore.stderr)
    assert restore.returncode == 0 or "say which checkpoint" in restore.stderr
    return restore.returncode != 0


conclude(shows)
