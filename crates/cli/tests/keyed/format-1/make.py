"""How `data` was made, by the package of 70690ea3.

It is never made again, since it stands for what users have on their disks.
"""

import shutil
from pathlib import Path

import farline
import numpy as np

RECORD = np.dtype([("number", "u2")])
# The hash treats each of these lengths in its own way. In the first table, some buckets split.
KINDS = [("i2", 5_400), ("u8", 30), ("S12", 30), ("S32", 30), ("S200", 9), ("S300", 9)]

with farline.LocalCluster(3) as cluster, farline.Client(cluster) as client:
    for kind, count in KINDS:
        numbers = np.arange(count)
        keys = {"i2": numbers - 1_000, "u8": ~numbers.astype("u8")}.get(kind)
        keys = np.array([f"größe {number}".encode() for number in numbers]) if keys is None else keys
        table = client.create_keyed_table(f"first {kind}", RECORD, key=kind)
        assert (table.insert(keys, numbers.astype(RECORD))[0] == numbers).all()
        table.delete(keys[::3])
        assert table.insert(keys[0], np.array(count, RECORD))[0] == count
        client.rename_table(table, kind)
    name = client.checkpoint()["name"]
    # Each of three nodes has every shard.
    folder = f"checkpoint-{name}"
    shutil.copytree(Path(cluster.name, "data/node-0", folder), Path(__file__).parent / "data" / folder)
