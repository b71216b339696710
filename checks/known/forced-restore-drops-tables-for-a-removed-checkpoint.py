"""`restore --force --checkpoint OLD` drops every table although a checkpoint that ended just then has removed
OLD.

It takes no fault. A job's `farline checkpoint` and the restore of the older of the two that are kept start a
few milliseconds apart. The restore must succeed, or be refused with the tables untouched. The control runs
the two one after the other.
"""

import random
import time

from etcd_lab import ByHand
from lab import main, say


def story(control):
    with ByHand(3, "--checkpoint-every", "never") as lab:
        lab.must("table", "create", "t", "--records", 100, "v:u64")
        end, rounds = time.monotonic() + (30 if control else 180), 0
        while time.monotonic() < end:
            rounds += 1
            lab.must("update", "t", "0.v=1")
            old = lab.json("checkpoint")["name"]
            lab.must("checkpoint")
            checkpoint = lab.spawn("checkpoint")
            checkpoint.wait() if control else time.sleep(random.uniform(0, 0.03))
            status, output = lab.run("restore", "--force", "--checkpoint", old)
            taken = lab.finish(checkpoint)
            if status != 0 and (found := lab.get("t", 0)) != [1]:
                say(f"the checkpoint ended with {taken}")
                say(f"the restore had status {status}: {output}")
                again, _ = lab.show("restore", "--force", "--checkpoint", old)
                return (
                    again != 0,
                    f"in round {rounds} the restore gave the tables up, cannot be run again, and a read "
                    f"says: {found}",
                )
        return False, f"no restore of {rounds} gave the tables up in vain"


main(story)
