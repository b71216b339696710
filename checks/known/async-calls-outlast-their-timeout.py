"""An AsyncClient's calls wait behind each other before their timeouts begin, and so commit long after them.

The timeout is 1 s, and all nodes are stopped for 6 s. Ten tasks await update_each with 20,000 rows, and one
more awaits a single update. All should have ended after about 1 s. With --control each task has 1,000 rows.
"""

import asyncio
import sys
import time

import farline
import numpy as np
from lab import Lab, main

ROWS = 1_000 if "--control" in sys.argv else 20_000


async def timed(call):
    began = time.monotonic()
    try:
        await call
        ending = "committed"
    except farline.Error as error:
        ending = type(error).__name__
    return round(time.monotonic() - began, 1), ending


async def send(lab, awaited, total):
    lab.pause(*lab.nodes)
    asyncio.get_running_loop().call_later(6, lab.resume, *lab.nodes)
    calls = [awaited.update_each(farline.Update().add(np.arange(ROWS), total, 1)) for _ in range(10)]
    return await asyncio.gather(*map(timed, [*calls, awaited.update(farline.Update().add(0, total, 1))]))


def story(_):
    with Lab(3, "--memory", "256MiB") as lab, farline.Client(lab.cluster) as client:
        total = client.create_table("totals", [("total", "i8")], ROWS).field("total")
        client.set_timeout(1)
        endings = asyncio.run(send(lab, farline.AsyncClient(client), total))
        seen = f"with a timeout of 1 s, the first call ended as {endings[0]} and the last as {endings[-1]}"
        return max(endings)[0] > 3, seen


main(story)
