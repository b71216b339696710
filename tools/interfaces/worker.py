"""Times one feature through Python, for table.py. It does, takes and prints what worker.rs does.

A fourth argument is a number of threads. Each has its own client, unless a fifth is "shared".
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

import farline
import numpy as np
from numpy.typing import NDArray

SET, LENGTH_MAX = 7, 15


class Worker:
    """Each feature is a method, which makes one call. `moves` says how many items that was."""

    def __init__(self, client: farline.Client, size: int) -> None:
        self.client, self.size, self.random = client, size, np.random.default_rng()
        self.graph = client.open_table("graph")
        self.label, self.weight, self.total = map(self.graph.field, ["label", "weight", "total"])
        self.pending: farline.PendingUpdates | None = None
        self.records = np.ones(size * self.graph.dtype.itemsize, np.uint8).view(self.graph.dtype)

    def ids(self, count: int, share: int = 1) -> NDArray[np.uint64]:
        return self.random.integers(self.graph.record_count // share, size=count, dtype=np.uint64)

    def read(self) -> None:
        self.client.read(self.graph, self.ids(self.size))

    def read_each(self) -> None:
        self.client.read_each(self.graph, self.ids(SET * self.size), SET)

    def snapshot(self) -> None:
        self.client.snapshot_of(self.graph).read(self.graph, self.ids(self.size))

    def update(self) -> None:
        assert self.client.update(farline.Update().add(self.ids(self.size), self.total, 1))

    def update_each(self) -> None:
        update = farline.Update().add(self.ids(self.size), self.weight, 1)
        self.client.update_each(update.add(self.ids(self.size), self.total, -1))

    def varying(self) -> None:
        lengths = self.random.integers(1, LENGTH_MAX + 1, size=self.size)
        update = farline.Update().add(self.ids(self.size), self.weight, 1)
        self.client.update_each(update.add(self.ids(int(lengths.sum())), self.total, 1).with_lengths(lengths))

    def transact(self) -> None:
        ids = self.ids(self.size)
        self.client.transact(lambda it: it.set(ids, self.weight, it.get(ids, self.weight) + 1))

    def moves(self) -> int:
        vertices, new = self.ids(self.size), self.ids(self.size, 100)
        ids = np.concatenate([vertices, new, self.ids((SET - 2) * self.size)])
        found = self.client.read(self.graph, ids)[: self.size]
        committed = int(self.pending.result()["committed"].sum()) if self.pending else 0
        old, amounts = found["label"], found["weight"]
        moves = farline.Update().require(vertices, self.label, "==", old).set(vertices, self.label, new)
        moves.add(old, self.total, -amounts).add(new, self.total, amounts)
        self.pending = self.client.submit_update_each(moves)
        return committed

    def load(self) -> None:
        self.client.load(self.graph, 0, self.records)

    def export(self) -> None:
        self.client.export_to(self.graph, lambda *_: None)


def main(feature: str, size: str, seconds: str, threads: str = "1", clients: str = "own") -> None:
    shared = farline.Client() if clients == "shared" else None
    calls = [getattr(Worker(shared or farline.Client(), int(size)), feature) for _ in range(int(threads))]
    for call in calls:
        call()
    started, cpu_before = time.perf_counter(), time.process_time()

    def work(thread: int) -> int:
        items, end = 0, started + float(seconds)
        while time.perf_counter() < end:
            done = calls[thread]()
            items += int(size) if done is None else done
        return items

    with ThreadPoolExecutor(len(calls)) as pool:
        others = pool.map(work, range(1, len(calls)))
        items = work(0) + sum(others)
    print(items, time.perf_counter() - started, time.process_time() - cpu_before)


if __name__ == "__main__":
    main(*sys.argv[1:])
