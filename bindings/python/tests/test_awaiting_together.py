"""No call holds up another of its client, or takes from its time."""

import asyncio
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import numpy as np
import pytest
from conftest import stopped

import farline

ROWS = 50_000
"""More than a client has in flight."""
LONG_SECONDS = 40
SOON_SECONDS = LONG_SECONDS / 2


@pytest.fixture
def cluster():
    with farline.LocalCluster(3) as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    with farline.Client(cluster, timeout_seconds=LONG_SECONDS, resend_after_pause=True) as client:
        yield client


@pytest.fixture
def table(client):
    table = client.create_table("totals", [("total", "i8")], ROWS, counters=["total"])
    assert client.update(add(table, 0, 0))
    return table


@pytest.fixture
def awaited(client):
    return farline.AsyncClient(client)


def add(table, ids, amount=1):
    return farline.Update().add(ids, table.field("total"), amount)


def news(cluster):
    with farline.Client(cluster) as other:
        return other.create_table("news", [("total", "i8")], 1)


async def begin(call):
    task = asyncio.ensure_future(call)
    await asyncio.sleep(0.3)
    return task


async def assert_times_out_soon(client, call):
    client.set_timeout(1)
    began = time.monotonic()
    with pytest.raises(farline.TimedOutError):
        await call
    assert time.monotonic() - began < SOON_SECONDS


@contextmanager
def kept_by_another_thread(client):
    barrier = threading.Barrier(2)
    with ThreadPoolExecutor() as pool:
        pool.submit(client.transact, lambda _: (barrier.wait(), barrier.wait(LONG_SECONDS)))
        barrier.wait()
        yield
        barrier.wait()


def test_arrays_that_have_waited_keep_the_rest_of_their_time(cluster, client, awaited, table):
    async def main():
        with stopped(cluster):
            client.submit_update_each(add(table, np.arange(1 << 14), 0))
            with kept_by_another_thread(client):
                calls = asyncio.gather(*(awaited.update_each(add(table, np.arange(ROWS))) for _ in range(5)))
                await asyncio.sleep(2)
            await asyncio.sleep(1.5)
        return await calls

    assert all(outcomes["committed"].all() for outcomes in asyncio.run(main()))
    assert (client.export(table)["total"] == 5).all()


def test_reads_go_on_while_a_long_array_waits_for_a_third_machine(client, awaited, table):
    async def main():
        array = await begin(awaited.update_each(add(table, np.arange(20 * ROWS) % ROWS)))
        assert (await asyncio.wait_for(awaited.read(table, 0), SOON_SECONDS))["total"] == 0
        assert not array.done()

    os.kill(client.status()["nodes"][2]["pid"], signal.SIGKILL)
    asyncio.run(main())


def test_a_call_ends_at_its_deadline_whatever_the_others_wait_for(cluster, client, awaited, table):
    ids, unknown = np.arange(ROWS), news(cluster)
    calls = [
        lambda: awaited.update_each(add(table, ids)),
        lambda: awaited.read_each(table, ids, np.ones(ROWS, int)),
        lambda: awaited.read(unknown, 0),
    ]

    async def main():
        with stopped(cluster):
            patient = [await begin(call()) for call in calls]
            for call in calls:
                await assert_times_out_soon(client, call())
        return await asyncio.gather(*patient)

    outcomes, records, record = asyncio.run(main())
    assert outcomes["committed"].all() and len(records) == ROWS and record["total"] == 0
    client.set_timeout(LONG_SECONDS)
    assert (client.export(table)["total"] == 1).all()


def test_so_it_does_while_another_thread_has_the_client(client, awaited, table):
    client.set_timeout(1)
    with kept_by_another_thread(client), pytest.raises(farline.TimedOutError):
        asyncio.run(asyncio.wait_for(awaited.update(add(table, 0)), SOON_SECONDS))
    client.set_timeout(LONG_SECONDS)
    assert asyncio.run(awaited.read(table, 0))["total"] == 0


def test_a_blocking_array_waits_for_room_only_until_its_deadline(cluster, client, table):
    with stopped(cluster):
        earlier = client.submit_update_each(add(table, np.arange(1 << 14)))
        asyncio.run(assert_times_out_soon(client, asyncio.to_thread(client.update_each, add(table, [0]))))
    assert earlier.result()["committed"].all()


def test_long_arrays_of_reads_share_the_room_of_their_client(client, awaited, table):
    ids = np.arange(ROWS)
    client.load(table, 0, ids.astype(table.dtype))
    client.set_timeout(600)

    async def main():
        return await asyncio.gather(*(awaited.read_each(table, ids, np.ones(ROWS, int)) for _ in range(80)))

    assert all(np.array_equal(records["total"], ids) for records in asyncio.run(main()))


def test_closing_a_client_ends_the_calls_that_wait(cluster, client, awaited, table):
    async def main(unknown):
        with stopped(cluster):
            calls = [awaited.update_each(add(table, np.arange(ROWS))) for _ in range(2)]
            tasks = await begin(asyncio.gather(*calls, awaited.read(unknown, 0), return_exceptions=True))
            await asyncio.wait_for(asyncio.to_thread(client.close), SOON_SECONDS)
            return await asyncio.wait_for(tasks, SOON_SECONDS)

    assert all(isinstance(ending, farline.Error) for ending in asyncio.run(main(news(cluster))))


def undecided(client, table):
    client.set_timeout(0.5)
    with pytest.raises(farline.UnknownError) as raised:
        client.update(add(table, 0))
    client.set_timeout(LONG_SECONDS)
    return raised.value.update


@pytest.mark.parametrize("is_awaited", [True, False])
def test_a_cancelled_inquiry_leaves_the_answer_to_the_next_call(cluster, client, awaited, table, is_awaited):
    async def main():
        with stopped(cluster):
            update = undecided(client, table)
            inquiry = await begin(awaited.outcome(update))
        # The loop stands still, so the task does not hear the answer.
        assert client.update(add(table, 1))
        time.sleep(0.5)
        assert inquiry.cancel()
        return update

    update = asyncio.run(main())
    outcome = asyncio.run(awaited.outcome(update)) if is_awaited else client.outcome(update)
    assert client.read(table, 0)["total"] == bool(outcome)


def test_inquiries_take_no_thread_of_the_loop_s(cluster, client, awaited, table):
    async def main():
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(1))
        with stopped(cluster):
            update = undecided(client, table)
            inquiries = await begin(asyncio.gather(awaited.outcome(update), awaited.outcome(update)))
            await asyncio.wait_for(asyncio.to_thread(int), SOON_SECONDS)
            await assert_times_out_soon(client, awaited.read(table, 0))
        return await inquiries

    one, other = asyncio.run(main())
    client.set_timeout(LONG_SECONDS)
    assert one == other and client.read(table, 0)["total"] == bool(one)
