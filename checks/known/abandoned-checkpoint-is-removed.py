"""Later checkpoints remove the only one of a history that a repair has abandoned, though they have not come
of it.

Two nodes are paused while the third goes on with two new ones, and takes a checkpoint. Those three and etcd
are lost, and the operator says so. The history that is kept then makes more cuts than the other had. In the
control it makes none.
"""

import shutil
import signal
import time

from etcd_lab import ByHand, wait_for
from lab import main


def story(control):
    with ByHand(3) as lab:

        def work(count):
            for _ in range(count):
                lab.must("update", "t", "1.x+=1")

        lab.fill("t", 10, "x:u64")
        lab.signal(signal.SIGSTOP, 0, 1)
        for number in (3, 4):
            lab.start(number)
        wait_for("the others have gone on", lambda: sorted(lab.members()) == [2, 3, 4], 40)
        lab.await_calm(3)
        work(100)
        abandoned = lab.json("checkpoint")["name"]
        lab.kill(2, 3, 4)
        lab.end(lab.etcd)
        shutil.rmtree(f"{lab.folder}/etcd")
        lab.start_etcd()
        lab.signal(signal.SIGCONT, 0, 1)
        wait_for("the map is in doubt", lambda: "--confirm-ended" in lab.run("repair")[1])
        lab.must("repair", "--confirm-ended")
        time.sleep(3)
        for number in (2, 3, 4):
            lab.start(number)
        lab.await_calm(5)
        work(0 if control else 150)
        lab.must("checkpoint")
        lab.must("checkpoint")
        is_gone = abandoned not in lab.must("checkpoint", "list")
        return is_gone, f"{abandoned} is {'gone' if is_gone else 'kept'}"


main(story)
