"""A writer is stopped once for 60 to 230 ms, and its update appears over 3 s later, after a read has missed
it.

Three idle nodes serve. Each writer's link is cut, it sends one update, and it is stopped once. Another client
reads 2.5 s after the stops began, and the links are then mended. An update that this read has missed must
never appear.

With --crash no link is cut. One node is killed instead, and is started again after the read. The control
makes each stop 400 ms long, which farline counts as a pause.
"""

import signal
import sys
import time

from etcd_lab import Cuttable, Worker
from lab import CannotRun, in_own_namespace, main


def story(control):
    in_own_namespace("--net")
    lengths, is_crash = [0.4] * 3 if control else [0.06, 0.15, 0.23], "--crash" in sys.argv
    with Cuttable(3) as lab:
        lab.must("table", "create", "t", "--records", 100, "x:u64")
        reader, writers = Worker(lab, 10), [Worker(lab, 11) for _ in lengths]
        for writer in writers:
            writer.commit("Update().set(99, x, 1)")
        lab.kill(2) if is_crash else lab.cut(([11], [0, 1, 2]))
        for id, writer in enumerate(writers):
            writer.send(f"bool(client.update(Update().set({id}, x, 1))) and 'Committed'")
        time.sleep(0.2)
        for writer in writers:
            writer.process.send_signal(signal.SIGSTOP)
        began = time.monotonic()
        for writer, length in zip(writers, lengths, strict=False):
            time.sleep(max(0, began + length - time.monotonic()))
            writer.process.send_signal(signal.SIGCONT)
        time.sleep(began + 2.5 - time.monotonic())
        before = [reader.read(id) for id in range(3)]
        lab.start(2) if is_crash else lab.cut()
        told = [str(writer.answer()).partition(":")[0] for writer in writers]
        ended = time.monotonic() - began
        time.sleep(1)
        after = [reader.read(id) for id in range(3)]
        if not set(after) <= {0, 1}:
            raise CannotRun(f"the last read gave {after}")
        return (0, 1) in zip(before, after, strict=False), (
            f"after stops of {lengths} s, a read at 2.5 s gave {before}, "
            f"the writers had been told {told} by {ended:.1f} s, and a read then gave {after}"
        )


main(story)
