"""A thread that is older than the first `join` overwrites the result of `run` with an old job."""

import contextlib
import os
import queue
import threading

from sandbox import conclude
from sandbox import farline as command


def shows():
    import farline

    def put(value):
        client.update(farline.Update().set(0, table.field("n"), value))

    def serve():
        value = jobs.get()
        is_over.wait()
        with contextlib.suppress(farline.GroupChangedError):
            put(value)

    command("up", "--nodes=3")
    with farline.Client(os.environ["FARLINE_CLUSTER"]) as client, farline.Group(client, "job") as group:
        table = client.create_table("t", [("n", "u8")], 1)
        jobs, is_over, pool = queue.SimpleQueue(), threading.Event(), threading.Thread(target=serve)
        pool.start()
        group.join()
        jobs.put(111)
        group.run(lambda _: put(222))
        is_over.set()
        pool.join()
        return client.export(table)["n"].tolist() != [222]


conclude(shows)
