"""A group's fence holds for all the work of a generation, however that has reached another thread or task."""

import asyncio
import contextvars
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
    with farline.Group(client, name, silence_seconds=600) as group:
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


def is_fenced(change):
    try:
        change()
    except farline.GroupChangedError:
        return True
    return False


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
    """Hands the calls to another thread. The result lets that make them, and says which were fenced."""
    gate = threading.Event()
    answer = submit(send, lambda: gate.wait(PATIENCE) and {is_fenced(call) for call in calls})
    return lambda: gate.set() or answer.result(PATIENCE)


@pytest.mark.parametrize("way", [new_threads, executor, thread_pool, server])
@pytest.mark.parametrize("ending", [["join"], ["join", "join"], ["join", "close"], ["leave"]])
@pytest.mark.parametrize("is_older_than_group", [False, True])
def test_old_work_is_fenced_and_new_work_is_not(client, graph, group, way, ending, is_older_than_group):
    before = client.export(graph)
    if not is_older_than_group:
        group.join()
    with way() as send:
        group.join()
        calls = [group.check, group.barrier, group.close, lambda: group.apply(1, farline.Update())]
        finish_old = held_back(send, [*changes(client, graph), *calls, lambda: group.commit(1)])
        for call in ending:
            getattr(group, call)()
        finish_new = held_back(send, changes(client, graph))
        assert finish_old() == {True}
        assert np.array_equal(client.export(graph), before)
        assert finish_new() == {False}
    assert not any(map(is_fenced, changes(client, graph)))
    if ending[-1] == "join":
        group.commit(1)


@pytest.mark.parametrize("is_older_than_group", [False, True])
def test_a_thread_that_gets_its_work_unseen_is_fenced_until_it_names_the_generation(
    client, graph, group, is_older_than_group
):
    def stated(view):
        return [lambda it=it: group.work_for(view.generation) or it() for it in changes(client, graph)]

    if not is_older_than_group:
        group.join()
    with server(queue.SimpleQueue) as send:
        first = group.join()
        finishes = [held_back(send, changes(client, graph)) for _ in range(2)]
        for finish_old in finishes:
            group.join()
            assert finish_old() == {True}
        assert is_fenced(group.barrier) == is_older_than_group
        ends = group.run(lambda view: [held_back(send, stated(it))() for it in (view, first, view)])
        assert ends == [{False}, {True}, {False}]


def test_run_says_what_an_older_thread_with_unseen_work_must_do(client, graph, group):
    with server(queue.SimpleQueue) as send, pytest.raises(farline.InvalidError, match="work_for"):
        group.join()
        group.run(lambda _: held_back(send, changes(client, graph))())


def test_work_whose_generation_is_named_stays_old_whatever_it_takes_from_a_queue(client, graph, group):
    old, buffers = contextvars.copy_context(), queue.Queue()
    old.run(group.work_for, group.join().generation)
    group.join()
    buffers.put(bytearray(8))
    old.run(buffers.get)
    assert old.run(is_fenced, changes(client, graph)[0])


@pytest.mark.parametrize("is_a_job", [False, True])
def test_a_thread_that_has_taken_an_old_note_goes_on_once_it_has_waited_for_run(
    client, graph, group, is_a_job
):
    def member():
        notes.put(group.join())
        group.run(lambda _: None)

    notes, thread = queue.Queue(), threading.Thread(target=member)
    with executor() as send:
        wait_for_run = send(member).result if is_a_job else thread.start() or thread.join
        notes.get(timeout=PATIENCE)
        wait_for_run(PATIENCE)
    assert not is_fenced(changes(client, graph)[0])


def test_a_task_that_awaits_a_join_goes_on_but_its_earlier_tasks_do_not(client, graph, group):
    async def attempt(gate):
        await gate.wait()
        return is_fenced(changes(client, graph)[0])

    async def main():
        gate, tasks = asyncio.Event(), []
        for _ in range(3):
            await asyncio.to_thread(group.join)
            tasks.append(asyncio.create_task(attempt(gate)))
        gate.set()
        return await asyncio.gather(*tasks)

    assert asyncio.run(main()) == [True, True, False]


