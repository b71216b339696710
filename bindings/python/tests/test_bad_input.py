"""Each mistake gets an error that says what and where, and changes nothing."""

import array
import ctypes
from collections import deque

import numpy as np
import pytest
from conftest import VERTEX, VERTICES

import farline

# More than one window of updates, so that a mistake near the end would come after some had been sent.
MANY = np.arange(40_000) % VERTICES


@pytest.mark.parametrize("call", ["update", "update_each"])
@pytest.mark.parametrize(
    ("action", "ids", "field", "values", "complaint"),
    [
        ("set", MANY, "label", MANY[1:], "40000 ids but 39999 values"),
        ("set", MANY, "label", [1], "40000 ids but 1 values"),
        ("set", MANY, "label", MANY * 1.0, "'label' .* must be integers .* not float64"),
        ("set", MANY, "label", "7", "must be integers"),
        ("set", MANY, "label", 2**64, "must be integers from 0 to"),
        ("set", MANY, "label", -1, "must be from 0 to .* is -1"),
        ("add", MANY, "weight", np.r_[MANY[1:], 2**31], "item 39999 is 2147483648"),
        ("set", MANY * 1.0, "label", 1, "ids of table .* not float64"),
        ("set", MANY > 5, "label", 1, "ids of table .* not bool"),
        ("set", np.r_[MANY[1:], VERTICES], "label", 1, "id 1000 is out of range.* has 1000 records"),
        ("set", np.r_[MANY[1:], -1], "label", 1, "item 39999 is -1"),
        ("set", MANY.reshape(2, -1), "label", 1, "shape"),
        ("set", MANY, "colour", 1, "has no field"),
        ("==", MANY, "total", 1, "is a counter"),
        ("=", MANY, "label", 1, "the comparisons are"),
    ],
)
def test_a_wrong_update(client, graph, call, action, ids, field, values, complaint):
    before, update = client.export(graph), farline.Update().add(MANY, graph.field("total"), 1)
    with pytest.raises(farline.InvalidError, match=complaint):
        if action in ("set", "add"):
            getattr(update, action)(ids, graph.field(field), values)
        else:
            update.require(ids, graph.field(field), action, values)
        getattr(client, call)(update)
    assert np.array_equal(client.export(graph), before)


def test_wrong_loads_and_rows(client, graph):
    before, label, ones = client.export(graph), graph.field("label"), np.ones(3, VERTEX)
    retyped = np.ones(3, [("label", "f8"), ("weight", "i4"), ("total", "i8")])
    uneven = farline.Update().set([1, 2], label, 0).add([1, 2, 3], graph.field("total"), 1)
    for mistake, complaint in [
        (lambda: client.update_each(uneven), "'label' .* have 2 rows, but .*'total' .* 3"),
        (lambda: client.load(graph, 0, retyped), "'<u8'.* not .*'<f8'"),
        (lambda: client.load(graph, 0, ones[["total", "weight", "label"]]), "have the fields"),
        (lambda: client.load(graph, 0, np.ones(3)), "structured dtype"),
        (lambda: client.load(graph, VERTICES - 2, ones), "out of range"),
        (lambda: client.load(graph, -1, ones), "is -1"),
        (lambda: client.load_scattered(graph, [1, 2], ones), "2 ids but 3 records"),
        (lambda: client.load_scattered(graph, [1, 2, VERTICES], ones), "id 1000 is out of range"),
        (lambda: client.transact(lambda transaction: transaction.set([1, 2], label, [3])), "2 ids but 1"),
        (lambda: farline.Update().set(1, "label", 1), "Table.field"),
        (lambda: client.set_timeout(-1), "seconds"),
    ]:
        with pytest.raises(farline.InvalidError, match=complaint):
            mistake()
    assert np.array_equal(client.export(graph), before)


@pytest.mark.parametrize("kind", [">u8", "U4", "O", "f2", "?", "M8[s]", ("u8", 2), [("inner", "u8")]])
def test_a_dtype_that_no_table_can_hold(client, name, kind):
    with pytest.raises(farline.InvalidError, match='field "odd" is'):
        client.create_table(name, [("odd", kind)], 1)
    assert name not in [table.name for table in client.tables()]


