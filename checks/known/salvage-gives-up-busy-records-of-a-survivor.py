"""A salvage gives up records that an active survivor holds, because one more update of them was on its way.

Five nodes acknowledge x=1 in every record of two like tables. A writer sends an addition to every record of
one, which reaches only a node that is no witness, and the other four crash. For three fifths of the records,
only two of the three holders have crashed. The salvage must keep as much of the busy table as of the idle
one, or else refuse. The control sends no addition.
"""

import time

from etcd_lab import Cuttable, Worker, wait_for
from lab import CannotRun, in_own_namespace, main, say

RECORDS = 1000


def attempt(control, place):
    """Returns None if the member at that place turns out to be a witness."""
    with Cuttable(5) as lab:
        for table in ("t", "idle"):
            lab.fill(table, RECORDS, "x:u64:counter")
        writer = Worker(lab, 11, timeout=20)
        dead = wait_for("five are active", lambda: len(found := lab.members()) == 5 and found)
        survivor = dead.pop(place)
        writer.commit(f"Update().add(numpy.arange({RECORDS}), x, 0)")
        time.sleep(0.2)
        lab.cut(([11], dead))
        writer.send("'nothing'" if control else f"client.update(Update().add(numpy.arange({RECORDS}), x, 1))")
        time.sleep(0.1)
        lab.kill(*dead)
        lab.cut()
        preview = wait_for(
            "shards are missing", lambda: "no complete replica" in (said := lab.run("salvage")[1]) and said
        )
        if "shard 0:" not in preview:
            say(f"the member at place {place} is a witness")
            return None
        for number in (5, 6):
            lab.start(number)
        if not lab.salvage(*dead):
            if lab.nodes[survivor].poll() is not None:
                raise CannotRun("the survivor has ended")
            return False, "the salvage was refused, and the survivor runs on"
        busy, idle, filed = lab.lost("t"), lab.lost("idle"), lab.perhaps_old("t")
        if len(idle) == RECORDS:
            raise CannotRun("the survivor was trailing")
        return bool(busy - idle), (
            f"the salvage kept {RECORDS - len(idle)} records of the idle table and {RECORDS - len(busy)} of "
            f"the busy one, "
            f"of which {len(filed)} went to the file of perhaps old records; the writer got "
            f"{str(writer.answer())[:60]}"
        )


def story(control):
    in_own_namespace("--net")
    for place in (2, 3, 1, 4, 2, 3):
        if result := attempt(control, place):
            return result
    raise CannotRun("the survivor was always a witness")


main(story)
