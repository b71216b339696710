"""A program with 3 GiB forks eight times in a row during a long `update_each`, which ends as paused."""

import os
import threading
import time

from sandbox import conclude
from sandbox import farline as command


def shows():
    import farline

    def fork():
        while not is_over.wait(1):
            for child in [os.fork() or os._exit(0) for _ in range(8)]:
                os.waitpid(child, 0)

    command("up", "--nodes=3")
    with farline.Client(os.environ["FARLINE_CLUSTER"]) as client:
        table = client.create_table("t", [("n", "u8")], 10**6)
        heap, is_over, end = b"x" * (3 << 30), threading.Event(), time.monotonic() + 15
        rows = farline.Update().add(list(range(10**6)) * 8, table.field("n"), 1)
        threading.Thread(target=fork).start()
        try:
            while heap and time.monotonic() < end:
                client.update_each(rows)
        except farline.Error as error:
            return isinstance(error.__cause__ or error, farline.PausedError)
        finally:
            is_over.set()
        return False


conclude(shows)
