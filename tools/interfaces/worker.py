"""Times one feature through Python, for table.py. It does, takes and prints what worker.rs does."""

import asyncio
import itertools
import os
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import farline
import numpy as np
from features import LENGTH_MAX, LIMIT, MEMBERS, RECORD, TASKS_AWAITED, THREADS, Ids, Records

SET, TASKS = 7, 10_000


class Pool:
    """The ids to draw."""

    def __init__(self) -> None:
        self.ids, self.drawn, self.lock = np.fromfile("ids", np.uint64), 0, threading.Lock()

    def draw(self, count: int) -> Ids:
        with self.lock:
            start, self.drawn = self.drawn % (len(self.ids) // 2), self.drawn + count
        return self.ids[start : start + count]


def check(found: Records, ids: Ids) -> None:
    assert (found["id"] == ids).all()


class Worker:
    """Each feature is a method, which makes one call. `moves` says how many items that was."""

    def __init__(self, client: farline.Client, pool: Pool, feature: str, manner: str) -> None:
        self.client, self.pool, self.graph = client, pool, client.open_table("graph")
        fields = map(self.graph.field, ["id", "label", "weight", "total", "count", "low", "high"])
        self.id, self.label, self.weight, self.total, self.count, self.low, self.high = fields
        self.pending: farline.PendingUpdates | None = None
        self.records = np.fromfile("records", RECORD) if feature == "load" else np.empty(0, RECORD)
        if manner == "group":
            view = farline.Group(client, "timed", MEMBERS, inputs=feature, min_members=MEMBERS).join()
            assert view is not None
            self.view = view

    def additions(self, ids: Ids) -> farline.Update:
        return farline.Update().add(ids, self.total, 1)

    def commit_each(self, update: farline.Update) -> None:
        assert self.client.update_each(update)["committed"].all()

    def read(self, ids: Ids) -> None:
        check(self.client.read(self.graph, ids), ids)

    def fields(self, ids: Ids) -> None:
        check(self.client.read(self.graph, ids, ["id"]), ids)

    def range(self, ids: Ids) -> None:
        bounds = int(ids[0]) // 2, int(ids[0]) // 2 + len(ids)
        check(self.client.read(self.graph, range(*bounds)), np.arange(*bounds, dtype=np.uint64))

    def read_each(self, ids: Ids) -> None:
        ids = self.pool.draw(SET * len(ids))
        check(self.client.read_each(self.graph, ids, SET), ids)

    def snapshot(self, ids: Ids) -> None:
        check(self.client.snapshot_of(self.graph).read(self.graph, ids), ids)

    def update(self, ids: Ids) -> None:
        assert self.client.update(self.additions(ids))

    def update_each(self, ids: Ids) -> None:
        self.commit_each(self.additions(self.pool.draw(len(ids))).add(ids, self.weight, 1))

    def varying(self, ids: Ids) -> None:
        lengths = 1 + ids % LENGTH_MAX
        update = farline.Update().add(ids, self.weight, 1)
        self.commit_each(update.add(self.pool.draw(int(lengths.sum())), self.total, 1).with_lengths(lengths))

    def bounded(self, ids: Ids) -> None:
        self.client.update_each(farline.Update().require(ids, self.count, "<", LIMIT).add(ids, self.count, 1))

    def min_max(self, ids: Ids) -> None:
        values = self.pool.draw(len(ids))
        self.commit_each(farline.Update().min(ids, self.low, values).max(ids, self.high, values))

    def fetch_add(self, ids: Ids) -> None:
        update, seen = farline.Update(), np.zeros(len(ids), bool)
        receipt = update.fetch_add(np.zeros_like(ids), self.count, 1)
        self.commit_each(update)
        seen[receipt.values().data - (self.pool.drawn - len(ids))] = True
        assert seen.all()

    def transact(self, ids: Ids) -> None:
        def increment(transaction: farline.Transaction) -> None:
            assert (transaction.get(ids, self.id) == ids).all()
            transaction.add(ids, self.weight, 1)

        self.client.transact(increment)

    def moves(self, new: Ids) -> int:
        ids = self.pool.draw(SET * len(new))
        check(found := self.client.read(self.graph, ids), ids)
        earlier = int(self.pending.result()["committed"].sum()) if self.pending else 0
        vertices, old, amounts = (it[: len(new)] for it in (ids, found["label"], found["weight"]))
        moves = farline.Update().require(vertices, self.label, "==", old).set(vertices, self.label, new)
        moves.add(new, self.total, amounts).add(old, self.total, -amounts)
        self.pending = self.client.submit_update_each(moves)
        return earlier

    def load(self, ids: Ids) -> None:
        self.client.load(self.graph, 0, self.records[: len(ids)])

    def export(self, ids: Ids) -> None:
        ends = [0]

        def check_piece(_: int, records: Records) -> None:
            ends.append(ends[-1] + len(records))
            check(records, np.arange(ends[-2], ends[-1], dtype=np.uint64))

        self.client.export_to(self.graph, check_piece)
        assert ends[-1] == len(ids)

    def grow(self, ids: Ids) -> None:
        self.client.grow_table(self.graph, self.graph.record_count + len(ids))

    def checkpoint(self, _: Ids) -> None:
        self.client.checkpoint()

    def restore(self, _: Ids) -> None:
        farline.restore(checkpoint=os.environ["CHECKPOINT"], force=True)

    def barrier(self, _: Ids) -> None:
        self.view.barrier()

    def all_reduce(self, ids: Ids) -> None:
        assert (self.view.all_reduce(ids) == MEMBERS * ids).all()

    def exchange(self, ids: Ids) -> None:
        sent = ids.tobytes()
        received = self.view.exchange(dict.fromkeys(range(MEMBERS), sent))
        assert [parcel.bytes for parcel in received] == MEMBERS * [sent]

    def tasks(self, ids: Ids) -> None:
        task = self.view.claim("tasks", TASKS, round=0)
        assert task is not None and self.view.finish("tasks", task, self.additions(ids)).now

    def apply(self, ids: Ids) -> None:
        assert self.view.apply((os.getpid(), self.pool.drawn), self.additions(ids)).now

    async def await_all(self, feature: str, calls: Callable[[], Iterator[Ids]]) -> int:
        client = farline.AsyncClient(self.client)

        async def work() -> int:
            items = 0
            for ids in calls():
                if feature == "read":
                    check(await client.read(self.graph, ids), ids)
                else:
                    assert await client.update(self.additions(ids))
                items += len(ids)
            return items

        return sum(await asyncio.gather(*(work() for _ in range(TASKS_AWAITED))))


def main(folder: str, feature: str, size: str, seconds: str, least_calls: str, manner: str) -> None:
    os.chdir(folder)
    pool, shared = Pool(), farline.Client() if manner == "shared" else None
    threads = THREADS if manner in ("own", "shared") else 1
    workers = [Worker(shared or farline.Client(), pool, feature, manner) for _ in range(threads)]
    for worker in workers:
        getattr(worker, feature)(pool.draw(int(size)))
    started, cpu_before = time.perf_counter(), time.process_time()

    def calls() -> Iterator[Ids]:
        count, least, end = int(size), int(least_calls), started + float(seconds)
        turns = itertools.takewhile(lambda it: it < least or time.perf_counter() < end, itertools.count())
        return (pool.draw(count) for _ in turns)

    def work(worker: Worker) -> int:
        call: Callable[[Ids], Any] = getattr(worker, feature)
        return sum(len(ids) if (done := call(ids)) is None else done for ids in calls())

    first = workers[0]
    with ThreadPoolExecutor(threads) as executor:
        others = executor.map(work, workers[1:])
        own = asyncio.run(first.await_all(feature, calls)) if manner == "awaited" else work(first)
        print(own + sum(others), time.perf_counter() - started, time.process_time() - cpu_before, pool.drawn)
    if first.pending:
        first.pending.result()
    if manner == "group":
        first.view.close()


if __name__ == "__main__":
    main(*sys.argv[1:])
