"""Bug 89: the client's own work on a very large read counts as a pause, so a transaction that makes one never commits."""
import os

from sandbox import conclude, farline as command

RECORDS = 8_000_000


def shows():
    import farline, numpy as np

    command("up", "--nodes=3", "--memory=1GiB")
    with farline.Client(os.environ["FARLINE_CLUSTER"]) as client:
        table = client.create_table("t", [("value", "u8")], RECORDS)

        def body(transaction):
            transaction.fetch(table, np.arange(RECORDS))
            transaction.set(0, table.field("value"), 1)

        try:
            client.transact(body)
        except farline.PausedError as error:
            print(error)
            return True
    return False


conclude(shows)
