"""Tables, reads, updates, snapshots and transactions."""

import operator
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from conftest import VERTEX, VERTICES, assert_totals_match_labels, moves

import farline
from farline import Outcome, Update

COMPARISONS = {
    "==": operator.eq, "!=": operator.ne, "<": operator.lt, "<=": operator.le, ">": operator.gt,
    ">=": operator.ge,
}  # fmt: skip


def samples(dtype):
    if dtype.kind in "iu":
        return np.array([np.iinfo(dtype).min, 1, 100, np.iinfo(dtype).max], dtype)
    return np.array([-2.5, 0, 1e30, np.nan] if dtype.kind == "f" else [b"", b"a", b"a\0b", b"z" * 19], dtype)


@pytest.mark.parametrize("kind", ["u1", "u2", "u4", "u8", "i1", "i2", "i4", "i8", "f4", "f8", "S19"])
def test_every_type_compares_and_adds_as_numpy_does(client, name, kind):
    values = samples(np.dtype(kind))
    held, given, ids = np.repeat(values, 4), np.tile(values, 4), np.arange(16)
    table = client.create_table(name, [("before", "u1"), ("value", kind), ("after", "u1")], 16)
    field = table.field("value")
    assert client.update(Update().set(ids, field, held))
    for comparison, holds in COMPARISONS.items():
        outcomes = client.update_each(Update().require(ids, field, comparison, given))
        assert np.array_equal(outcomes["committed"], holds(held, given)), comparison
        assert np.array_equal(outcomes["refused"], ~holds(held, given))
    if kind != "S19":
        client.update_each(Update().add(ids, field, given))
        held = held + given
    records = client.read(table, ids)
    np.testing.assert_array_equal(records["value"], held)
    assert not records["before"].any() and not records["after"].any()


def test_tables_are_opened_listed_and_dropped(cluster, client, graph):
    opened = farline.Client(cluster).open_table(graph.name)
    assert (opened.record_count, opened.counters) == (VERTICES, ("total",))
    assert opened.dtype == np.dtype(VERTEX.descr, align=True)
    assert client.tables()[-1].name == graph.name
    with pytest.raises(farline.TableExistsError):
        client.create_table(graph.name, VERTEX, 1)
    with pytest.raises(farline.TooLargeError):
        client.create_table("vast", VERTEX, 10**11)
    client.drop_table(graph)
    with pytest.raises(farline.NoSuchTableError, match=graph.name):
        client.read(graph, [0])


def test_loads_reads_and_exports_agree(client, graph, name):
    count = 50_000
    records = np.zeros(count, [("tag", "V3"), ("value", "f8")])
    records["value"], records["tag"] = np.arange(count), b"a\0c"
    table = client.create_table(name + "-2", records.dtype, count)
    client.load(table, 0, records[::-1])
    client.load_scattered(table, [9, 4], records[:2])
    assert client.update(Update().set_record(table, 5, records[2]))
    expected = np.arange(count)[::-1]
    expected[[9, 4, 5]] = 0, 1, 2
    exported = client.export(table)
    assert np.array_equal(exported["value"], expected) and (exported["tag"] == b"a\0c").all()
    some, none, one = client.read_set((table, np.arange(count)[::3]), (table, []), (graph, 8))
    assert np.array_equal(some, exported[::3]) and len(none) == 0 and one["label"] == 8
    with pytest.raises(ZeroDivisionError):
        client.export_to(table, lambda first_id, piece: 1 / 0)


def test_each_row_is_a_step_of_its_own(client, graph):
    vertices = np.arange(6)
    stale = client.read(graph, vertices)
    assert client.update(moves(graph, 2, stale[2], 500)) == Outcome(True)
    assert client.update(moves(graph, vertices, stale, 9)) == Outcome(False, condition=2)
    assert list(client.read(graph, vertices)["label"]) == [0, 1, 500, 3, 4, 5]
    update = moves(graph, vertices, stale, 9).require(vertices, graph.field("weight"), "!=", 5)
    assert list(client.update_each(update)["condition"]) == [-1, -1, 0, -1, 1, -1]
    assert list(client.read(graph, vertices)["label"]) == [9, 9, 500, 9, 4, 9]
    assert len(client.update_each(moves(graph, [], stale[:0], 9))) == 0
    assert_totals_match_labels(client.export(graph))


def test_long_arrays_and_reads_overlap(client, graph):
    ids, total = np.arange(40 * VERTICES) % VERTICES, graph.field("total")
    before = client.export(graph)["total"]
    adding = [client.submit_update_each(Update().add(ids, total, amount)) for amount in (5, -2)]
    reading = client.submit_read(graph, np.arange(VERTICES))
    while not (reading.is_over() and adding[0].is_over()):
        client.poll(1)
    assert all(pending.result()["committed"].all() for pending in adding)
    assert np.array_equal(client.export(graph)["total"], before + 120)
    assert reading.result()["label"][7] == 7


