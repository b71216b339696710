"""One machine is frozen during a stop. The secret is changed, and the other nodes are started. The frozen
node wakes, and writes its old map over their list. Even after it has been ended, no node can start and no
restore runs.

With --control, it is ended without having woken. It needs `etcdctl`.
"""

import os
import signal
import time

from lab import ByHand, main, say


def story(control):
    with ByHand(5) as lab:
        lab.must("table", "create", "t", "--records", 100, "v:u64")
        lab.must("update", "t", "0.v=1")
        lab.signal(signal.SIGSTOP, 4)
        time.sleep(2)
        say(lab.must("stop"))
        lab.await_end(*range(4))
        os.remove(f"{lab.folder}/.config/farline/lab.secret")
        lab.must("secret")
        for number in range(4):
            lab.start(number)
        time.sleep(1)
        if not control:
            lab.signal(signal.SIGCONT, 4)
        time.sleep(4)
        lab.end(lab.nodes[4]), lab.start(4)
        time.sleep(3)
        status, output = lab.show("restore", seconds=15)
        if status != 0:
            say("the keys are deleted, as it advises")
            lab.finish(
                lab.launch(
                    ["etcdctl", f"--endpoints=127.0.0.1:{lab.base}", "del", "--prefix", "/farline/lab/"]
                )
            )
            lab.end(lab.nodes[4]), lab.start(4)
            lab.show("restore", seconds=15)
        return (
            "does not prove" in output,
            f"no old node runs, and the restore had status {status}: {output[:130]}",
        )


def repeated(control):
    """In about half of the rounds, the node first finds word of the stop on its links, and ends."""
    for _ in range(6):
        if (verdict := story(control))[0]:
            break
    return verdict


main(repeated)
