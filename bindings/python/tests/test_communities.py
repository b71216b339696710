"""`farline.communities`, graphs in Parquet and NumPy files, and the program of docs/tutorial.md."""

import itertools
import os
import pickle
import re
import subprocess
import sys
from pathlib import Path

import igraph
import networkx
import numpy as np
import pandas as pd
import pytest
import scipy.sparse

import farline
from farline._command import PROGRAM

DOCS = Path(__file__).parents[3] / "docs"


def example(page):
    return re.search(r"```python\n(.*?)```", (DOCS / page).read_text(), re.DOTALL)[1]


def test_every_kind_of_graph_gives_labels_with_the_modularity_that_igraph_finds_for_them(cluster):
    club = networkx.relabel_nodes(networkx.karate_club_graph(), lambda node: f"member {33 - node}")
    club.add_node("alone")
    same = igraph.Graph.from_networkx(club)
    edges, weights = np.array(same.get_edgelist()), same.es["weight"]
    for graph, options, counted in [
        (club, {}, weights),
        (club, {"weights": False}, None),
        (same, {"weights": "weight", "method": "louvain"}, weights),
        (networkx.to_scipy_sparse_array(club), {}, weights),
        (edges, {}, None),
        (edges, {"weights": weights, "resolution": 0.5}, weights),
        (np.c_[edges, np.array(weights) / 3], {}, weights),
    ]:
        found = farline.communities(graph, cluster=cluster, workers=1, seed=1, **options)
        sizes = np.bincount(found.labels)
        assert len(found.labels) == (34 if isinstance(graph, np.ndarray) else 35)
        assert list(sizes) == sorted(sizes, reverse=True) and list(found.levels[-1]) == list(found.labels)
        assert all(sizes[found.labels[34:]] == 1)
        labels = [*found.labels[:34], 34]
        expected = same.modularity(labels, counted, resolution=options.get("resolution", 1))
        assert found.modularity == pytest.approx(expected) and expected > 0.39


def test_the_manuals_example_starts_a_cluster_of_its_own(monkeypatch):
    monkeypatch.delenv("FARLINE_CLUSTER", raising=False)
    exec(example("communities.md"), names := {})
    assert names["found"].modularity > 0.4


def test_a_graph_with_no_edges_has_every_vertex_alone_and_a_bad_one_is_refused():
    assert list(farline.communities(networkx.empty_graph(3)).labels) == [0, 1, 2]
    for graph, options in [
        (np.ones((4, 4)), {}),
        ([(0, -1)], {}),
        ([(0, 1.5)], {}),
        ([(0, 2**40)], {}),
        ([(0, 1, -2)], {}),
        ([("a", "b")], {}),
        ([(0, 1)], {"weights": [1, 2]}),
        ([(0, 1)], {"method": "other"}),
        (networkx.path_graph(3), {"weights": "misspelt"}),
    ]:
        with pytest.raises(farline.InvalidError):
            farline.communities(graph, **options)


def test_a_masked_item_is_refused_and_so_is_an_array_that_may_be_a_matrix(cluster):
    edges = np.array([(0, 1, 2), (1, 2, 9), (2, 3, 2), (3, 0, 1)])
    masked = np.ma.masked_equal(edges, 9)
    for graph, options, reason in [
        (masked, {}, "masked"),
        (list(masked), {}, "masked"),
        (np.ma.masked_equal(edges[:, :2], 3), {}, "masked"),
        (edges[:, :2], {"weights": masked[:, 2]}, "masked"),
        (networkx.cycle_graph(4), {"weights": list(masked[:, 2])}, "masked"),
        (networkx.to_numpy_array(networkx.path_graph(3)), {}, "matrix"),
        (networkx.to_numpy_array(networkx.path_graph(3, networkx.DiGraph)), {}, "matrix"),
    ]:
        with pytest.raises(farline.InvalidError, match=reason):
            farline.communities(graph, cluster=cluster, **options)
    for graph in [np.ma.masked_equal(edges, 8), edges[[0, 2, 3]]]:
        assert len(farline.communities(graph, cluster=cluster, workers=1).labels) == 4


