"""A view belongs to its generation, whichever thread or task has it and however it has got there."""

import asyncio
import queue
import subprocess
import sys
import threading
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from multiprocessing.pool import ThreadPool

import numpy as np
import pytest

import farline

PATIENCE = 60


@pytest.fixture
def group(client, name):
    with farline.Group(client, name, inputs=(), silence_seconds=600) as group:
        yield group


def changes(client, graph):
    total = graph.field("total")
    return [
        lambda: client.update(farline.Update().add(0, total, 1)),
        lambda: client.update_each(farline.Update().add([0, 1], total, 1)),
        lambda: client.load(graph, 0, np.zeros(5, graph.dtype)),
        lambda: client.load_scattered(graph, [3], np.zeros(1, graph.dtype)),
        lambda: client.transact(lambda transaction: transaction.add(0, total, 1)),
    ]


def ending_of(change):
    try:
        change()
    except farline.GroupChangedError:
        return "fenced"
    except farline.InvalidError as error:
        assert "must go through the view" in str(error) or "another thread has left" in str(error)
        return "plain"
    return "done"


def endings(calls):
    return {ending_of(call) for call in calls}


@contextmanager
def new_threads():
    yield lambda job: threading.Thread(target=job).start()


@contextmanager
def executor():
    with ThreadPoolExecutor(1) as pool:
        yield pool.submit


@contextmanager
def thread_pool():
    with ThreadPool(1) as pool:
        yield pool.apply_async


@contextmanager
def server(kind=queue.Queue):
    jobs = kind()
    threading.Thread(target=lambda: [job() for job in iter(jobs.get, None)], daemon=True).start()
    yield jobs.put
    jobs.put(None)


def simple_server():
    return server(queue.SimpleQueue)


def submit(send, job):
    def run():
        try:
            answer.set_result(job())
        except Exception as error:
            answer.set_exception(error)

    answer = Future()
    send(run)
    return answer


def held_back(send, calls):
    """Hands the calls to another thread. The result lets that make them, and says how they ended."""
    gate = threading.Event()
    answer = submit(send, lambda: gate.wait(PATIENCE) and endings(calls))
    return lambda: gate.set() or answer.result(PATIENCE)


@pytest.mark.parametrize("way", [new_threads, executor, thread_pool, server, simple_server])
@pytest.mark.parametrize("ending", [["join"], ["join", "join"], ["join", "close"], ["leave"]])
@pytest.mark.parametrize("is_older_than_group", [False, True])
def test_old_work_is_fenced_and_new_work_is_not(client, graph, group, way, ending, is_older_than_group):
    before = client.export(graph)
    if not is_older_than_group:
        group.join()
    with way() as send:
        old = new = group.join()
        calls = [old.check, old.barrier, old.close, lambda: old.apply(1, farline.Update())]
        calls += [lambda: old.commit(1), lambda: old.claim("q", 1, round=0), lambda: old.finish("q", 0)]
        finish_old = held_back(send, [*changes(old.client, graph), *calls])
        for call in ending:
            new = new.close() if call == "close" else getattr(group, call)()
        assert finish_old() == {"fenced"}
        assert np.array_equal(client.export(graph), before)
        if new:
            assert held_back(send, changes(new.client, graph))() == {"done"}
            assert new.apply(1, farline.Update()).now and new.claim("q", 1, round=0) == 0
            assert new.finish("q", 0).now
            new.commit(1)
        assert held_back(send, changes(client, graph))() == {"plain"}


def test_the_plain_client_only_reads_until_its_thread_has_left(client, graph, group):
    before, awaited = client.export(graph), farline.AsyncClient(client)
    update = farline.Update().add([0, 1], graph.field("total"), 1)
    calls = changes(client, graph)
    calls += [lambda it=it: asyncio.run(it(update)) for it in (awaited.update, awaited.update_each)]
    with executor() as send:
        group.join()
        assert endings(calls) == held_back(send, calls)() == {"plain"}
        assert np.array_equal(client.export(graph), before)
        send(group.leave).result()
        assert held_back(send, calls)() == {"done"}
        assert "done" not in endings(calls)
    group.leave()
    assert endings(calls) == {"done"}


def test_a_refusal_that_a_thread_swallows_fails_the_next_collective_call(client, graph, group):
    def work(view):
        with executor() as send:
            send(changes(client, graph)[0])
        view.commit(1)

    with pytest.raises(farline.InvalidError, match="view"):
        group.run(work)
    assert group.committed()[0] == 0


def test_a_fresh_buffer_does_not_renew_an_old_job(graph, group):
    buffers, change = queue.Queue(), changes(group.join().client, graph)[0]
    with new_threads() as send:
        old = submit(send, lambda: buffers.get(timeout=PATIENCE) and ending_of(change))
        group.join()
        buffers.put(bytearray(8))
        assert old.result(PATIENCE) == "fenced"


