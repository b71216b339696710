"""An awaited call's timeout begins when it is made, whatever it has to wait behind."""

import asyncio
import time

import numpy as np
from conftest import stopped

import farline

ROWS, CALLS = 20_000, 15


def test_awaited_calls_do_not_wait_for_each_other_s_timeouts():
    with farline.LocalCluster(3) as cluster, farline.Client(cluster) as client:
        totals = client.create_table("totals", [("total", "i8")], ROWS + 1)
        with farline.Client(cluster) as other:
            news = other.create_table("news", [("total", "i8")], 1)
        awaited, total = farline.AsyncClient(client), totals.field("total")

        async def main():
            calls = [
                awaited.update_each(farline.Update().add(np.arange(ROWS), total, 1)) for _ in range(CALLS)
            ]
            calls += [awaited.read(news, 0) for _ in range(CALLS)]
            calls.append(awaited.update(farline.Update().add(ROWS, total, 1)))
            return await asyncio.gather(*calls, return_exceptions=True)

        client.set_timeout(1)
        with stopped(cluster):
            began = time.monotonic()
            endings = asyncio.run(main())
            # One after another, each kind would take 15 s.
            assert time.monotonic() - began < 8
        assert all(isinstance(ending, farline.Error) for ending in endings)
        assert all(isinstance(ending, farline.TimedOutError) for ending in endings[CALLS:])
        client.set_timeout(60)
        assert asyncio.run(awaited.update(farline.Update().add(ROWS, total, 10)))
        assert client.read(totals, ROWS)["total"] == 10