def test_run_gives_up_on_work_that_needs_a_thread_of_an_earlier_generation(client, graph, group):
    group.join()
    with server(queue.SimpleQueue) as send, pytest.raises(farline.GroupChangedError, match="start them anew"):
        group.run(lambda _: submit(send, changes(client, graph)[0]).result(PATIENCE))


def test_the_tasks_of_an_earlier_generation_are_fenced(client, graph, group):
    awaited, before = farline.AsyncClient(client), client.read(graph, [0, 1])["total"]

    async def add(vertex):
        return await awaited.update(farline.Update().add(vertex, graph.field("total"), 1))

    async def main():
        group.join()
        old = [*map(asyncio.create_task, [add(0), asyncio.to_thread(changes(client, graph)[0])])]
        group.join()
        return await asyncio.gather(*old, add(1), return_exceptions=True)

    assert [*map(type, asyncio.run(main()))] == [farline.GroupChangedError] * 2 + [farline.Outcome]
    assert list(client.read(graph, [0, 1])["total"] - before) == [0, 1]


def test_another_group_neither_lifts_nor_replaces_the_fence(client, graph, group, name):
    group.join()
    with farline.Group(client, f"{name}-inner") as inner:
        assert inner.committed() == (0, b"")
    with pytest.raises(farline.InvalidError, match="a client of its own"):
        inner.run(lambda _: None)
    client.drop_table(next(it for it in client.tables() if it.name.startswith(f"{name}/guard")))
    assert is_fenced(changes(client, graph)[0])


def test_a_transaction_that_only_reads_is_fenced_too(client, graph, group, name):
    group.join()
    farline.Group.remove(client, name)
    assert is_fenced(lambda: client.transact(lambda transaction: transaction.get(0, graph.field("label"))))


def test_a_result_counts_if_the_group_was_closed_though_close_has_failed(group, monkeypatch):
    close = group.close

    def close_unheard():
        close()
        raise farline.UnknownError("no answer came")

    monkeypatch.setattr(group, "close", close_unheard)
    assert group.run(lambda _: 7) == 7


def test_an_old_job_is_fenced_behind_a_new_one(client, graph, group):
    with server() as send:
        group.join()
        old = contextvars.copy_context()
        group.join()
        assert held_back(send, changes(client, graph))() == {False}
        assert old.run(held_back, send, changes(client, graph))() == {True}
        assert held_back(send, changes(client, graph))() == {False}


def test_a_buffer_that_is_borrowed_from_a_queue_passes_no_work_on(client, graph, group):
    def change():
        buffers.put(buffers.get())
        changes(client, graph)[0]()

    with new_threads() as send:
        group.join()
        buffers = queue.Queue()
        buffers.put(bytearray(8))
        finish_old = held_back(send, [change])
        group.join()
        assert [held_back(send, [change])(), finish_old(), held_back(send, [change])()] == [
            {False},
            {True},
            {False},
        ]


def test_the_callback_of_an_old_job_does_not_fence_its_caller(client, graph, group):
    group.join()
    old = Future()
    old.add_done_callback(lambda _: None)
    group.join()
    assert old.cancel() and not is_fenced(changes(client, graph)[0])


def test_the_main_thread_stays_fenced_after_another_has_left_until_it_leaves_too(client, graph, group):
    with executor() as send:
        send(group.join)
        assert send(group.leave).exception() is None
    assert is_fenced(changes(client, graph)[0])
    group.leave()
    assert not is_fenced(changes(client, graph)[0])


def test_a_job_that_has_named_its_generation_stays_in_it_after_a_wait(client, graph, group):
    def job(generation):
        group.work_for(generation)
        with executor() as send:
            send(group.join).result()
        return is_fenced(changes(client, graph)[0])

    with executor() as send:
        assert send(job, group.join().generation).result()


