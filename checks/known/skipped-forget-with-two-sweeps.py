"""A change skips the `forget` behind a commit, and one within the next stage hides that."""

import os

from sandbox import conclude
from sandbox import farline as command


def shows():
    import farline

    def sweep(record):
        for task in group.tasks("tasks", 1):
            group.finish("tasks", task, farline.Update().add(record, table.field("n"), 1))

    def work(view):
        for stage in range(view.stage, 3):
            sweep(2 * stage)
            group.forget("tasks")
            sweep(2 * stage + 1)
            group.commit(stage + 1)
            if view.generation == 1:
                return
            group.forget("tasks")

    command("up", "--nodes=3")
    with farline.Client(os.environ["FARLINE_CLUSTER"]) as client, farline.Group(client, "job") as group:
        table = client.create_table("t", [("n", "u8")], 6)
        work(group.join())
        group.run(work)
        return 0 in client.export(table)["n"]


conclude(shows)
