"""A thread that new work has started counts as new, even with a job that old work has left in a queue."""

import os
import queue
import threading

from sandbox import conclude
from sandbox import farline as command


def shows():
    import farline

    def serve():
        client.update(farline.Update().set(jobs.get(timeout=60), table.field("value"), 1))

    command("up", "--nodes=3")
    with farline.Client(os.environ["FARLINE_CLUSTER"]) as client, farline.Group(client, "job") as group:
        table, jobs = client.create_table("t", [("value", "u8")], 1), queue.Queue()
        group.join()
        jobs.put(0)
        group.join()
        thread = threading.Thread(target=serve)
        thread.start()
        thread.join()
        return client.read(table, 0)["value"] == 1


conclude(shows)
