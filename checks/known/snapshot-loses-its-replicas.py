"""Bug 133: a pinned snapshot that is not its table's last ends though no node is lost, and the history is all but empty.

In each round two of six nodes stop for 1.3 s while a third stutters. To wait for the snapshot's end takes minutes,
so this stops once some shard is down to one of the replicas that it needs. With --join, three nodes grow until it has ended.
"""
import random, sys, time

from lab import CannotRun, Lab, main, say, wait_for

RECORDS, PAUSING_SECONDS = 1024, 40


def pauses(lab, control):
    chance, deadline = random.Random(1), time.monotonic() + PAUSING_SECONDS
    while time.monotonic() < deadline:
        *paused, stuttering = chance.sample(range(6), 3)
        lab.pause(*paused)
        for _ in range(11):
            if not control:
                lab.pause(stuttering)
            time.sleep(0.08)
            lab.resume(stuttering)
            time.sleep(0.04)
        lab.resume(*paused)
        yield 6


def joins(lab, control):
    for number in range(3, 3 if control else 16):
        lab.start(number)
        yield number + 1


def story(control):
    try:
        import farline, numpy as np
    except ImportError as error:
        raise CannotRun(error)
    founders, changes = (3, joins) if "--join" in sys.argv else (6, pauses)
    with Lab(founders, "--agent-threads", "1") as lab, farline.Client(lab.cluster) as client:
        table, ids = client.create_table("t", np.dtype([("a", "u8")]), RECORDS), np.arange(RECORDS)
        snapshot = client.snapshot_of(table)
        client.update(farline.Update().add(ids, table.field("a"), 1))
        client.snapshot_of(table)
        for count, members in enumerate(changes(lab, control), 1):
            wait_for("all are active", lambda: (map := lab.map()).is_calm and len(map.members) == members)
            time.sleep(0.3)
            originals = [shard["since"].count(0) for shard in lab.map().stored["shards"]]
            say(f"shards with 0, 1, 2 and 3 of their first replicas: {np.bincount(originals, minlength=4)}")
            try:
                assert not snapshot.read(table, ids)["a"].any()
            except farline.SnapshotTooOldError:
                if lab.map().is_calm:
                    return True, f"the snapshot has ended after {count} {changes.__name__}"
            if changes is pauses and min(originals) <= 1:
                return True, f"a shard has lost two of the snapshot's three replicas after {count} pauses"
        return False, "the snapshot has not ended"


main(story)
