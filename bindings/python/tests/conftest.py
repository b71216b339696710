"""Real clusters, from the installed package alone."""

import os
import signal
import time
import uuid
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pytest

import farline

VERTICES = 1000
VERTEX = np.dtype([("label", "u8"), ("weight", "i4"), ("total", "i8")])


@pytest.fixture(scope="session")
def shared_cluster():
    with farline.LocalCluster(3) as cluster:
        yield cluster


@pytest.fixture
def cluster(shared_cluster):
    """A module that harms its cluster has a fixture of its own by this name."""
    return shared_cluster


@pytest.fixture
def client(cluster):
    with farline.Client(cluster) as client:
        yield client


@pytest.fixture
def name():
    return uuid.uuid4().hex


@pytest.fixture
def graph(client, name):
    """Each vertex is alone in its community."""
    graph = client.create_table(name, VERTEX, VERTICES, counters=["total"])
    records = np.array([(vertex, vertex % 7 + 1, vertex % 7 + 1) for vertex in range(VERTICES)], VERTEX)
    client.load(graph, 0, records)
    return graph


def moves(graph, vertices, records, new):
    """Moves each vertex to the community `new`, on condition that its label is still as in `records`."""
    label, total, old, weight = (
        graph.field("label"),
        graph.field("total"),
        records["label"],
        records["weight"],
    )
    update = farline.Update().require(vertices, label, "==", old).set(vertices, label, new)
    return update.add(old, total, -weight).add(new, total, weight)


def assert_totals_match_labels(records):
    sums = np.bincount(records["label"].astype(int), records["weight"], len(records))
    assert np.array_equal(sums, records["total"])


def wait_until(condition):
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.01)


def thread_states(pid):
    """Empty once the process is gone."""
    try:
        return {
            (task / "stat").read_text().rsplit(") ")[-1][0] for task in Path(f"/proc/{pid}/task").iterdir()
        }
    except (FileNotFoundError, ProcessLookupError):
        return set()


@contextmanager
def stopped(cluster):
    """Every node stands still meanwhile."""
    for pid in cluster.pids():
        os.kill(pid, signal.SIGSTOP)
    try:
        wait_until(lambda: all(thread_states(pid) <= {"T"} for pid in cluster.pids()))
        yield
    finally:
        for pid in cluster.pids():
            os.kill(pid, signal.SIGCONT)
