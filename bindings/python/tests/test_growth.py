"""Tables that grow and are renamed while other clients have them open."""

import numpy as np
import pytest

import farline

RECORD = np.dtype([("label", "u8"), ("total", "i8")])


def test_handles_from_before_reach_the_new_records(cluster, client):
    table = client.open_or_create("small", RECORD, 10, counters=["total"])
    with farline.Client(cluster, resend_after_pause=True) as other:
        old = other.open_or_create("small", RECORD, 5, counters=["total"])
        label = old.field("label")
        assert client.grow_table(table, 5000).record_count == client.grow_table(table, 7).record_count == 5000
        assert (client.rename_table(table, "large").name, old.record_count) == ("large", 10)
        assert other.update(farline.Update().set(4999, label, 3))
        other.load(old, 3000, np.ones(2, RECORD))
        other.load_scattered(old, [4000], np.ones(1, RECORD))
        assert list(np.flatnonzero(other.export(old)["label"])) == [3000, 3001, 4000, 4999]
        assert list(other.export(old, ids=range(4998, 5000))["label"]) == [0, 3]
        with pytest.raises(farline.InvalidError, match='id 5000 is out of range: table "large" has 5000'):
            other.read(old, [1, 5000])
        assert (other.reopen_table(old).name, old.record_count) == ("large", 5000)
    assert client.open_or_create("large", RECORD, 6000, counters=["total"]).record_count == 6000
    client.drop_table(table)


def test_what_cannot_be_done_changes_nothing(client, graph):
    table = client.create_table("fleeting", RECORD, 10)
    with pytest.raises(farline.TableExistsError):
        client.rename_table(table, graph.name)
    with pytest.raises(farline.TooLargeError):
        client.grow_table(table, 2**64 - 1)
    with pytest.raises(farline.InvalidError, match='differs is "total"'):
        client.open_or_create("fleeting", RECORD, 20, counters=["total"])
    assert client.open_table("fleeting").record_count == 10
    client.drop_table(table)
    with pytest.raises(farline.NoSuchTableError):
        client.grow_table(table, 20)
    with pytest.raises(farline.NoSuchTableError):
        client.rename_table(table, "back")
