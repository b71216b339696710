"""Reads and updates under asyncio."""

import asyncio
from unittest.mock import Mock

import numpy as np
import pytest
from conftest import stopped, wait_until

import farline


@pytest.fixture
def cluster():
    with farline.LocalCluster(3) as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    with farline.Client(cluster, timeout_seconds=120, resend_after_pause=True) as client:
        yield client


def relabel(graph, ids):
    return farline.Update().set(ids, graph.field("label"), 5000)


async def account(change):
    try:
        return await change
    except asyncio.CancelledError as cancelled:
        return cancelled.__cause__


async def has_happened(awaited, account):
    if isinstance(account, farline.UnknownError):
        return bool(await awaited.outcome(account.update))
    assert isinstance(account, farline.Outcome | farline.TimedOutError)
    return account == farline.Outcome(True)


def test_many_tasks_share_a_client_and_each_gets_its_own_result(client, graph):
    awaited, before = farline.AsyncClient(client), client.snapshot()

    async def visit(vertex):
        assert (await awaited.read(graph, vertex))["label"] == vertex
        return await awaited.update(relabel(graph, vertex).require(vertex, graph.field("label"), "<", 100))

    async def main():
        assert [*map(bool, await asyncio.gather(*map(visit, range(200))))] == [True] * 100 + [False] * 100
        assert (await awaited.update_each(relabel(graph, [300, 301])))["committed"].all()
        assert list((await awaited.read_each(graph, [99, 100, 301], 1))["label"]) == [5000, 100, 5000]
        assert (await awaited.read_set((graph, 7), at=before))[0]["label"] == 7
        with pytest.raises(farline.InvalidError, match="out of range"):
            await awaited.update(relabel(graph, 1000))

    asyncio.run(main())
    client.close()
    with pytest.raises(farline.InvalidError, match="closed"):
        asyncio.run(awaited.read(graph, 0))


def test_whenever_an_update_is_cancelled_its_account_is_true(client, graph):
    awaited = farline.AsyncClient(client)

    async def cancel(vertex):
        task = asyncio.create_task(account(awaited.update(relabel(graph, vertex))))
        for _ in range(1 + vertex):
            await asyncio.sleep(0)
        task.cancel()
        return await has_happened(awaited, await task)

    async def main():
        return [await cancel(vertex) for vertex in range(200)]

    assert asyncio.run(main()) == list(client.read(graph, range(200))["label"] == 5000)


def test_the_loop_and_cancellation_wait_for_no_node_and_other_updates_go_on(cluster, client, graph):
    awaited, rows = farline.AsyncClient(client), 50_000
    before = client.read(graph, 2)["total"]

    async def main():
        with stopped(cluster):
            kept, one = [asyncio.create_task(account(awaited.update(relabel(graph, it)))) for it in (0, 1)]
            additions = farline.Update().add(np.full(rows, 2), graph.field("total"), 1)
            many = asyncio.create_task(account(awaited.update_each(additions)))
            await asyncio.sleep(0.1)
            assert one.cancel() and many.cancel()
            one, many = await one, await many
        late = [client.outcome(update) for update in many.unknown.values()]
        assert await kept == farline.Outcome(True) and len(late) < rows
        return await has_happened(awaited, one), sum(map(bool, late))

    is_relabelled, added = asyncio.run(main())
    records = client.read(graph, [1, 2])
    assert (records["label"][0] == 5000, records["total"][1]) == (is_relabelled, before + added)


def test_a_fetch_that_is_cancelled_when_it_has_committed_gives_its_value(client, name):
    table = client.create_table(name, [("next", "u8")], 1, bounded=["next"])
    client.fetch_add(0, table.field("next"), 40)

    async def main():
        task = asyncio.create_task(account(farline.AsyncClient(client).fetch_add(0, table.field("next"), 2)))
        await asyncio.sleep(0)
        # The loop stands still, so the task does not hear of its update's end.
        wait_until(lambda: client.fetch_add(0, table.field("next"), 0) == 42)
        client.fetch_add(0, table.field("next"), 0)
        task.cancel()
        return await task

    assert asyncio.run(main()).result == 40


def test_the_receipt_of_an_update_that_is_cancelled_unsent_is_blank(client, name):
    awaited, update = farline.AsyncClient(client), farline.Update()
    receipt = update.fetch_add(
        0, client.create_table(name, [("next", "u8")], 1, bounded=["next"]).field("next"), 1
    )
    assert client.update(update) and receipt.value() == 0

    async def main():
        task = asyncio.create_task(account(awaited.update(update)))
        await asyncio.sleep(0)
        task.cancel()
        return await task

    # The transaction has the client, so the update waits for its turn.
    ending, value = client.transact(lambda _: (asyncio.run(main()), receipt.value()))
    assert isinstance(ending, farline.TimedOutError) and value is None


def test_many_updates_are_cancelled_together_and_an_inquiry_holds_no_other_call_up(cluster, client, graph):
    awaited, update = farline.AsyncClient(client), farline.Update().add(0, graph.field("total"), 1)
    client.set_timeout(600)

    async def main():
        await awaited.update(update)
        with stopped(cluster):
            tasks = [asyncio.create_task(account(awaited.update(update))) for _ in range(2000)]
            await asyncio.sleep(0)
            wait_until(awaited._carrier._waiting.empty)
            awaited._native = Mock(wraps=awaited._native)
            assert all(task.cancel() for task in tasks)
            first, *_ = await asyncio.gather(*tasks)
            # Each such call looks at every update in flight.
            assert awaited._native.end_rows.call_count == 1
            inquiry = asyncio.create_task(has_happened(awaited, first))
            await asyncio.sleep(0.2)
            await asyncio.wait_for(asyncio.to_thread(client.counters), 30)
        return await inquiry

    before = client.read(graph, 0)["total"]
    assert asyncio.run(main()) <= client.read(graph, 0)["total"] - before
