"""Tables, fields and snapshots go to other processes."""

import json
import multiprocessing
import pickle
from pathlib import Path

import pytest

import farline


def relabel(cluster, snapshot, label, vertex):
    with farline.Client(cluster, resend_after_pause=True) as client:
        assert client.update(farline.Update().set(vertex, label, 99))
    return int(snapshot.read(label.table, vertex)["label"])


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
@pytest.mark.parametrize("method", ["fork", "spawn"])
def test_a_pool_takes_them(cluster, client, graph, method):
    # A copy of a copy, whose client the forked children must not use.
    snapshot = pickle.loads(pickle.dumps(client.snapshot()))
    assert snapshot.read(graph, 5)["label"] == 5
    tasks = [(cluster.name, snapshot, graph.field("label"), vertex) for vertex in range(4)]
    with multiprocessing.get_context(method).Pool(2) as pool:
        assert pool.starmap(relabel, tasks) == [0, 1, 2, 3]
    assert list(client.read(graph, range(5))["label"]) == [99, 99, 99, 99, 4]


def test_a_pickle_has_no_secret_and_names_its_own_table_alone(cluster, client, graph):
    with client.snapshot() as snapshot:
        pickled = pickle.dumps((graph, graph.field("label"), snapshot))
    assert (Path(cluster.name) / "secret").read_bytes().strip() not in pickled
    with pytest.raises(farline.InvalidError, match="block is over"):
        pickle.dumps(snapshot)
    with pytest.raises(farline.InvalidError, match="damaged"):
        pickle.loads(pickled.replace(b'"record_bytes":24', b'"record_bytes":16'))
    client.drop_table(graph)
    client.create_table(graph.name, graph.dtype, 10)
    with pytest.raises(farline.NoSuchTableError):
        client.read(pickle.loads(pickled)[0], 0)


def test_copies_of_snapshots_of_two_histories_share_no_client(client, graph):
    """A client that has outlived a salvage or a repair fails for good."""
    with client.snapshot() as snapshot:
        kind, (name, native) = snapshot.__reduce__()
        state = json.loads(*native.__getnewargs__())
        later = type(native)(json.dumps({**state, "history": state["history"] + 1}))
    assert kind(name, native)._connection() is kind(name, native)._connection()
    assert kind(name, later)._connection() is not kind(name, native)._connection()
