"""A loop takes its round from its tasks' results. So it skips a `forget`, and loses a round."""

import os

from sandbox import conclude
from sandbox import farline as command


def shows():
    import farline

    def work(view):
        for turn in range(int(client.read(table, [0])["n"][0]), 10):
            for task in group.tasks("tasks", 1):
                group.finish("tasks", task, farline.Update().add(0, table.field("n"), 1))
            if view.generation == 1:
                return
            group.forget("tasks")
            group.commit(turn + 1)

    command("up", "--nodes=3")
    with farline.Client(os.environ["FARLINE_CLUSTER"]) as client, farline.Group(client, "job") as group:
        table = client.create_table("t", [("n", "u8")], 1)
        work(group.join())
        group.run(work)
        return client.export(table)["n"].tolist() != [10]


conclude(shows)
