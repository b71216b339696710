"""One `farline checkpoint` from a machine whose clock is 8 hours fast makes the age of all later checkpoints
0, for 8 hours.

A further checkpoint is taken with a right clock. 5 s later the metric must say that it is 5 s old. The
control has no fast clock. It needs libfaketime.
"""

import glob
import re
import time
import urllib.request

from etcd_lab import ByHand
from lab import CannotRun, main


class Watched(ByHand):
    def start(self, number):
        super().start(number, "--metrics", f"127.0.0.1:{self.port(number) + 1}")


def story(control):
    with Watched(3) as lab:
        lab.must("table", "create", "t", "--records", 100, "v:u64")
        clock = [
            "FAKETIME_DONT_FAKE_MONOTONIC=1",
            f"LD_PRELOAD={glob.glob('/usr/lib/*/faketime/libfaketimeMT.so.1')[0]}",
        ]
        if (
            lab.finish(
                lab.launch(["env", *clock, f"FAKETIME=+{0 if control else 8}h", lab.program, "checkpoint"])
            )[0]
            != 0
        ):
            raise CannotRun("the first checkpoint has failed")
        lab.must("checkpoint", "--keep", 1)
        time.sleep(5)
        lab.show("checkpoint", "list")
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        metrics = direct.open(f"http://127.0.0.1:{lab.port(0) + 1}/metrics").read().decode()
        age = float(re.search(r"^farline_checkpoint_age_seconds (\S+)", metrics, re.M)[1])
        return (
            age < 4,
            f"the only checkpoint was taken 5 s ago with a right clock, and checkpoint_age_seconds is {age}",
        )


main(story)
