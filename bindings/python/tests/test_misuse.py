"""Slips that Python would let pass in silence."""

import copy
import functools
import operator
import pickle
import subprocess
import sys
from concurrent.futures import Future

import numpy as np
import pytest
from test_group import together

import farline
from farline._reports import Verdict

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")


def test_a_row_is_true_only_if_it_was_committed(client, graph):
    outcomes = client.update_each(farline.Update().require([0, 1, 2], graph.field("label"), "==", 1))
    for rows in [outcomes, outcomes.copy(), pickle.loads(pickle.dumps(outcomes)), np.concatenate([outcomes])]:
        assert [bool(row) for row in rows] == [False, True, False]
        assert not rows[:1] and rows[1:2] and np.count_nonzero(rows) == 1
        assert np.flatnonzero(rows).tolist() == np.where(rows)[0].tolist() == [1]
        assert type(rows["committed"]) is np.ndarray and rows.dtype == farline.OUTCOME
    for has_no_meaning in [bool, np.all, np.any, np.sum]:
        with pytest.raises((TypeError, ValueError)):
            has_no_meaning(outcomes)


def test_nor_is_a_refused_row_true_in_whatever_is_made_of_the_array(client, graph):
    outcomes = client.update_each(farline.Update().require([0, 1, 2], graph.field("label"), "==", 1))
    plain = [np.asarray(outcomes), np.array(outcomes), np.array(list(outcomes)), outcomes.view(np.ndarray)]
    for rows in [outcomes, *plain, outcomes.astype(bool)]:
        assert np.count_nonzero(rows) == 1
        for listed in [rows.tolist(), [rows.item(row) for row in range(3)], list(rows.flat)]:
            assert [bool(row) for row in listed] == [False, True, False]
    assert [(row["refused"], row["condition"]) for row in outcomes] == [(True, 0), (False, -1), (True, 0)]
    assert outcomes[[2, 1]]["condition"].tolist() == [0, -1] and (outcomes == outcomes.copy()).all()
    outcomes[0] = outcomes[1]
    assert outcomes["committed"].tolist() == [True, True, False]


def test_no_change_to_outcomes_is_lost_and_no_comparison_misleads(client, graph):
    outcomes = client.update_each(farline.Update().require([0, 1, 2], graph.field("label"), "==", 1))
    for rows in [outcomes, outcomes[:2], outcomes.copy()]:
        for field in ["committed", "refused", "unknown", "condition"]:
            with pytest.raises(ValueError, match="read-only"):
                rows[field][0] = 1
    for rows in [outcomes, np.asarray(outcomes), outcomes[1]]:
        for other in [True, np.True_, 1, np.ones(3, bool)]:
            for compare in [operator.eq, operator.ne]:
                for pair in [(rows, other), (other, rows)]:
                    with pytest.raises(TypeError, match="committed"):
                        compare(*pair)
    assert (outcomes[1] == outcomes).tolist() == [False, True, False]
    outcomes[[0, 2]] = outcomes[[1, 1]]
    assert outcomes["committed"].all()


def test_a_verification_is_true_only_without_differences(client):
    report = client.verify()
    assert report and type(report) is Verdict
    report["differences"].append({"table": "graph", "shard": 0, "odd_nodes": []})
    assert not report


async def coroutine(*_):
    pass


def generator(*_):
    yield


async def both(*_):
    yield


LAZY = [coroutine, generator, both, functools.partial(coroutine, 1), lambda *_: map(print, [1])]
LAZY += [lambda *_, it=it: it() for it in (coroutine, generator, both)] + [lambda *_: [coroutine()]]


@pytest.mark.parametrize("lazy", [*LAZY, lambda _: Future()])
def test_work_that_has_not_run_neither_commits_nor_closes_its_group(client, name, lazy):
    with pytest.raises(farline.InvalidError, match="plain function"):
        client.transact(lazy)
    with pytest.raises(farline.InvalidError, match="plain function"):
        farline.Group(client, name, inputs=()).run(lazy)
    assert farline.Group(client, name, inputs=()).run(lambda _: "done") == "done"


@pytest.mark.parametrize("lazy", LAZY)
def test_a_callback_that_would_never_run_is_refused(cluster, client, graph, name, lazy):
    for call in [
        lambda: client.export_to(graph, lazy),
        lambda: client.verify(lazy),
        lambda: together(cluster, name, 1, lambda _, view: view.exchange({0: b"x"}, lazy)),
    ]:
        with pytest.raises(farline.InvalidError, match="plain function"):
            call()


@pytest.mark.parametrize("twin", [copy.copy, copy.deepcopy, lambda it: pickle.loads(pickle.dumps(it))])
def test_a_copy_shares_nothing_or_is_refused(cluster, client, graph, twin):
    total, before = graph.field("total"), client.read(graph, range(4))["total"]
    leave = farline.Update().add(0, total, -1)
    for community in (1, 2, 3):
        assert client.update(twin(leave).add(community, total, 1))
    assert (client.read(graph, range(4))["total"] - before).tolist() == [-3, 1, 1, 1]
    receipt = leave.fetch_add(0, total, 1)
    for single in [leave, receipt, cluster, client, client.submit_read_each(graph, [0], 1)]:
        with pytest.raises(farline.Error):
            twin(single)


@pytest.mark.parametrize("shapes", [[(2, 3), (3, 2)], [(6,), (2, 3)], [(1, 6), (6, 1)], [(6,), (5,)]])
def test_arrays_of_different_shapes_are_not_combined(cluster, name, shapes):
    def work(_, view):
        view.all_reduce(np.ones(shapes[view.rank]))
        pytest.fail("they were combined")

    with pytest.raises((farline.InvalidError, farline.FailedError)):
        together(cluster, name, 2, work, policy="end")


FIRST_CALLS = """
import asyncio, os, signal, sys, tempfile, threading, time
import numpy as np
import farline

def cluster_a_graph():
    farline.communities(np.array([[0, 1], [1, 2], [2, 0], [3, 4]]), workers=1, cluster=sys.argv[1])

def on_event(event, arguments):
    if event == "import":
        print("imported", arguments[0], flush=True)
    if event == "open" and tempfile._once_lock.locked() and not is_locked.is_set():
        is_locked.set()
        time.sleep(0.2)

is_locked = threading.Event()
sys.addaudithook(on_event)
thread = threading.Thread(target=cluster_a_graph)
thread.start()
assert is_locked.wait(60)
if not os.fork():
    signal.alarm(30)
    tempfile.gettempdir()
    os._exit(0)
thread.join()
assert os.wait()[1] == 0
client = farline.Client(sys.argv[1])
table = client.open_table(sys.argv[2])
update = farline.Update().add([0, 1], table.field("total"), 1)
client.load(table, 0, client.export(table)), client.update_each(update), client.verify(), client.status()
client.transact(lambda transaction: transaction.get(0, table.field("label")))
asyncio.run(farline.AsyncClient(client).update(update))
"""


def test_no_call_leaves_a_lock_for_a_forked_child(cluster, graph):
    command = [sys.executable, "-c", FIRST_CALLS, cluster, graph.name]
    assert subprocess.run(command, stdout=subprocess.PIPE, timeout=120, check=True).stdout == b""