def test_bytes_are_neither_cut_nor_added_to(client, name):
    with pytest.raises(farline.InvalidError, match="are not fields"):
        client.create_table(name, [("tag", "S4")], 1, counters=["gat"])
    tag = client.create_table(name, [("tag", "S4")], 1).field("tag")
    with pytest.raises(farline.InvalidError, match="at most 4 bytes"):
        farline.Update().set(0, tag, b"12345")
    with pytest.raises(farline.InvalidError, match="cannot be added to"):
        client.update(farline.Update().add(0, tag, b"1"))


class Key(bytes):
    """NumPy reads a subclass of bytes as the digits of a number."""


@pytest.mark.parametrize("kind", ["S4", "u4"])
@pytest.mark.parametrize(
    "given",
    [
        ctypes.create_string_buffer(b"abcd", 4),
        ctypes.create_string_buffer(0),
        memoryview(b"abcd").cast("c"),
        memoryview(b"abcd"),
        bytearray(b"abcd"),
        bytearray(),
        Key(b"12"),
        [Key(b"12")],
    ],
    ids=lambda given: type(given).__name__,
)
def test_a_buffer_of_bytes_is_not_taken_apart(client, name, kind, given):
    field = client.create_table(name, [("x", kind)], 1).field("x")
    for call in [
        lambda: farline.Update().set(0, field, given),
        lambda: farline.Update().require(0, field, "!=", given),
        lambda: client.transact(lambda transaction: transaction.set(0, field, given)),
        lambda: client.read(field.table, given),
    ]:
        with pytest.raises(farline.InvalidError, match="plain bytes"):
            call()


def test_an_array_of_single_bytes_is_a_row_of_values(client, name):
    table = client.create_table(name, [("letter", "S1"), ("number", "u4")], 2)
    update = farline.Update().set(np.arange(2, dtype="u1"), table.field("letter"), np.array([b"a", b"b"]))
    client.update(update.set([0, 1], table.field("number"), array.array("B", [3, 4])))
    assert client.export(table).tolist() == [(b"a", 3), (b"b", 4)]


def test_no_cluster(tmp_path, monkeypatch, client):
    monkeypatch.delenv("FARLINE_CLUSTER", raising=False)
    with pytest.raises(farline.InvalidError, match="FARLINE_CLUSTER"):
        farline.Client()
    with pytest.raises(farline.ConnectError, match=tmp_path.name):
        farline.Client(tmp_path, timeout_seconds=0.1)
    with pytest.raises(farline.FailedError, match="needs 3 nodes"):
        farline.LocalCluster(2)
    client.close()
    with pytest.raises(farline.InvalidError, match="closed"):
        client.tables()


@pytest.mark.parametrize(
    ("kind", "wrong"),
    [("f4", 2**24 + 1), ("f4", 1e300), ("f4", 1e-60), ("f8", -(2**53) - 1), ("f8", 2**64 - 1)],
)
def test_a_number_that_a_float_cannot_hold(client, name, kind, wrong):
    field = client.create_table(name, [("x", kind)], 2).field("x")
    for values in [np.array([1, wrong], type(wrong) if wrong != 2**64 - 1 else "u8"), [0.5, wrong]]:
        for step in [farline.Update().set, farline.Update().add]:
            with pytest.raises(farline.InvalidError, match=r"field 'x' .* item 1"):
                step([0, 1], field, values)
    with pytest.raises(farline.InvalidError, match="would become"):
        farline.Update().require(0, field, ">=", wrong)
    farline.Update().set(0, field, [0.1, 0, -np.inf, np.nan, 2**24, 2**60, 1e30]).set(0, field, [-(2**63)])


def test_a_transaction_reads_all_of_a_fields_bytes(client, name):
    key = client.create_table(name, [("key", "V4")], 1).field("key")
    client.update(farline.Update().set(0, key, np.void(b"\1\2\0\0")))
    assert client.transact(lambda transaction: transaction.get(0, key)) == b"\1\2\0\0"


@pytest.mark.filterwarnings("ignore:.*masked element")
def test_masked_items(client, graph):
    records = np.ma.array(np.ones(2, VERTEX), mask=[(0, 0, 0), (0, 1, 0)])
    with pytest.raises(farline.InvalidError, match="field 'weight' of item 1 is masked"):
        client.load(graph, 0, records)
    with pytest.raises(farline.InvalidError, match="item 1 is masked"):
        farline.Update().set(records["weight"], graph.field("label"), 1)
    real = client.create_table(graph.name + "2", [("x", "f8")], 1).field("x")
    with pytest.raises(farline.InvalidError, match="item 1 is masked"):
        farline.Update().set(0, real, list(records["weight"]))
    farline.Update().set(records["label"], graph.field("label"), 1)


