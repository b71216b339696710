"""A cluster with a table is stopped, and etcd's data are lost. The nodes start, somebody makes and drops a
scratch table, and they are stopped and started again. Nobody has dropped the first table, but `farline
status` no longer offers its restore. The control makes no scratch table.
"""

import shutil

from etcd_lab import ByHand
from lab import main


def story(control):
    with ByHand(3) as lab:

        def cycle(between=lambda: None):
            lab.must("stop"), lab.await_end(0, 1, 2), between()
            for number in range(3):
                lab.start(number)
            lab.await_calm(3)
            return lab.must("status").partition("\n\n")[0]

        lab.fill("t", 10, "x:u64")
        cycle(lambda: (lab.end(lab.etcd), shutil.rmtree(f"{lab.folder}/etcd"), lab.start_etcd()))
        if not control:
            lab.fill("scratch", 1, "x:u64"), lab.must("table", "drop", "scratch")
        output = cycle()
        lab.show("restore")
        return "farline restore" not in output, output


main(story)
