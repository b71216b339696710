"""A local cluster lasts for as long as anything can use it."""

import gc
import os

import pytest
from conftest import thread_states, wait_until

import farline


def connect_by_environment(monkeypatch):
    monkeypatch.setenv("FARLINE_CLUSTER", farline.LocalCluster(3).name)
    return farline.Client(timeout_seconds=5)


@pytest.fixture(autouse=True)
def close_named_clusters():
    before = set(farline._local._named)
    yield
    for cluster in farline._local._named - before:
        cluster.close()


@pytest.mark.parametrize(
    "connect",
    [
        lambda _: farline.Client(farline.LocalCluster(3), timeout_seconds=5),
        lambda _: farline.Client(farline.LocalCluster(3).name, timeout_seconds=5),
        lambda _: farline.Client(os.fspath(farline.LocalCluster(3)), timeout_seconds=5),
        connect_by_environment,
    ],
    ids=["itself", "its name", "its path", "the environment"],
)
def test_a_cluster_that_no_variable_holds_serves_its_client(connect, monkeypatch):
    client = connect(monkeypatch)
    gc.collect()
    table = client.create_table("t", [("x", "u8")], 4)
    assert client.read(table, [0])["x"].tolist() == [0]


def test_a_cluster_goes_with_the_last_thing_that_its_client_made():
    cluster = farline.LocalCluster(3)
    client, pids = farline.Client(cluster, timeout_seconds=5), cluster.pids()
    table = client.create_table("t", [("x", "u8")], 4)
    pending = client.submit_update_each(farline.Update().set([0], table.field("x"), 1))
    snapshot = client.snapshot()
    del cluster, client
    gc.collect()
    assert pending.result()["committed"].all()
    del pending
    assert snapshot.read(table, 1)["x"] == 0
    del snapshot
    wait_until(lambda: all(thread_states(pid) <= {"Z"} for pid in pids))