@pytest.mark.parametrize("kind", [queue.Queue, queue.LifoQueue])
@pytest.mark.parametrize("is_put_back", [False, True])
def test_a_new_thread_does_not_renew_an_old_job(graph, group, kind, is_put_back):
    jobs = kind()
    for age in ["old", "new"]:
        jobs.put((age, changes(group.join().client, graph)[0]))
        if is_put_back and age == "old":
            jobs.put(jobs.get())
    with new_threads() as send:
        ended = submit(send, lambda: {age: ending_of(change) for age, change in (jobs.get(), jobs.get())})
        assert ended.result(PATIENCE) == {"old": "fenced", "new": "done"}


def test_the_tasks_of_an_earlier_generation_are_fenced(client, graph, group):
    before = client.read(graph, [0, 1])["total"]

    async def main():
        tasks = []
        for vertex in range(2):
            view, update = group.join(), farline.Update().add(vertex, graph.field("total"), 1)
            awaited = farline.AsyncClient(view.client)
            calls = awaited.update(update), awaited.update_each(update)
            tasks += map(asyncio.create_task, [*calls, asyncio.to_thread(view.client.update, update)])
        return await asyncio.gather(*tasks, return_exceptions=True)

    assert [*map(type, asyncio.run(main())[:3])] == [farline.GroupChangedError] * 3
    assert list(client.read(graph, [0, 1])["total"] - before) == [0, 3]


def test_a_long_awaited_array_stays_with_its_view_among_other_calls(client, graph, group):
    before, view, rows = client.read(graph, 0)["total"], group.join(), 300_000

    async def main():
        update = farline.Update().add(np.zeros(rows, int), graph.field("total"), 1)
        task = asyncio.create_task(farline.AsyncClient(view.client).update_each(update))
        while not task.done():
            await farline.AsyncClient(client).read(graph, 0)
        return task.result()

    assert asyncio.run(main())["committed"].all()
    assert client.read(graph, 0)["total"] - before == rows


def test_run_gives_up_on_work_that_keeps_an_earlier_view(graph, group):
    old = group.join()
    with pytest.raises(farline.Error, match="view"):
        group.run(lambda _: changes(old.client, graph)[0]())


def test_run_does_not_join_again_after_its_work_has_left(group):
    with pytest.raises(farline.GroupChangedError):
        group.run(lambda view: group.leave() if view.generation == 1 else None)


def test_another_group_neither_lifts_nor_replaces_the_fence(client, graph, group, name):
    view = group.join()
    with farline.Group(client, f"{name}-inner", inputs=()) as inner:
        assert inner.committed() == (0, b"")
    with pytest.raises(farline.InvalidError, match="a client of its own"):
        inner.run(lambda _: None)
    client.drop_table(next(it for it in client.tables() if it.name.startswith(f"{name}/guard")))
    assert ending_of(changes(view.client, graph)[0]) == "fenced"
    assert ending_of(changes(client, graph)[0]) == "plain"


def test_a_transaction_that_only_reads_is_fenced_too(client, graph, group, name):
    view = group.join()
    farline.Group.remove(client, name)
    assert ending_of(lambda: view.client.transact(lambda it: it.get(0, graph.field("label")))) == "fenced"


def test_a_result_counts_if_the_group_was_closed_though_close_has_failed(group, monkeypatch):
    close = farline.View.close

    def close_unheard(view):
        close(view)
        raise farline.UnknownError("no answer came")

    monkeypatch.setattr(farline.View, "close", close_unheard)
    assert group.run(lambda _: 7) == 7


FORKED_MEMBER = """
import os, sys, threading, farline

with farline.Client(sys.argv[1]) as client:
    table = client.open_table(sys.argv[2])
    client.load(table, 0, client.export(table))
if os.fork():
    sys.exit(os.waitstatus_to_exitcode(os.wait()[1]))
client = farline.Client(sys.argv[1])
group, joined, may_end = farline.Group(client, sys.argv[3], inputs=()), threading.Event(), threading.Event()
steps = [group.join, group.join, joined.set, may_end.wait, group.leave]
threading.Thread(target=lambda: [step() for step in steps]).start()
joined.wait()
try:
    client.update(farline.Update().add(0, client.open_table(sys.argv[2]).field("total"), 1))
except farline.InvalidError:
    print("fenced")
finally:
    may_end.set()
"""


def test_the_thread_that_has_forked_a_member_is_fenced_in_it(cluster, graph, name):
    command = [sys.executable, "-c", FORKED_MEMBER, cluster, graph.name, f"{name}-forked"]
    assert subprocess.run(command, stdout=subprocess.PIPE, timeout=120, check=True).stdout == b"fenced\n"
