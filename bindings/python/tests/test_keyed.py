"""Keyed tables, and the example of docs/keyed-tables.md."""

import pickle
import re
import subprocess
from pathlib import Path

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from conftest import VERTEX

import farline
from farline._command import PROGRAM

PAGE = Path(__file__).parents[3] / "docs/keyed-tables.md"


def test_the_example_runs(cluster, monkeypatch):
    monkeypatch.setenv("FARLINE_CLUSTER", cluster._native.name)
    exec("".join(re.findall(r"```python\n(.*?)```", PAGE.read_text(), re.DOTALL)), names := {})
    assert names["accounts"].count() == 5
    names["client"].drop_table(names["accounts"])
    names["client"].close()


def test_its_ids_work_in_reads_updates_and_transactions(client, name):
    table = client.create_keyed_table(name, VERTEX, key="u8", counters=["total"])
    keys = np.random.default_rng(1).integers(0, 2**64, 40_000, "u8")
    records = np.zeros(len(keys), VERTEX)
    records["label"] = keys
    ids, is_new = table.insert(keys, records)
    assert is_new.all() and table.count() == len(keys)
    assert np.array_equal(client.read(table, ids)["label"], keys)
    assert np.array_equal(table.keys(ids[::-1]), keys[::-1])
    assert np.array_equal(client.open_keyed_table(name).find(keys[::2]), ids[::2])

    assert table.delete([keys[0], 1]).tolist() == [ids[0], -1]
    assert table.find(keys[0]) == -1 and table.keys(ids[0]) == keys[0]
    update = farline.Update().require(ids[:2], table.present, "==", 1).add(ids[:2], table.field("total"), 5)
    assert client.update_each(update)["committed"].tolist() == [False, True]
    client.transact(lambda it: it.set(ids[1], table.field("weight"), 7))
    with pytest.raises(farline.InvalidError):
        client.read(table, table.find(keys[:2]))

    exported, exported_ids, rows = table.export()
    assert np.array_equal(exported, rows["label"]) and np.array_equal(exported_ids, np.sort(ids[1:]))
    assert rows[exported_ids == ids[1]].tolist() == [(keys[1], 7, 5)]
    assert table.export(["total"])[2]["total"].sum() == 5
    assert [len(it) for it in (*table.insert([]), table.find([]), table.delete([]), table.keys([]))] == [
        0
    ] * 5


def test_a_name_is_the_same_key_however_it_is_given(client, name):
    table = client.create_keyed_table(name, VERTEX, key="S4")
    words = ["ann", "zoë", ""]
    raw = [word.encode() for word in words]
    assert table.insert(words)[0].tolist() == [0, 1, 2]
    arrays = [np.array(words), np.array(raw, "S9"), np.array(raw, "V4"), np.array(words, object)]
    for given in [raw, tuple(words), *arrays, pd.Series(words), pd.Categorical(words), pa.array(words)]:
        assert table.find(given).tolist() == [0, 1, 2]
    assert table.find("zoë") == 1 and table.insert(b"ann") == (0, False)
    assert table.keys([0, 1, 2]).tolist() == raw
    assert table.export()[0].tolist() == raw


@pytest.mark.parametrize(
    ("key", "keys", "reason"),
    [
        ("S4", ["ann", "zoëy"], "item 1 has 5 bytes"),
        ("S4", np.array([b"ann", b"berta"]), "item 1 has 5 bytes"),
        ("S4", ["ann", 7], "item 1 is 7"),
        ("S4", np.arange(2), "item 0 is 0"),
        ("S4", pd.Series(["ann", None]), "item 1 is"),
        ("S4", pa.array(["ann", None]).dictionary_encode(), "item 1 is None"),
        ("S4", np.ma.array([b"a", b"b"], mask=[0, 1]), "masked"),
        ("S4", ["a\0"], "zero byte"),
        ("S4", ["\ud800"], "not valid text"),
        ("u8", [1, -1], "item 1 is -1"),
        ("u4", [1, 2**32], "item 1 is 4294967296"),
        ("u8", [1.0], "must be integers"),
        ("u8", ["1"], "must be integers"),
        ("u8", [[1]], "one dimension"),
    ],
)
def test_a_bad_key_is_refused_and_nothing_changes(client, name, key, keys, reason):
    table = client.create_keyed_table(name, VERTEX, key=key)
    for call in (table.insert, table.find, table.delete):
        with pytest.raises(farline.InvalidError, match=reason):
            call(keys)
    assert table.count() == 0
    client.drop_table(table)


def test_other_bad_input_is_refused(client, name):
    for key in ["f8", "U8", "S", ">u8", "O"]:
        with pytest.raises(farline.InvalidError):
            client.create_keyed_table(name, VERTEX, key=key)
    table = client.create_keyed_table(name, VERTEX, key="i8")
    with pytest.raises(farline.InvalidError, match="key -3 is given twice"):
        table.insert([1, -3, -3], np.array([(0, 0, 0), (1, 0, 0), (2, 0, 0)], VERTEX))
    with pytest.raises(farline.InvalidError, match="2 keys but 1 records"):
        table.insert([1, 2], np.zeros(1, VERTEX))
    with pytest.raises(farline.TableExistsError):
        client.create_keyed_table(name, VERTEX, key="i8")
    with pytest.raises(farline.ForkedError, match="open it by name"):
        pickle.dumps(table)
    assert client.create_keyed_table(name, VERTEX, key="i8", or_open=True).count() == 0


def test_it_is_renamed_and_dropped_as_a_whole(client, name):
    table = client.create_keyed_table(name, VERTEX, key="u8")
    table.insert(5)
    assert client.rename_table(table, f"{name}-2").name == client.reopen_table(table).name == f"{name}-2"
    assert client.open_keyed_table(f"{name}-2").find(5) == 0
    client.drop_table(table)
    assert not [it for it in client.tables() if name in it.name]
    with pytest.raises(farline.NoSuchTableError):
        table.find(5)


def test_in_a_group_it_is_changed_through_the_view_and_fenced_with_it(client, name):
    plain = client.create_keyed_table(f"{name}-table", VERTEX, key="u8")
    with farline.Group(client, name, inputs=(), silence_seconds=600) as group:
        old = group.join().client.open_keyed_table(plain.name)
        old.insert(1)
        group.join()
        with pytest.raises(farline.GroupChangedError):
            old.insert(2)
        with pytest.raises(farline.GroupChangedError):
            old.delete(1)
    assert plain.export()[0].tolist() == [1]


@pytest.mark.parametrize("ending", ["csv", "parquet"])
def test_the_command_loads_names_as_pandas_saves_them(cluster, client, name, tmp_path, ending):
    table, path = client.create_keyed_table(name, [("age", "u1")], key="S4"), tmp_path / f"people.{ending}"

    def load(names):
        frame = pd.DataFrame({"who": names, "age": [30, 40]}).set_index("who")
        getattr(frame, f"to_{ending}")(path)
        command = [PROGRAM, "load", name, path, "--key-column", "who", "--cluster", cluster._native.name]
        return subprocess.run(command, capture_output=True, text=True).stderr

    assert "has 5 bytes" in load(["ann", "berta"]) and "nothing was loaded" in load(["ann", None])
    assert table.count() == 0 and load(["zoë", "a,b"]) == ""
    assert client.read(table, table.find(["a,b", "zoë"]))["age"].tolist() == [40, 30]
