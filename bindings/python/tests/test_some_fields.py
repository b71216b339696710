"""Reads, exports and loads of some fields, and of ranges of ids."""

import numpy as np
import pytest

import farline

RECORD = np.dtype([("small", "u1"), ("text", "S90"), ("last", "i8")], align=True)


@pytest.fixture
def records():
    return np.array([(at % 200, b"%d" % at * 30, -at) for at in range(1000)], RECORD)


@pytest.fixture
def table(client, name, records):
    table = client.create_table(name, RECORD, len(records))
    client.load(table, 0, records)
    return table


@pytest.mark.parametrize("fields", [["last", "small"], ["text"], ["small", "text", "last"]])
def test_only_the_named_fields_come_back(client, table, records, fields):
    for ids in [[5, 3, 5], range(10, 900), range(999, -1, -7), range(4, 5), range(0)]:
        found = client.read(table, ids, fields)
        assert found.dtype.names == tuple(fields)
        assert found.tolist() == records[fields][list(ids)].tolist()
    assert client.read(table, 7, fields).item() == records[fields][7].item()
    exported = client.export(table, ids=range(10, 900), fields=fields)
    assert exported.tolist() == records[fields][10:900].tolist()


def test_a_load_of_some_fields_leaves_the_others(client, table, records):
    rows = records[["last", "small"]][:3]
    client.load_fields(table, [9, 5, 9], rows)
    with pytest.raises(farline.InvalidError, match="have the fields"):
        client.load_fields(table, [1], np.ones(1, [("last", "f8")]))
    records[["last", "small"]][[5, 9]] = rows[1:]
    assert np.array_equal(client.export(table), records)


def test_a_snapshot_gives_its_own_state(client, table):
    with client.snapshot() as snapshot:
        assert client.update(farline.Update().set(3, table.field("last"), 8))
        assert [reader.read(table, 3, ["last"])["last"] for reader in (snapshot, client)] == [-3, 8]


def test_a_mistake_is_named(client, table):
    for fields, complaint in [(["lost"], "no field"), ([], "no field"), (["last"] * 2, "twice")]:
        with pytest.raises(farline.InvalidError, match=complaint):
            client.read(table, 0, fields)
    with pytest.raises(farline.InvalidError, match="list of names"):
        client.export(table, fields="last")
    for ids, complaint in [
        (range(-1, 5), "ids of table .* must be from 0 to .*, but item 0 is -1"),
        (range(1001), "id 1000 is out of range"),
        (range(2**62), "ids of table .* are out of range: it had 1000 records"),
        (range(2**70), "ids of table .* must be integers from 0 to"),
    ]:
        with pytest.raises(farline.InvalidError, match=complaint):
            client.read(table, ids)
    with pytest.raises(farline.InvalidError, match="id 1000 is out of range"):
        client.export(table, ids=range(1001))
    for ids in [range(-1, 5), range(0, 9, 2), [0, 1]]:
        with pytest.raises(farline.InvalidError, match="range of step 1"):
            client.export(table, ids=ids)
