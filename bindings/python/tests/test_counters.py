"""Bounded counters, fetch-and-add, min and max."""

import asyncio

import numpy as np
import pytest

import farline


@pytest.fixture
def table(client, name):
    record = [("size", "u2"), ("level", "f8"), ("label", "i4")]
    return client.create_table(name, record, 100, counters=["level"], bounded=["size"])


def test_a_community_takes_exactly_as_many_as_it_has_places(client, table):
    size, label = table.field("size"), table.field("label")
    joins = farline.Update().require(0, size, "<", 40)
    places = joins.fetch_add(0, size, 1)
    committed = client.update_each(joins.set(range(100), label, 1))["committed"]
    assert sorted(places.values().compressed()) == list(range(40))
    assert (places.values().mask == ~committed).all()
    assert (client.export(table)["label"] == committed).all()
    assert client.open_table(table.name).bounded == ("size",)
    with pytest.raises(farline.InvalidError, match="100 values"):
        places.value()
    assert not client.update(joins)
    assert places.value() is None


def test_every_way_of_fetching_gives_the_value_before(client, table):
    size = table.field("size")
    assert [client.fetch_add(3, size, 5), client.fetch_add(3, size, -1)] == [0, 5]
    assert client.fetch_add([3, 4, 3], size, 10).tolist() == [4, 0, 14]
    assert client.transact(lambda it: it.fetch_add(3, size, it.get(4, size))).value() == 24
    client.load(table, 3, np.array([(7, 0, 0)], table.dtype))
    assert asyncio.run(farline.AsyncClient(client).fetch_add(3, size, 1)) == 7
    with pytest.raises(farline.InvalidError, match="not a bounded counter"):
        client.fetch_add(3, table.field("level"), 1)
    with pytest.raises(farline.InvalidError, match="at most 64"):
        client.fetch_add(range(65), size, 1)


def test_min_and_max_keep_the_extreme(client, table):
    level = table.field("level")
    client.update_each(
        farline.Update().min(0, level, [-1.5, np.nan, -4, 2]).max(1, level, [1, 9.5, np.nan, 3])
    )
    client.transact(lambda it: (it.max(2, level, 8), it.min(2, level, 7)))
    assert client.read(table, range(3))["level"].tolist() == [-4, 9.5, 7]


def test_a_fetch_with_lengths_has_a_value_for_each_item_even_if_there_is_one(client, name):
    size = client.create_table(name, [("size", "u4")], 10, bounded=["size"]).field("size")
    update = farline.Update()
    receipt = update.fetch_add([5], size, 1)
    assert client.update_each(update.with_lengths([0, 0, 1]))["committed"].all()
    assert receipt.values().tolist() == [0]
