"""After `farline stop`, one machine crashes while `farline start` is loading the records. They never come
back by themselves.

The machine is started again after 15 s, and all five are then healthy. The control leaves the crash out.
"""

import time

from etcd_lab import Started, comes, wait_for
from lab import main, say


def story(control):
    with Started(5) as lab:
        lab.must("table", "create", "t", "--records", 100, "v:u64")
        lab.must("table", "create", "large", "--records", 1_000_000, "v:bytes96")
        lab.must("load", "large", lab.noise(1_000_000, 96))
        lab.must("update", "t", "0.v=2")
        lab.must("stop")
        lab.await_end(*range(5))
        for number in range(5):
            lab.start(number)
        if not control:
            wait_for(
                "the load has begun",
                lambda: "unfinished-restore-" in lab.run("table", "list", seconds=2)[1],
                60,
            )
            lab.kill(1)
            time.sleep(15)
            lab.start(1)
            say("one machine has crashed, and has been started again")
        is_back = comes(lambda: lab.get("t", 0, seconds=5) == [2] or time.sleep(0.5), 30)
        lab.show("status")
        lab.show("table", "list")
        say(
            "the last machine's supervisor has logged: "
            + "".join(it for it in lab.log(4).splitlines(True) if "records" in it)
        )
        if is_back:
            return False, "the records came back by themselves"
        return True, f"30 s after one machine was restarted, the records are not back: {lab.get('t', 0)}"


main(story)