def test_a_job_that_was_handed_its_generation_stays_in_it_after_a_wait(client, graph, group):
    def job():
        with executor() as send:
            send(group.join).result()
        return is_fenced(changes(client, graph)[0])

    group.join()
    with executor() as send:
        assert send(job).result()


def test_the_callback_of_a_pools_job_belongs_to_that_job(client, graph, group):
    group.join()
    with ThreadPool(1) as pool:
        group.join()
        fenced, change = [], changes(client, graph)[0]
        pool.apply_async(int, callback=lambda _: fenced.append(is_fenced(change))).get(PATIENCE)
    assert fenced == [False]


@pytest.mark.parametrize("way", [executor, thread_pool])
def test_a_fresh_buffer_does_not_renew_a_pools_job(client, graph, group, way):
    with way() as send:
        group.join()
        buffers = queue.Queue()
        old = submit(send, lambda: buffers.get(timeout=PATIENCE) and is_fenced(changes(client, graph)[0]))
        group.join()
        buffers.put(bytearray(8))
        assert old.result(PATIENCE)


def test_a_thread_that_is_older_than_the_group_stays_fenced_once_that_has_finished(client, graph, group):
    with server(queue.SimpleQueue) as send:
        group.join()
        finish_old = held_back(send, changes(client, graph))
        group.run(lambda _: None)
        assert finish_old() == {True}
        assert held_back(send, [group.leave, *changes(client, graph)])() == {False}


def test_no_awaited_join_renews_a_task_that_earlier_work_has_started(client, graph, group):
    async def attempt(join):
        await join
        return is_fenced(changes(client, graph)[0])

    async def keep_joining():
        while await attempt(asyncio.to_thread(group.join)):
            pass

    async def main():
        gate = threading.Event()
        join = asyncio.get_running_loop().run_in_executor(None, lambda: gate.wait(PATIENCE) and group.join())
        bystander = asyncio.create_task(attempt(join))
        gate.set()
        assert [await attempt(join), await bystander] == [False, True]
        assert await asyncio.create_task(attempt(asyncio.to_thread(group.join)))
        with pytest.raises(farline.InvalidError, match="work_for"):
            await asyncio.create_task(keep_joining())

    group.join()
    asyncio.run(main())


@pytest.mark.parametrize("is_older_than_group", [False, True])
def test_an_old_job_that_is_put_back_stays_old(client, graph, group, is_older_than_group):
    jobs, change = queue.Queue(), changes(client, graph)[0]
    if not is_older_than_group:
        group.join()
    first, second = contextvars.copy_context(), contextvars.copy_context()
    group.join()
    jobs.put("old")
    job = first.run(jobs.get)
    group.join()
    jobs.put("new")
    assert second.run(jobs.get) == "new" and not second.run(is_fenced, change)
    for server in [first, second]:
        server.run(jobs.put, job)
        assert second.run(jobs.get) == "old" and second.run(is_fenced, change)


def test_a_buffer_that_is_put_back_renews_nobody_and_fences_no_server(client, graph, group):
    jobs, buffers, change = queue.Queue(), queue.Queue(), changes(client, graph)[0]
    group.join()
    old, server = contextvars.copy_context(), contextvars.copy_context()
    buffers.put(bytearray(8))
    jobs.put(1)
    server.run(lambda: (jobs.get(), buffers.put(buffers.get())))
    group.join()
    jobs.put(2)
    server.run(lambda: (jobs.get(), buffers.put(buffers.get())))
    assert not server.run(is_fenced, change)

    fresh = queue.Queue()
    fresh.put(bytearray(8))
    contextvars.copy_context().run(lambda: fresh.put(fresh.get()))
    old.run(fresh.get)
    assert old.run(is_fenced, change)


