"""Bug 264: after a change, a loop of sweeps with no commit finds its first sweep finished, and ends."""

import os

from sandbox import conclude
from sandbox import farline as command


def shows():
    import farline

    def sweep():
        """Raises the record towards 3, and says whether it has."""
        has_changed = False
        for task in group.tasks("sweep", 1):
            has_changed = client.read(table, 0)["value"] < 3
            group.finish("sweep", task, farline.Update().add(0, table.field("value"), int(has_changed)))
        group.forget("sweep")
        return has_changed

    command("up", "--nodes=3")
    with farline.Client(os.environ["FARLINE_CLUSTER"]) as client, farline.Group(client, "job") as group:
        table = client.create_table("t", [("value", "u8")], 1)
        group.join()
        sweep()
        group.run(lambda _: list(iter(sweep, False)))
        return client.read(table, 0)["value"] != 3


conclude(shows)