def test_a_snapshot_keeps_its_state(client, graph):
    before = client.export(graph)
    for take in (
        client.snapshot,
        lambda: client.snapshot_of(graph),
        lambda: client.submit_read(graph, 0).snapshot(),
    ):
        with take() as snapshot:
            client.update(Update().add(3, graph.field("total"), 1))
            assert snapshot.read(graph, 3)["total"] == before["total"][3]
        with pytest.raises(farline.InvalidError, match="is over"):
            snapshot.read(graph, 3)
        before = client.export(graph)


def test_a_transaction_is_run_again_when_its_read_changes(cluster, client, graph):
    label, seen = graph.field("label"), []

    def double(transaction):
        seen.append(transaction.get(5, label))
        if len(seen) == 1:
            farline.Client(cluster).update(Update().set(5, label, 21))
        transaction.add(5, label, seen[-1])
        return transaction.get(5, label), transaction.get_unchecked(5, graph.field("total"))

    assert client.transact(double) == (42, 6)
    assert seen == [5, 21] and client.read(graph, 5)["label"] == 42


def test_a_transaction_that_raises_changes_nothing_and_cannot_be_kept(client, graph):
    label, kept = graph.field("label"), []

    def body(transaction):
        kept.append(transaction)
        transaction.set(5, label, 0)
        raise KeyError("mine")

    with pytest.raises(KeyError, match="mine"):
        client.transact(body)
    for misuse in (
        lambda: kept[0].set(5, label, 0),
        lambda: client.transact(lambda _: kept[0].get(5, label)),
    ):
        with pytest.raises(farline.InvalidError, match="its own closure"):
            misuse()
    with pytest.raises(farline.InvalidError, match="inside its own call"):
        client.transact(lambda _: client.read(graph, 5))
    assert client.read(graph, 5)["label"] == 5


def test_threads_lose_no_increment(cluster, client, graph):
    label = graph.field("label")

    def count(own):
        for _ in range(20):
            own.transact(lambda transaction: transaction.set(0, label, transaction.get(0, label) + 1))

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(count, [client, client, farline.Client(cluster), farline.Client(cluster)]))
    assert client.read(graph, 0)["label"] == 80


def test_reports_have_the_keys_that_their_types_name(client, graph):
    status, verification = client.status(), client.verify()
    assert len(status["nodes"]) == 3 and verification["differences"] == []
    assert {(node["state"], node["cause"]) for node in status["nodes"]} == {("active", None)}
    for report, kind in [
        (status, farline.Status),
        (status["nodes"][0], farline.NodeStatus),
        (verification, farline.Verification),
        (client.counters(), farline.Counters),
    ]:
        assert report.keys() >= kind.__annotations__.keys()
    with pytest.raises(ZeroDivisionError):
        client.verify(lambda *_: 1 / 0)
    with pytest.raises(farline.InvalidError, match="updates need 3"):
        client.drain(status["nodes"][0]["address"])


@pytest.mark.parametrize("copy", ["padding", "gathering", "outcomes"])
def test_the_packages_own_copies_of_long_arrays_are_no_pause(client, name, monkeypatch, copy):
    rows = 2**16
    table = client.create_table(name, [("small", "u1"), ("large", "u8")], rows)
    packed, strided = np.ones(rows, [("small", "u1"), ("large", "u8")]), np.ones(2 * rows, table.dtype)[::2]
    many = client.submit_update_each(farline.Update().add(np.arange(rows), table.field("small"), 1))
    many.result()
    function, work = {
        "padding": ("zeros", lambda: client.load(table, 0, packed)),
        "gathering": ("ascontiguousarray", lambda: client.load(table, 0, strided)),
        "outcomes": ("zeros", many.result),
    }[copy]

    def slowly(*arguments):
        """Takes as long as it would for many millions of records."""
        monkeypatch.undo()
        end = time.monotonic() + 1.5
        while time.monotonic() < end:
            pass
        return getattr(np, function)(*arguments)

    pending = client.submit_update_each(farline.Update().add([0], table.field("large"), 1))
    monkeypatch.setattr(np, function, slowly)
    work()
    assert pending.result()["committed"].all()


def test_a_list_may_mix_integers_of_all_kinds(client, graph):
    label = client.read(graph, 7)["label"]
    assert list(client.read(graph, [3, label, np.int8(9)])["label"]) == [3, 7, 9]
    assert client.update(farline.Update().set([0, 1], graph.field("total"), [np.uint64(2**60 + 1), -1]))
    assert list(client.read(graph, [0, 1])["total"]) == [2**60 + 1, -1]


def test_a_small_read_that_is_kept_does_not_keep_the_memory_of_a_large_one(client, name):
    def resident_bytes():
        return int(Path("/proc/self/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")

    table, kept, before = client.create_table(name, [("page", "S1000")], 10_000), [], resident_bytes()
    for _ in range(60):
        client.read(table, range(10_000))
        kept.append(client.submit_read(table, 0))
        kept[-1].result()
    assert resident_bytes() - before < 300_000_000
    client.drop_table(table)