def louvain(cluster, path, *options):
    command = [PROGRAM, "louvain", path, "--cluster", cluster, "--workers=3", "--out=/dev/stdout", "--json"]
    return subprocess.run([*command, *options], capture_output=True, text=True)


def test_parquet_and_numpy_files_give_the_graph_that_was_saved(cluster, tmp_path):
    # Only the weights say which two neighbours in this ring belong together.
    ring = np.arange(14_000)
    frame = pd.DataFrame({"source": ring, "target": np.roll(ring, -1), "weight": 1 - ring % 2})
    pairs = frame[frame.weight > 0][["source", "target"]]
    frame[["weight", "target", "source"]].assign(note="x").to_parquet(tmp_path / "titled.parquet")
    frame.astype("u2").to_parquet(tmp_path / "groups.parquet", row_group_size=3000, compression="zstd")
    pairs.sample(frac=1, random_state=1).astype(str).to_parquet(tmp_path / "indexed.parquet")
    (tmp_path / "folder").mkdir()
    for part in range(4):
        frame[part::4].astype(float).to_parquet(tmp_path / f"folder/part-{part}.parquet", index=False)
    for name, array in {
        "rows": np.ascontiguousarray(frame.to_numpy(">i4")),
        "fortran": np.asfortranarray(frame.to_numpy("f4")),
        "two-rows": np.ascontiguousarray(pairs.to_numpy().T),
        "transposed": np.ascontiguousarray(pairs.to_numpy()).T,
        "strings": pairs.to_numpy().astype("U7"),
        "records": frame.to_records(),
    }.items():
        np.save(tmp_path / name, array)
    for path in tmp_path.iterdir():
        run = louvain(cluster, path)
        if path.stem in ("rows", "fortran"):
            # With no titles, the sources of a ring look like an index.
            assert run.returncode == 1 and "--columns 1,2,3" in run.stderr, run.stderr
            run = louvain(cluster, path, "--columns", "1,2,3")
        assert run.returncode == 0, run.stderr
        rows = np.loadtxt(run.stdout.splitlines()[:-1], int)
        vertices, labels = rows[rows[:, 0].argsort()].T
        assert list(vertices) == list(ring) and all(labels[::2] == labels[1::2]), path
        assert len(set(labels)) == 7000, path


def test_a_parquet_or_numpy_file_that_could_be_misread_is_refused(cluster, tmp_path):
    path = tmp_path / "graph.npy"
    for contents, cut, reason in [
        (np.ones((5, 5)), 0, "its shape is [5, 5]"),
        (np.ones((2, 3)), 0, "--columns"),
        (np.ones((5, 2)), 8, "cut short"),
        (np.full((5, 2), 2**24 + 1, "f4"), 0, "may have been rounded"),
        (np.full((5, 2), np.nan), 0, "row 0: expected a vertex"),
        (np.full((5, 3), -1), 0, "zero or more"),
        (np.full((5, 2), None), 0, "Python objects"),
        (pd.DataFrame({"source": [1, None], "target": [2, 3]}), 0, "missing"),
        (pd.DataFrame({"source": [1], "target": [2], "year": [3]}), 0, "may be a weight"),
        (pd.DataFrame({"source": ["a\nb"], "target": ["c"]}), 0, "line break"),
        (pd.DataFrame({"source": [[1]], "target": [2]}, index=[None]), 0, "neither"),
        (pd.DataFrame({"source": [1], "target": [2]}), 3, "cut short"),
    ]:
        contents.to_parquet(path) if isinstance(contents, pd.DataFrame) else np.save(path, contents)
        os.truncate(path, path.stat().st_size - cut)
        run = louvain(cluster, path)
        assert run.returncode == 1 and reason in run.stderr, run.stderr


