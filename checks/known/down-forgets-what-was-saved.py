"""Under `farline up`, a table is dropped and the cluster is stopped. After `down` and `up`, a plain restore
brings the table back.

With --older, the table stays, and the folders of the last checkpoint are away. The restore then takes the one
before, with no word. With --control, there is no `down`.
"""

import os
import sys

from etcd_lab import Base
from lab import main, say


class Local(Base):
    """`farline up` in a directory."""

    def begin(self):
        self.environment["FARLINE_CLUSTER"] = f"{self.folder}/cluster"
        self.up()

    def up(self):
        say(self.must("up", "--nodes", self.count))

    def __exit__(self, *_):
        self.run("down")
        super().__exit__()


def story(control):
    is_older = "--older" in sys.argv
    with Local(3) as lab:
        lab.must("table", "create", "t", "--records", 100, "v:u64")
        lab.must("update", "t", "0.v=1")
        lab.must("checkpoint")
        lab.must("update", "t", "0.v=2")
        if not is_older:
            lab.must("table", "drop", "t")
        say(lab.must("stop"))
        for number in range(3 * is_older):
            data = f"{lab.folder}/cluster/data/node-{number}"
            os.rename(
                f"{data}/{max(it for it in os.listdir(data) if it.startswith('checkpoint-'))}",
                f"{lab.folder}/away-{number}",
            )
        if not control:
            say(lab.must("down"))
        lab.up()
        status, found = lab.show("restore")[0], lab.get("t", 0)
        return (
            found == [1],
            f"the table was {'saved' if is_older else 'dropped'} at v=2, the restore had status {status}, "
            f"and it reads: {found}",
        )


main(story)
