"""A job that was put back in its queue before a change counts as new in a thread whose last job was."""

import os
import queue
import threading

from sandbox import conclude
from sandbox import farline as command


def shows():
    import farline

    def serve():
        jobs.get(timeout=60)
        client.update(farline.Update().set(jobs.get(timeout=60), table.field("value"), 1))

    command("up", "--nodes=3")
    with farline.Client(os.environ["FARLINE_CLUSTER"]) as client, farline.Group(client, "job") as group:
        table, jobs = client.create_table("t", [("value", "u8")], 1), queue.LifoQueue()
        group.join()
        has_changed = threading.Event()
        thread = threading.Thread(target=lambda: has_changed.wait(60) and serve())
        thread.start()
        jobs.put(0)
        jobs.put(jobs.get())
        group.join()
        jobs.put("a new job")
        has_changed.set()
        thread.join()
        return client.read(table, 0)["value"] == 1


conclude(shows)
