"""Etcd is restored from a snapshot during a split, and both sides then serve and acknowledge updates.

Four nodes split two and two. The right side reaches etcd, is given a third node, and goes on. etcd then
fails, and is restored from its snapshot on the left side, which is given a third node too. The left side must
not serve the old value, and no acknowledged update may be missing once the network is whole. The control
moves etcd with its own data.
"""

import time

from etcd_lab import Cuttable, Worker
from lab import in_own_namespace, main

LEFT, RIGHT = [0, 1, 4, 10], [2, 3, 5, 11]


def story(control):
    in_own_namespace("--net")
    with Cuttable(4) as lab:
        lab.must("table", "create", "t", "--records", 100, "x:u64")
        lab.await_active(0, 1, 2, 3)
        lab.etcdctl("snapshot", "save", "snapshot")
        lab.cut((LEFT, [*RIGHT, "etcd"]))
        lab.party = 11
        lab.start(5)
        lab.await_active(2, 3, 5)
        lab.await_calm(3)
        time.sleep(3)
        worker = Worker(lab, 11, timeout=10)
        worker.commit("Update().set(0, x, 1)")

        lab.end(lab.etcd)
        lab.cut(([*LEFT, "etcd"], RIGHT))
        lab.restart_etcd(None if control else "snapshot")
        lab.party = 10
        lab.start(4)
        time.sleep(10)
        acknowledged = [1, int(lab.show("update", "t", "1.x=1", seconds=20)[0] == 0)]
        acknowledged.append(int(worker.ask("bool(client.update(Update().set(2, x, 1)))") is True))
        right = worker.ask("client.read(t, [0, 1, 2])['x'].tolist()")
        left = lab.get("t", "0..3", seconds=10)

        lab.cut()
        time.sleep(10)
        lab.show("status")
        if lab.json("status").get("store_trouble"):
            lab.show("repair", "--keep", lab.address(2))
            time.sleep(3)
        last = lab.get("t", "0..3")
        answers = [it for it in (left, right, last) if isinstance(it, list)]
        is_wrong = any(
            seen < sure for answer in answers for seen, sure in zip(answer, acknowledged, strict=False)
        )
        return (
            is_wrong,
            f"{acknowledged} was acknowledged; the left side then read {left}, the right side {right}, and "
            f"the mended cluster {last}",
        )


main(story)
