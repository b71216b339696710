"""A change skips the program's only `forget`, with no member knowing, and the next stage does no task."""

import os

from sandbox import conclude
from sandbox import farline as command


def shows():
    import farline

    def work(view):
        for stage in range(view.stage, 2):
            for task in group.tasks("tasks", 1):
                group.finish("tasks", task, farline.Update().add(stage, table.field("done"), 1))
            group.commit(stage + 1)
            if view.generation == 1:
                return
            if stage == 0:
                group.forget("tasks")

    command("up", "--nodes=3")
    with farline.Client(os.environ["FARLINE_CLUSTER"]) as client, farline.Group(client, "job") as group:
        table = client.create_table("t", [("done", "u8")], 2)
        work(group.join())
        group.run(work)
        return client.export(table)["done"].tolist() != [1, 1]


conclude(shows)