@pytest.mark.parametrize("item", [np.ma.masked, 1.5, 5])
def test_only_bytes_go_in_a_wide_field_of_bytes(client, graph, item):
    text = client.create_table(graph.name + "2", [("text", "S64")], 2).field("text")
    with pytest.raises(
        farline.InvalidError, match=f"but item 1 is {'masked' if item is np.ma.masked else item}"
    ):
        farline.Update().set([0, 1], text, [b"a", item])


def test_masked_records_in_a_list(client, graph):
    before = client.export(graph)
    records = list(np.ma.array(np.ones(2, VERTEX), mask=[(0, 0, 0), (0, 1, 0)]))
    for call in [
        lambda given: client.load(graph, 0, given),
        lambda given: client.load_scattered(graph, range(len(given)), given),
        lambda given: client.update(farline.Update().set_record(graph, range(len(given)), given)),
    ]:
        with pytest.raises(farline.InvalidError, match="field 'weight' of item 1 is masked"):
            call(records)
        assert np.array_equal(client.export(graph), before)
    client.load(graph, 5, records[:1])
    assert client.read(graph, 5).item() == (1, 1, 1)
    with pytest.raises(farline.InvalidError, match="masked"):
        client.load(graph, np.ma.array(1, mask=True), records[:1])


class Column:
    """Behaves as a column of Arrow or pandas does."""

    def __init__(self, *items):
        self.items = items

    def __array__(self, dtype=None, copy=None):
        return np.array([np.nan if item is None else item for item in self.items])

    def to_pylist(self):
        return list(self.items)


class DictionaryColumn(Column):
    """Arrow fills its gaps with one of the other items."""

    null_count = 1

    def __array__(self, dtype=None, copy=None):
        return np.array([self.items[0] if item is None else item for item in self.items])


@pytest.mark.filterwarnings("ignore:.*masked element")
@pytest.mark.parametrize(
    ("kind", "given"),
    [
        ("f8", Column(1, None)),
        ("i8", DictionaryColumn(7, None)),
        ("f8", Column(np.nan, 2**53 + 1)),
        ("f8", [0.5, np.array(2**53 + 1)]),
        ("f4", [0.5, np.array(2**24 + 1)]),
        ("f8", [3.0, np.ma.array(5.0, mask=True)]),
        ("i8", [3, np.ma.array(5, mask=True)]),
        ("S64", deque([b"a", 5])),
    ],
)
def test_an_item_that_numpy_would_change_to_suit_the_others(client, name, kind, given):
    field = client.create_table(name, [("x", kind)], 2).field("x")
    with pytest.raises(farline.InvalidError, match=r"item 1|no gaps"):
        farline.Update().set([0, 1], field, given)


def test_items_of_different_types_are_taken_if_none_changes(client, name):
    table = client.create_table(name, [("x", "f8")], 3)
    for given in [[1, np.nan, np.array(2**53)], Column(1, np.nan, 2**53), (np.int8(1), np.nan, 2.0**53)]:
        client.update(farline.Update().set([0, np.uint8(1), np.array(2)], table.field("x"), given))
        assert np.array_equal(client.export(table)["x"], [1, np.nan, 2**53], equal_nan=True)
    real, whole = np.array((0.5,), [("x", "f8")])[()], np.array((2**53 + 1,), [("x", "i8")])[()]
    with pytest.raises(farline.InvalidError, match="item 1"):
        client.load(table, 0, [real, whole])


def test_a_list_may_hold_both_small_and_the_largest_unsigned_numbers(client, name):
    table, given = client.create_table(name, [("hash", "u8")], 3), [2**64 - 1, 2**63, 1]
    assert client.update(farline.Update().set([0, 1, 2], table.field("hash"), given))
    assert client.export(table)["hash"].tolist() == given


def test_a_transaction_whose_body_would_never_run_is_refused(client):
    async def body(_):
        pass

    with pytest.raises(farline.InvalidError, match="plain function"):
        client.transact(body)


def test_converting_many_ids_is_no_pause(client):
    table = client.create_table("few", np.dtype([("value", "i8")]), 1)

    def body(transaction):
        # They are refused, but only once they have been converted.
        with pytest.raises(farline.InvalidError):
            transaction.fetch(table, range(30_000_000))
        transaction.set(0, table.field("value"), 1)

    client.transact(body)
