"""One member of a drawn loop of tasks, for test_loops.py. It suffers its fault at a drawn call."""

import asyncio
import faulthandler
import itertools
import os
import random
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor, as_completed

import farline

STAGES, PARTITIONS, TASKS_MAX, JOBS = 3, 4, 6, 3
CELLS = STAGES * 8 * TASKS_MAX


def draw_loop(seed):
    """For each stage, its steps: what to do, under which key, and with which cells."""
    draw, cells = random.Random(seed), itertools.count(0, TASKS_MAX)

    def step(kind, key):
        first = next(cells)
        return (
            kind,
            key,
            range(first, first + (PARTITIONS if kind == "apply" else draw.randint(1, TASKS_MAX))),
        )

    setup, stages = step("tasks", "setup"), []
    for stage in range(STAGES):
        steps = [step("tasks", (stage, sweep)) for sweep in range(draw.randint(1, 3))]
        steps += [step("apply", stage), ("sum", None, ()), ("forget", None, ())][: draw.randint(0, 3)]
        draw.shuffle(steps)
        stages.append(steps)
    return setup, stages


def main(cluster, name, seed, manner, fault, fault_call):
    client, calls, pool = farline.Client(cluster), itertools.count(), ThreadPoolExecutor(4 * JOBS)
    table = client.open_table(name)
    done, latest, late = map(table.field, ["done", "latest", "late"])
    setup, stages = draw_loop(seed)

    def strike():
        print(fault, flush=True)
        if fault != "join":
            os.kill(os.getpid(), signal.SIGKILL if fault == "kill" else signal.SIGSTOP)

    def count_call():
        """Half of the faults come before a call, and half in the midst of it."""
        if next(calls) == int(fault_call) // 2:
            threading.Timer(0.0005, strike).start() if int(fault_call) % 2 else strike()

    def call(function, *arguments, **named):
        count_call()
        return function(*arguments, **named)

    def if_late(view):
        """It holds only once a later generation has begun, so the fence must never let it commit."""
        return farline.Update().require(0, latest, ">", view.generation).add(0, late, 1)

    def serve(view, key, cells, job):
        while (task := call(view.claim, f"tasks-{job}", len(cells), round=key)) is not None:
            time.sleep(0.01)
            call(view.client.update, if_late(view))
            call(view.finish, f"tasks-{job}", task, farline.Update().add(cells[task], done, 100**job))

    async def serve_awaited(view, key, cells, job):
        loop, awaited = asyncio.get_running_loop(), farline.AsyncClient(view.client)

        def aside(*arguments, **named):
            return loop.run_in_executor(pool, lambda: call(*arguments, **named))

        while (task := await aside(view.claim, f"tasks-{job}", len(cells), round=key)) is not None:
            await asyncio.sleep(0.01)
            await call(awaited.update, if_late(view))
            await aside(view.finish, f"tasks-{job}", task, farline.Update().add(cells[task], done, 100**job))

    async def all_serve(*step):
        await asyncio.gather(*(serve_awaited(*step, job) for job in range(JOBS)))

    def take(view, kind, key, cells):
        if kind == "tasks" and manner == "asyncio":
            asyncio.run(all_serve(view, key, cells))
        elif kind == "tasks":
            # After a failure, the other jobs are left running.
            for job in as_completed([pool.submit(serve, view, key, cells, job) for job in range(JOBS)]):
                job.result()
        elif kind == "apply":
            for partition in view.partitions:
                call(view.apply, (key, partition), farline.Update().add(cells[partition], done, 1))
        elif kind == "sum":
            assert call(view.all_reduce, len(view.partitions)) == PARTITIONS
        else:
            call(view.exchange, {0: b"parcel"}, keep="parcels")
            call(view.forget, "parcels")

    def work(view):
        call(view.client.update, farline.Update().max(0, latest, view.generation))
        take(view, *setup)
        for stage in range(view.stage, STAGES):
            for step in stages[stage]:
                take(view, *step)
            call(view.commit, stage + 1)

    farline.Group(client, name, PARTITIONS, inputs=seed, min_members=3, silence_seconds=1).run(work)


if __name__ == "__main__":
    faulthandler.dump_traceback_later(100)
    main(*sys.argv[1:])
