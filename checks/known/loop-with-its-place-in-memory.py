"""A loop of ten rounds that are all alike keeps its place in memory, and loses three after a change."""

import os

from sandbox import conclude
from sandbox import farline as command


def shows():
    import farline

    rounds = list(range(10))

    def work(view):
        while rounds:
            if (view.generation, rounds[0]) == (1, 3):
                return
            for task in group.tasks("tasks", 1):
                group.finish("tasks", task, farline.Update().add(0, table.field("n"), 1))
            group.forget("tasks")
            rounds.pop(0)
        group.commit(1)

    command("up", "--nodes=3")
    with farline.Client(os.environ["FARLINE_CLUSTER"]) as client, farline.Group(client, "job") as group:
        table = client.create_table("t", [("n", "u8")], 1)
        work(group.join())
        group.run(work)
        return client.export(table)["n"].tolist() != [10]


conclude(shows)
