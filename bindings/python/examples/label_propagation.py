"""Label propagation by several processes, on the cluster that FARLINE_CLUSTER names.

Each vertex takes the label that is commonest among its neighbours. A move sets the label and shifts the
vertex's degree and count from one community to the other, as one step. The graph has planted communities,
so the result can be checked.
"""

import sys
import uuid
from concurrent.futures import ProcessPoolExecutor
from functools import cache, partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

import farline

VERTICES, COMMUNITY_SIZE, EDGES, STRAY_SHARE = 20_000, 100, 240_000, 0.1
WORKERS, BLOCK_VERTICES, SWEEPS_MAX = 4, 1_000, 50
RECORD = np.dtype([("label", "u8"), ("degree", "i8"), ("total", "i8"), ("count", "i8")])

Array = NDArray[Any]


@cache
def planted_graph() -> tuple[Array, Array, Array]:
    """The edges in both directions, sorted by source, and each vertex's planted community."""
    random = np.random.default_rng(1)
    first = random.integers(VERTICES, size=EDGES)
    near = first - first % COMMUNITY_SIZE + random.integers(COMMUNITY_SIZE, size=EDGES)
    second = np.where(random.random(EDGES) < STRAY_SHARE, random.integers(VERTICES, size=EDGES), near)
    names = random.permutation(VERTICES)
    sources, targets = names[np.r_[first, second]], names[np.r_[second, first]]
    order = np.argsort(sources)
    return sources[order], targets[order], np.argsort(names) // COMMUNITY_SIZE


def commonest(groups: Array, labels: Array) -> tuple[Array, Array]:
    """Each group, and its commonest label. A tie goes to the highest."""
    pairs, counts = np.unique(groups * VERTICES + labels.astype(np.int64), return_counts=True)
    groups, labels = np.divmod(pairs[np.lexsort((counts, pairs // VERTICES))], VERTICES)
    is_last = np.r_[groups[1:] != groups[:-1], True]
    return groups[is_last], labels[is_last]


@cache
def connect(name: str) -> tuple[farline.Client, farline.Table]:
    """Each worker has a client of its own."""
    client = farline.Client()
    return client, client.open_table(name)


def visit(name: str, first_vertex: int) -> int:
    """Moves the vertices of one block, and says how many."""
    client, graph = connect(name)
    label, total, count = graph.field("label"), graph.field("total"), graph.field("count")
    sources, targets, _ = planted_graph()
    edges = slice(*np.searchsorted(sources, [first_vertex, first_vertex + BLOCK_VERTICES]))
    vertices = np.unique(sources[edges])

    records, neighbours = client.read_set((graph, vertices), (graph, targets[edges]))
    _, best = commonest(sources[edges], neighbours["label"])
    moving = best != records["label"]
    vertices, new = vertices[moving], best[moving]
    old, degree = records["label"][moving], records["degree"][moving]

    moves = farline.Update().require(vertices, label, "==", old).set(vertices, label, new)
    moves.add(old, total, -degree).add(old, count, -1).add(new, total, degree).add(new, count, 1)
    return int(client.update_each(moves)["committed"].sum())


def check(records: Array, planted: Array) -> None:
    labels = records["label"].astype(np.int64)
    if (np.bincount(labels, records["degree"], VERTICES) != records["total"]).any():
        sys.exit("a community's total is not the sum of its members' degrees")
    if (np.bincount(labels, minlength=VERTICES) != records["count"]).any():
        sys.exit("a community's count is not the number of its members")
    _, majority = commonest(planted, labels)
    found, agreeing = len(np.unique(majority)), np.mean(labels == majority[planted])
    print(f"found {found} of {len(majority)} planted communities; {agreeing:.1%} of vertices are with theirs")
    if found < 0.8 * len(majority) or agreeing < 0.9:
        sys.exit("that is too few")
    print("every total and count is right")


def main() -> None:
    sources, _, planted = planted_graph()
    records = np.zeros(VERTICES, RECORD)
    records["label"], records["count"] = np.arange(VERTICES), 1
    records["degree"] = records["total"] = np.bincount(sources, minlength=VERTICES)

    with farline.Client() as client:
        name = f"label-propagation-{uuid.uuid4().hex[:8]}"
        graph = client.create_table(name, RECORD, VERTICES, counters=["total", "count"])
        try:
            client.load(graph, 0, records)
            with ProcessPoolExecutor(WORKERS) as pool:
                for sweep in range(1, SWEEPS_MAX + 1):
                    moves = sum(pool.map(partial(visit, name), range(0, VERTICES, BLOCK_VERTICES)))
                    print(f"sweep {sweep}: {moves} moves")
                    if moves == 0:
                        break
            check(client.export(graph), planted)
        finally:
            client.drop_table(graph)


if __name__ == "__main__":
    try:
        main()
    except farline.Error as error:
        sys.exit(f"farline: {error}")