@pytest.mark.parametrize("kind", [queue.Queue, queue.LifoQueue, queue.PriorityQueue, asyncio.Queue])
def test_jobs_that_are_thrown_away_leave_nothing_behind(client, graph, group, kind):
    jobs, server = kind(), contextvars.copy_context()
    for _ in range(3):
        group.join()
        (jobs._queue if kind is asyncio.Queue else jobs.queue).clear()
        for partition in [0, 0, 1, 1]:
            jobs.put_nowait(partition)
        server.run(jobs.get_nowait)
        assert not server.run(is_fenced, changes(client, graph)[0])


def test_a_job_that_is_left_when_others_are_thrown_away_stays_old(client, graph, group):
    jobs, server = queue.Queue(), contextvars.copy_context()
    group.join()
    jobs.put(0), jobs.put(1)
    group.join()
    jobs.put(0), jobs.put(2)
    jobs.queue.remove(1)
    fenced = [(server.run(jobs.get), server.run(is_fenced, changes(client, graph)[0])) for _ in range(3)]
    assert fenced == [(0, True), (0, False), (2, False)]


FORKED_MEMBER = """
import os, sys, threading, farline

with farline.Client(sys.argv[1]) as client:
    table = client.open_table(sys.argv[2])
    client.load(table, 0, client.export(table))
if os.fork():
    sys.exit(os.waitstatus_to_exitcode(os.wait()[1]))
client = farline.Client(sys.argv[1])
group, joined, may_end = farline.Group(client, sys.argv[3]), threading.Event(), threading.Event()
steps = [group.join, group.join, joined.set, may_end.wait, group.leave]
threading.Thread(target=lambda: [step() for step in steps]).start()
joined.wait()
try:
    client.update(farline.Update().add(0, client.open_table(sys.argv[2]).field("total"), 1))
except farline.GroupChangedError:
    print("fenced")
finally:
    may_end.set()
"""


def test_the_thread_that_has_forked_a_member_is_fenced_in_it(cluster, graph, name):
    command = [sys.executable, "-c", FORKED_MEMBER, cluster, graph.name, f"{name}-forked"]
    assert subprocess.run(command, stdout=subprocess.PIPE, timeout=120, check=True).stdout == b"fenced\n"


def test_a_server_that_has_first_borrowed_a_buffer_follows_its_jobs(client, graph, group):
    def serve():
        job, buffer = jobs.get(), buffers.get()
        fenced = is_fenced(changes(client, graph)[0])
        buffers.put(buffer)
        if fenced:
            jobs.put(job)
        return fenced

    jobs, buffers, server = queue.Queue(), queue.Queue(), contextvars.Context()
    contextvars.Context().run(buffers.put, bytearray(8))
    server.run(lambda: buffers.put(buffers.get()))
    for _ in range(3):
        group.join()
        jobs.put(object())
        assert not server.run(serve)
    jobs.put("old")
    group.join()
    jobs.put("new")
    assert [server.run(serve) for _ in range(3)] == [True, False, True]


def test_a_job_may_make_one_that_its_thread_has_had_in_an_earlier_generation(client, graph, group):
    jobs, first, second = queue.Queue(), contextvars.Context(), contextvars.Context()
    group.join()
    for server in [first, second]:
        jobs.put(2), server.run(jobs.get)
    group.join()
    jobs.put(1)
    first.run(lambda: jobs.put(2 * jobs.get()))
    assert second.run(jobs.get) == 2 and not second.run(is_fenced, changes(client, graph)[0])


def test_a_buffer_that_an_old_job_has_made_fences_its_server_only_once(client, graph, group):
    def serve():
        jobs.get()
        buffer = bytearray(8) if buffers.empty() else buffers.get()
        fenced = is_fenced(changes(client, graph)[0])
        buffers.put(buffer)
        return fenced

    jobs, buffers, server, fenced = queue.Queue(), queue.Queue(), contextvars.Context(), []
    for _ in range(4):
        group.join()
        jobs.put(object())
        fenced.append(server.run(serve))
    assert not any(fenced[2:])
