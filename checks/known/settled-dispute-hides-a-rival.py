"""A dispute is settled with `repair --keep`, and its losers end. The cluster is stopped, etcd is backed up,
and the cluster goes on. Later etcd is restored while the members cannot reach it, and three new nodes found
a second cluster. The dead losers still fill the store's one place for a rival, so `farline stop` ends only
the empty set, and exits 0. The control clears the dead losers with a second `repair --keep`, and the stop
is then refused.
"""

import shutil
import time

from etcd_lab import Cuttable, Worker, wait_for
from lab import in_own_namespace, main


def story(control):
    in_own_namespace("--net")
    with Cuttable(3) as lab:

        def dispute(lose_etcd):
            lab.cut(([0, 1, 2], ["etcd"]))
            lose_etcd()
            for number in (3, 4, 5):
                lab.start(number)
            time.sleep(6)
            lab.cut()

        lab.fill("t", 10, "x:u64")
        dispute(lambda: (lab.end(lab.etcd), shutil.rmtree(f"{lab.folder}/etcd"), lab.start_etcd()))
        wait_for("etcd records the dispute", lambda: "in place of" in lab.run("repair")[1])
        lab.must("repair", "--keep", lab.address(0))
        time.sleep(3)
        lab.kill(3, 4, 5)
        if control:
            lab.must("repair", "--keep", lab.address(0))
        lab.must("stop")
        lab.await_end(0, 1, 2)
        lab.etcdctl("snapshot", "save", "backup")
        for number in range(3):
            lab.start(number)
        lab.await_calm(3)
        lab.must("restore")
        worker = Worker(lab, 11, timeout=5)
        worker.commit("Update().set(0, x, 2)")
        dispute(lambda: lab.restart_etcd("backup"))
        time.sleep(6)
        lab.show("repair")
        status, _ = lab.show("stop")
        update = worker.ask("bool(client.update(Update().set(0, x, 3)))")
        return (
            status == 0 and update is True,
            f"the stop had status {status}, and a later update gave {update}",
        )


main(story)
