"""A loop of ten rounds keeps its place in a record. A change before the second has a round left out."""

import os

from sandbox import conclude
from sandbox import farline as command


def shows():
    import farline

    def work(view):
        for turn in range(int(client.read(table, [10])["n"][0]), 10):
            if (view.generation, turn) == (1, 1):
                return
            for task in group.tasks("tasks", 1):
                group.finish("tasks", task, farline.Update().add(turn, table.field("n"), 1))
            group.forget("tasks")
            client.update(farline.Update().set(10, table.field("n"), turn + 1))
        group.commit(1)

    command("up", "--nodes=3")
    with farline.Client(os.environ["FARLINE_CLUSTER"]) as client, farline.Group(client, "job") as group:
        table = client.create_table("t", [("n", "u8")], 11)
        work(group.join())
        group.run(work)
        return 0 in client.export(table)["n"]


conclude(shows)
