"""What is left of bug 172: a thread that gets its jobs unseen is trusted again, though it has an old one."""

import os
import queue
import threading
from contextlib import suppress

from sandbox import conclude
from sandbox import farline as command


def shows():
    import farline

    command("up", "--nodes=3")
    with farline.Client(os.environ["FARLINE_CLUSTER"]) as client, farline.Group(client, "job") as group:
        table = client.create_table("t", [("generation", "u8")], 1)
        jobs, turns, ends = (queue.SimpleQueue() for _ in range(3))

        def serve():
            for generation in iter(jobs.get, None):
                turns.get()
                with suppress(farline.GroupChangedError):
                    client.update(farline.Update().set(0, table.field("generation"), generation))
                ends.put(None)

        threading.Thread(target=serve, daemon=True).start()
        first = group.join().generation
        for job in (first, first, None):
            jobs.put(job)
        for _ in range(2):
            group.join()
            turns.put(None)
            ends.get(timeout=60)
        return client.read(table, 0)["generation"] == first


conclude(shows)
