"""A thread with an old job counts as new once it has taken a buffer that new work has put in a queue."""

import os
import queue
import threading

from sandbox import conclude
from sandbox import farline as command


def shows():
    import farline

    def job():
        buffers.get(timeout=60)
        client.update(farline.Update().set(0, table.field("value"), 1))

    command("up", "--nodes=3")
    with farline.Client(os.environ["FARLINE_CLUSTER"]) as client, farline.Group(client, "job") as group:
        table, buffers = client.create_table("t", [("value", "u8")], 1), queue.Queue()
        group.join()
        thread = threading.Thread(target=job)
        thread.start()
        group.join()
        buffers.put(bytearray(8))
        thread.join()
        return client.read(table, 0)["value"] == 1


conclude(shows)
