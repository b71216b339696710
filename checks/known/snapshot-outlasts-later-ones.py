"""Bug 78: later snapshots use up an earlier snapshot, though the records that have changed since fit the history many times over."""
import os

from sandbox import conclude, farline as command

RECORDS = 40_000


def shows():
    import farline, numpy as np

    command("up", "--nodes=3", "--history=32MiB")
    with farline.Client(os.environ["FARLINE_CLUSTER"]) as client:
        record = np.dtype([(f"x{index}", "u8") for index in range(12)])
        table = client.create_table("t", record, RECORDS)
        first = client.snapshot_of(table)
        for turn in range(1, 21):
            client.load(table, 0, np.full(RECORDS, turn, record))
            client.snapshot_of(table)
        try:
            assert not first.read(table, np.arange(RECORDS))["x0"].any()
        except farline.SnapshotTooOldError as error:
            print(error)
            return True
    return False


conclude(shows)
