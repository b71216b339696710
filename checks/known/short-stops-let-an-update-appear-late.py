"""A writer that is stopped for 0.15 s has its update appear long after the promised 2 s, with no load.

One node of three is stopped, so updates wait and reads go on. The writer is stopped once. A read 3 s later
does not see its update. The node then runs on, and the update must not appear.

With --many the stops go on, for nine tenths of those 3 s. The control makes the stop 0.5 s long.
"""

import signal
import sys
import time

from etcd_lab import ByHand
from lab import CannotRun, main


def story(control):
    with ByHand(3) as lab:
        lab.must("table", "create", "t", "--records", 1000, "x:u64")
        lab.signal(signal.SIGSTOP, 2)
        lab.await_active(0, 1)
        writer = lab.spawn("update", "t", "0.x=1")
        time.sleep(1.5)
        if writer.poll() is not None:
            raise CannotRun(f"the writer did not wait: {lab.finish(writer)}")

        stopped, stops, length = time.monotonic(), 0, 0.5 if control else 0.15
        while time.monotonic() < stopped + 3:
            if stops == 0 or "--many" in sys.argv:
                writer.send_signal(signal.SIGSTOP)
                time.sleep(length)
                writer.send_signal(signal.SIGCONT)
                stops += 1
            time.sleep(0.015)
        missed_at, before = time.monotonic() - stopped, lab.get("t", 0, seconds=10)

        lab.signal(signal.SIGCONT, 2)
        status = writer.wait(60)
        lab.await_active(0, 1, 2)
        after = lab.get("t", 0, seconds=10)
        if isinstance(after, str):
            raise CannotRun(f"the last read failed: {after}")
        return (before, after) == ([0], [1]), (
            f"after {stops} x {length} s of stops, a read {missed_at:.1f} s after the first gave {before}, "
            f"a later read gave {after}, and the writer ended with status {status}"
        )


main(story)
