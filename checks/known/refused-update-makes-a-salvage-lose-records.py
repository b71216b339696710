"""A salvage gives up a trailing survivor's shards, though no record has been updated: one update was refused.

Five nodes acknowledge x=1 in every record. One node is paused until it trails. A client then sends one
update whose condition is false, and is told so. Three other nodes crash, the paused one runs on, and the
operator salvages. Every record of which a survivor has a replica must be kept. The control reads the record
in place of the update.
"""

import time

from lab import CannotRun, Lab, main, wait_for

RECORDS = 1000


def story(control):
    with Lab(5, "--memory", "256MiB") as lab:
        lab.must("table", "create", "t", "--records", RECORDS, "x:u64")
        lab.must("update", "t", *(f"{it}.x=1" for it in range(RECORDS)))
        first = wait_for("all are active", lambda: (it := lab.map()).is_calm and it)
        active, trailing = first.witnesses[0], next(it for it in first.members if it not in first.witnesses)
        shards = [it for it, holders in enumerate(first.holders) if {active, trailing} & set(holders)]
        held = {first.id_in(it, row) for it in shards for row in range(RECORDS)} & set(range(RECORDS))
        time.sleep(1.5)
        lab.pause(trailing)
        wait_for("it trails", lambda: trailing in lab.map().trailing)
        if control:
            lab.must("get", "t", 0)
        elif (answer := lab.run("update", "t", "--if", "0.x==7", "0.x=8"))[0] != 3:
            raise CannotRun(f"the update was not refused: {answer}")
        dead = [it for it in first.members if it not in (active, trailing)]
        lab.kill(*dead)
        lab.resume(trailing)
        time.sleep(2)
        print(
            lab.must(
                "salvage", "--keep-in", lab.folder, "--confirm-ended", "--give-up", *map(lab.address, dead)
            )
        )
        lost = {int(it) for it in lab.must("table", "lost", "t").split() if it.isdigit()}
        return bool(
            lost & held
        ), f"{len(lost)} records are lost, and a survivor held {len(lost & held)} of them"


main(story)
