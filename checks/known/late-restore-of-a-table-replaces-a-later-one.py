"""Of two `restore --table t --force` at once both succeed, and the slower drops the updates that were made
after the faster.

The first is paused, as by Ctrl-Z, while the nodes check its files, which strace makes slow. The operator runs
it again, and that succeeds. An update is acknowledged. Then the first wakes. It must fail. The control does
the same with `restore --force`, which has the guard. It needs strace and root.
"""

import os
import signal

from etcd_lab import ByHand, wait_for
from lab import main, say


def story(control):
    with ByHand(3, "--checkpoint-every", "never") as lab:
        lab.must("table", "create", "t", "--records", 200, "v:u64")
        lab.must("update", "t", *(f"{id}.v=1" for id in range(200)))
        lab.must("checkpoint")

        def trace():
            return open(f"{lab.folder}/strace.log").read()

        lab.launch(
            [
                "strace",
                "-f",
                "-e",
                "trace=pread64",
                "-e",
                "inject=pread64:delay_enter=50ms",
                "-p",
                lab.nodes[0].pid,
            ],
            "strace.log",
        )
        wait_for("strace has attached", lambda: "attached" in trace())
        lab.await_calm(3)
        restore = ["restore", "--force", *([] if control else ["--table", "t"])]
        first = lab.spawn(*restore)
        wait_for("the files are being checked", lambda: "pread64" in trace())
        os.kill(first.pid, signal.SIGSTOP)
        say(f"the second: {lab.must(*restore)}")
        lab.must("update", "t", "0.v=2")
        os.kill(first.pid, signal.SIGCONT)
        status, output = lab.finish(first)
        say(f"the first: status {status}: {output}")
        found = lab.get("t", 0)
        return (
            found != [2],
            f"v=2 was acknowledged after the second restore; the first had status {status}, and the record "
            f"reads {found}",
        )


main(story)
