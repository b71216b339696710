"""Rows of varying length, many read sets, and rows that are taken as they end."""

import numpy as np
import pytest
from conftest import VERTICES, moves, stopped

import farline


def take_all(client, pending):
    parts, is_over = [], False
    while not is_over:
        client.poll(0.1)
        is_over = pending.is_over()
        parts.append(pending.take())
    assert pending.take()[0].size == 0
    return [np.concatenate(column) for column in zip(*parts, strict=True)]


def test_each_row_of_varying_length_happens_whole_or_not_at_all(client, graph):
    random, rows = np.random.default_rng(1), 20_000
    label, total, before = graph.field("label"), graph.field("total"), client.export(graph)
    lengths, tests = random.integers(6, size=rows), random.integers(3, size=rows)
    ids, tested = (random.integers(VERTICES, size=it.sum()) for it in (lengths, tests))
    amounts, is_false = random.integers(-9, 9, size=len(ids)), random.random(len(tested)) < 0.2
    update = farline.Update().require(tested, label, "==", tested + is_false).with_lengths(tests)
    pending = client.submit_update_each(
        update.add(ids, total, amounts).with_lengths(lengths).add(0, total, 1)
    )

    taken, outcomes = take_all(client, pending)
    assert sorted(taken) == list(range(rows)) and (pending.result()[taken] == outcomes).all()
    commits = np.bincount(np.repeat(np.arange(rows), tests), is_false, rows) == 0
    assert (pending.result()["committed"] == commits).all()
    added = np.bincount(ids, amounts * np.repeat(commits, lengths), VERTICES)
    added[0] += commits.sum()
    assert (client.export(graph)["total"] == before["total"] + added).all()


def test_lengths_go_with_whole_records_and_with_single_items(client, graph):
    records = client.read(graph, [7, 8, 9, 10])
    update = farline.Update().require([0, 2], graph.field("label"), "==", 2)
    outcomes = client.update_each(update.set_record(graph, [0, 1, 2, 3], records).with_lengths(2))
    assert list(outcomes["committed"]) == [False, True]
    assert list(client.read(graph, [0, 1, 2, 3])["label"]) == [0, 1, 9, 10]
    assert (
        len(client.update_each(farline.Update().add([0], graph.field("total"), 5).with_lengths([0, 1, 0])))
        == 3
    )
    assert client.read(graph, 0)["total"] == 6


def test_every_set_is_taken_once_with_its_own_records(client, graph):
    random, table = np.random.default_rng(2), client.export(graph)
    lengths = random.integers(5, size=30_000)
    ids = random.integers(VERTICES, size=lengths.sum())
    single, pending = client.submit_read(graph, [5]), client.submit_read_each(graph, ids, lengths)
    rows, records = take_all(client, pending)
    sets = np.split(ids, lengths.cumsum()[:-1])
    assert sorted(rows) == list(range(len(lengths)))
    assert (records == table[np.concatenate([sets[row] for row in rows])]).all()
    assert (pending.result() == table[ids]).all() and single.result()["label"] == 5
    assert (client.read_each(graph, ids[:21], 7) == table[ids[:21]]).all()
    assert client.read_each(graph, [], []).size == 0


@pytest.mark.parametrize("lengths", [[1, 1], [4, -1], [1.5, 1.5], 2, 0, [2**63, 2**63 + 3], [[3]]])
def test_lengths_that_do_not_fit_are_refused(client, graph, lengths):
    with pytest.raises(farline.InvalidError, match="lengths"):
        client.read_each(graph, [1, 2, 3], lengths)
    with pytest.raises(farline.InvalidError, match="lengths"):
        farline.Update().add([1, 2, 3], graph.field("total"), 1).with_lengths(lengths)


def test_a_reservation_changes_no_outcome(client, graph):
    client.reserve(graph, [1, 2])
    found = client.read(graph, [1, 3])
    assert list(client.update_each(moves(graph, [1, 2], found, 9))["committed"]) == [True, False]
    client.drop_table(graph)
    with pytest.raises(farline.NoSuchTableError):
        client.reserve(graph, 1)


def test_sets_end_at_their_deadline(name):
    with farline.LocalCluster(3) as cluster, farline.Client(cluster) as client:
        table = client.create_table(name, [("value", "u8")], 10)
        client.set_timeout(0.2)
        with stopped(cluster), pytest.raises(farline.TimedOutError):
            client.read_each(table, np.zeros(50_000, int), 1)
