"""`restore --from` passes over a directory in which it finds no checkpoint, and restores an older one with
status 0.

The nodes' disks have an old checkpoint, and the newest is in backup/data-N, the copies of other machines'
disks. The operator names `backup`, one level too high. With --folders it is the checkpoint's own folders, one
level too low. The restore must refuse, or bring the newest back. The control names backup/data-N.
"""

import glob
import os
import sys

from etcd_lab import ByHand
from lab import main


def story(control):
    with ByHand(3, "--checkpoint-every", "never") as lab:
        lab.must("table", "create", "t", "--records", 100, "v:u64")
        lab.must("update", "t", "0.v=1")
        lab.must("stop")
        lab.await_end(0, 1, 2)
        # The work goes on, on three other machines.
        for number in (3, 4, 5):
            lab.start(number)
        lab.must("restore", "--from", *map(lab.data, range(3)))
        lab.must("update", "t", "0.v=2")
        lab.must("stop")
        lab.await_end(3, 4, 5)
        for number in (3, 4, 5):
            os.renames(lab.data(number), f"{lab.folder}/backup/data-{number}")
        for number in range(3):
            lab.start(number)
        pattern = "backup/*" if control else "backup/*/checkpoint-*" if "--folders" in sys.argv else "backup"
        status, output = lab.show("restore", "--from", *sorted(glob.glob(pattern, root_dir=lab.folder)))
        if status != 0 and not control:
            return False, f"the restore was refused: {output}"
        found = lab.get("t", 0)
        return found != [
            2
        ], f"the last stop saved v=2, the restore had status {status}, and the record reads {found}"


main(story)