def test_the_tutorial_survives_a_killed_worker(cluster, client):
    program = example("tutorial.md")
    assert len(program.splitlines()) < 80
    environment = os.environ | {"FARLINE_CLUSTER": os.fspath(cluster)}
    # The first dies with moves of its second sweep in flight.
    dying = """import itertools, os, farline
calls, update_each = itertools.count(), farline.Client.update_each
def until_killed(client, moves):
    if next(calls) == 11:
        pending = client.submit_update_each(moves)
        client.poll()
        os.kill(os.getpid(), 9)
    return update_each(client, moves)
farline.Client.update_each = until_killed
"""
    commands = [[sys.executable, "-c", start + program] for start in (dying, "", "")]
    workers = [subprocess.Popen(it, env=environment, stdout=subprocess.PIPE, text=True) for it in commands]
    try:
        printed = [worker.communicate(timeout=120)[0] for worker in workers]
    finally:
        for worker in workers:
            worker.kill()
    assert [worker.wait() for worker in workers] == [-9, 0, 0]
    assert "by 2 workers" in printed[1] and printed[1].endswith("the largest has 60 vertices\n")
    records = client.export(client.open_table("limited"))
    assert list(np.bincount(records["label"], minlength=20_000)) == list(records["size"])
    farline.Group.remove(client, "propagation")


@pytest.mark.parametrize(("kind", "digits"), [("f2", 11), (">f4", 24), ("f8", 53), (np.longdouble, 53)])
def test_a_vertex_may_be_a_float_only_if_that_is_exact(cluster, kind, digits):
    for vertex in [0.5, np.nan, np.inf, 2.0**digits, np.nextafter(*np.array([1, 2], kind))]:
        with pytest.raises(farline.InvalidError, match="whole numbers"):
            farline.communities(np.array([[0, vertex, 0.5]], kind))
    assert len(farline.communities(np.array([[0, 2047, 0.5]], kind), cluster=cluster).labels) == 2048


def test_initial_labels_keep_their_numbers(cluster):
    edges = [(0, 1), (1, 2), (2, 0), (3, 4), (4, 5), (5, 3), (8, 9), (9, 10), (10, 8)]
    found = farline.communities(edges, initial=[7, 7, -1, 30, 30, 30, 12, 7], cluster=cluster, workers=1)
    assert found.labels.tolist() == [7, 7, 7, 30, 30, 30, 12, 32, 31, 31, 31]
    assert (found.levels[-1] == found.labels).all()
    for flawed in [[0.5], [[1]], [-2]]:
        with pytest.raises(farline.InvalidError, match="initial"):
            farline.communities(edges, initial=flawed, cluster=cluster)


def cliques(*bounds):
    groups = (range(first, end) for first, end in itertools.pairwise(bounds))
    return np.array([edge for group in groups for edge in itertools.combinations(group, 2)])


@pytest.mark.parametrize("keep", [lambda it: it, np.copy, lambda it: pickle.loads(pickle.dumps(it))])
def test_a_gone_communitys_number_is_not_given_again_on_any_later_day(cluster, keep):
    def find(edges, initial):
        return keep(farline.communities(edges, initial=initial, cluster=cluster, workers=1, seed=1).labels)

    first = find(cliques(0, 12, 20, 24), None)
    merged = find(cliques(0, 12, 24), first)
    unchanged = find(cliques(0, 12, 24), merged)
    assert first[-1] == 2 and unchanged.tolist() == [0] * 12 + [1] * 12
    grown = find(cliques(0, 12, 24, 30), unchanged)
    assert grown.tolist() == [0] * 12 + [1] * 12 + [3] * 6
    assert first.dtype.metadata is None and grown.dtype.metadata is None
    # On a day with no edges the vertices are alone, and those beyond the last have gone.
    alone = find(scipy.sparse.coo_array((1, 1)), grown)
    assert find(cliques(1, 4), alone).tolist() == [0, 4, 4, 4]


def test_initial_may_know_no_vertex_with_an_edge_and_its_numbers_are_not_given_again(cluster):
    edges = [(0, 1), (1, 2), (2, 0), (3, 4), (4, 5), (5, 3), (5, 6)]
    for initial, labels in [
        ([-1] * 7, [1, 1, 1, 0, 0, 0, 0]),
        ([], [1, 1, 1, 0, 0, 0, 0]),
        ([-1] * 7 + [8], [10, 10, 10, 9, 9, 9, 9]),
        ([2, 2, 2, -1, -1, -1, -1, 8], [2, 2, 2, 9, 9, 9, 9]),
    ]:
        found = farline.communities(edges, initial=np.array(initial, int), cluster=cluster, workers=1)
        assert found.labels.tolist() == labels
