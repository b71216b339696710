"""The communities of a graph that is in memory. The edges go to `farline leiden` in a temporary file."""

import json
import os
import subprocess
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Literal

import numpy as np
from numpy.typing import ArrayLike, NDArray

from ._arrays import are_whole
from ._command import PROGRAM
from ._forks import NO_FORK
from ._given import unmasked
from .errors import FailedError, InvalidError

VERTICES_MAX = 2**32 - 1
NEXT_NUMBER = "farline.next"


@dataclass(frozen=True, eq=False)
class Communities:
    """What `communities` has found."""

    labels: NDArray[np.int64]
    """Each vertex's community. They are numbered from 0, the largest first, or else as in `initial`."""
    levels: NDArray[np.int64]
    """A row of such labels for each level of the hierarchy, from the finest. The last is `labels`."""
    modularity: float
    """At the resolution that was asked for. It is 0 if no edge has any weight."""


def communities(
    graph: Any,
    *,
    method: Literal["leiden", "louvain"] = "leiden",
    resolution: float = 1.0,
    seed: int | None = None,
    weights: str | ArrayLike | None = None,
    initial: ArrayLike | None = None,
    workers: int | None = None,
    cluster: str | os.PathLike[str] | None = None,
) -> Communities:
    """Finds the communities of an igraph or NetworkX graph, a SciPy sparse matrix, or an array of edges.

    `weights` is the name of an attribute of the edges, one weight for each edge, or False for none. By
    default they are the attribute "weight", a matrix's entries or an array's third column. With one
    worker, a seed always gives the same result. If neither `cluster` nor FARLINE_CLUSTER names a cluster,
    a temporary one is started.

    `initial` has earlier `labels` to start from, whose communities keep their numbers. A vertex beyond its
    end, or with the label -1, is new. If the community with the highest number has gone, the dtype of
    `labels` notes that, so that no later call gives the number again. Copies and pickles keep the note.
    """
    if method not in ("leiden", "louvain"):
        raise InvalidError(f'the method must be "leiden" or "louvain", not {method!r}')
    count, edges = _edges(graph, weights)
    earlier, first_free = (None, 0) if initial is None else _earlier(initial, count)
    if not edges["weight"].any():
        alone = np.arange(count, dtype=np.int64)
        if earlier is not None:
            alone = _with_loners(earlier, first_free, alone[:0], alone[:0])
        return Communities(_with_note(alone, first_free), alone[np.newaxis], 0.0)
    name = None if cluster is None else os.fspath(cluster)
    options = {"resolution": resolution, "seed": seed, "workers": workers, "cluster": name}
    with NO_FORK:
        temporary = tempfile.TemporaryDirectory(prefix="farline-")
    with temporary as folder:
        source, printed = Path(folder, "edges.npy"), Path(folder, "printed")
        np.save(source, edges)
        # A path in that folder would make every call a run of its own, which the next could not resume.
        command = [str(PROGRAM), method, str(source), "--out=/dev/stdout", "--levels", "--json"]
        known = np.empty(0, np.int64) if earlier is None else _known(earlier, edges)
        if earlier is not None and len(known):
            lines = map("{} {}\n".format, known.tolist(), earlier[known].tolist())
            Path(folder, "initial").write_bytes("".join(lines).encode())
            command.append(f"--from={Path(folder, 'initial')}")
        _run(command + [f"--{key}={value}" for key, value in options.items() if value is not None], printed)
        with printed.open("rb") as file:
            # Given a path, NumPy would import its decompressors.
            rows = np.loadtxt(file, np.int64, comments="{", ndmin=2)
            file.seek(max(0, printed.stat().st_size - 4096))
            modularity = json.loads(file.read().splitlines()[-1])["modularity"]
    # A vertex with no edge is in no line, and stays alone.
    found = np.tile(np.arange(count, 2 * count), (rows.shape[1] - 1, 1))
    found[:, rows[:, 0]] = rows[:, 1:].T
    levels = np.array([_by_size(level) for level in found])
    if earlier is not None:
        # The command has not been told of the labels that only other vertices have.
        numbers = rows[:, -1] if len(known) else _by_size(rows[:, -1])
        first_new = int(earlier[known].max(initial=-1)) + 1
        numbers = np.where(numbers < first_new, numbers, numbers - first_new + first_free)
        levels[-1] = _with_loners(earlier, first_free, rows[:, 0], numbers)
    return Communities(_with_note(levels[-1], first_free), levels, modularity)


def _earlier(initial: ArrayLike, count: int) -> tuple[NDArray[np.int64], int]:
    """A label for each of so many vertices, and the first number that not even a vertex beyond them has."""
    given = _plain(initial, "initial")
    if given.ndim != 1 or given.dtype.kind not in "iu" or not ((given >= -1) & (given < 2**62)).all():
        raise InvalidError("initial must have an integer for each vertex: its label from 0, or -1 for none")
    labels = np.full(count, -1, np.int64)
    labels[: len(given)] = given[:count]
    notes: dict[str, int] = dict(given.dtype.metadata or {})
    return labels, max(notes.get(NEXT_NUMBER, 0), int(given.astype(np.int64).max(initial=-1)) + 1)


def _with_note(labels: NDArray[np.int64], first_free: int) -> NDArray[np.int64]:
    """As the command's note beside a file, this is there only if the labels do not show where to go on."""
    if first_free <= labels.max(initial=-1) + 1:
        return labels
    return labels.view(np.dtype(np.int64, metadata={NEXT_NUMBER: first_free}))


def _known(earlier: NDArray[np.int64], edges: NDArray[Any]) -> NDArray[np.int64]:
    """The vertices that have both an earlier label and an edge."""
    has_edge = np.zeros(len(earlier), bool)
    has_edge[edges["source"]] = has_edge[edges["target"]] = True
    return np.flatnonzero(has_edge & (earlier >= 0))


def _with_loners(
    earlier: NDArray[np.int64], first_free: int, vertices: NDArray[np.int64], numbers: NDArray[np.int64]
) -> NDArray[np.int64]:
    """Gives these vertices their numbers. Any other is alone, and keeps its number if nobody has that."""
    labels = np.full(len(earlier), -1, np.int64)
    labels[vertices] = numbers
    heirs = np.flatnonzero((labels < 0) & (earlier >= 0) & ~np.isin(earlier, numbers))
    kept, first = np.unique(earlier[heirs], return_index=True)
    labels[heirs[first]] = kept
    new = labels < 0
    labels[new] = max(first_free, labels.max(initial=-1) + 1) + np.arange(new.sum())
    return labels


def _run(command: list[str], printed: Path) -> None:
    with printed.open("wb") as output, NO_FORK:
        run = subprocess.Popen(command, stdout=output, stderr=subprocess.PIPE)
    with run:
        try:
            said = run.communicate()[1].decode(errors="replace")
        except BaseException:
            run.terminate()
            run.communicate()
            raise
    if run.returncode != 0:
        raise FailedError(said.strip())


def _by_size(labels: NDArray[np.int64]) -> NDArray[np.int64]:
    _, first, places, sizes = np.unique(labels, return_index=True, return_inverse=True, return_counts=True)
    return np.argsort(np.lexsort((first, -sizes))).astype(np.int64)[places]


def _edges(graph: Any, weights: str | ArrayLike | None) -> tuple[int, NDArray[Any]]:
    """The number of vertices, and the edges as the command reads them."""
    count, ends, own = _unpack(graph, weights if isinstance(weights, str) else None)
    if isinstance(weights, str) and own is None and len(ends):
        raise InvalidError(f"the graph's edges have no attribute {weights!r}")
    chosen = own if weights is None or isinstance(weights, str) else None if weights is False else weights
    values = np.ones(len(ends)) if chosen is None else _plain(chosen, "the weights")
    if values.shape != (len(ends),) or values.dtype.kind not in "biuf":
        raise InvalidError(f"the weights must be {len(ends)} numbers, one for each edge")
    if not (np.isfinite(values) & (values >= 0)).all():
        raise InvalidError("every weight must be a finite number, zero or more")
    if count > VERTICES_MAX:
        raise InvalidError(f"a graph has at most {VERTICES_MAX} vertices, numbered from 0, not {count}")
    edges = np.empty(len(ends), [("source", "u4"), ("target", "u4"), ("weight", "f8")])
    edges["source"], edges["target"], edges["weight"] = ends[:, 0], ends[:, 1], values
    return count, edges


def _unpack(graph: Any, attribute: str | None) -> tuple[int, NDArray[Any], ArrayLike | None]:
    """The number of vertices, the ends of the edges and their own weights. No library is imported for it."""
    if hasattr(graph, "get_edgelist"):
        count, pairs = graph.vcount(), graph.get_edgelist()
        own = graph.es[attribute or "weight"] if (attribute or "weight") in graph.es.attributes() else []
    elif hasattr(graph, "is_multigraph"):
        places = {node: place for place, node in enumerate(graph)}
        edges = list(graph.edges(data=attribute or "weight"))
        count, pairs = len(places), [(places[source], places[target]) for source, target, _ in edges]
        own = [weight for _, _, weight in edges]
    elif hasattr(graph, "tocoo"):
        matrix = graph.tocoo()
        if matrix.shape != (matrix.shape[0],) * 2:
            raise InvalidError(f"a graph's matrix must be square, not {matrix.shape}")
        return matrix.shape[0], np.column_stack([matrix.row, matrix.col]), None if attribute else matrix.data
    else:
        array = _edge_array(graph)
        third = array[:, 2] if array.shape[1] == 3 and not attribute else None
        return int(array[:, :2].max()) + 1 if len(array) else 0, array[:, :2], third
    has_weights = any(weight is not None for weight in own)
    filled = [1 if weight is None else weight for weight in own] if has_weights else None
    return count, np.array(pairs, np.int64).reshape(-1, 2), filled


def _plain(given: Any, what: str) -> NDArray[Any]:
    """NumPy's `asarray` would drop a mask, also that of a row in a list."""
    has_masks = isinstance(given, list | tuple) and any(isinstance(row, np.ma.MaskedArray) for row in given)
    return unmasked(np.ma.stack(given) if has_masks else given, what)


def _edge_array(graph: Any) -> NDArray[Any]:
    if hasattr(graph, "columns"):
        raise InvalidError("pick a frame's columns, as in frame[['source', 'target', 'weight']].to_numpy()")
    array = _plain(graph, "the edges")
    if array.ndim != 2 or array.shape[1] not in (2, 3) or array.dtype.kind not in "iuf":
        raise InvalidError(
            "expected a graph, a sparse matrix, or numbers with a row (from, to) or (from, to, weight) "
            f"for each edge, but this has the shape {array.shape} and the type {array.dtype}"
        )
    may_be_matrix = array.shape == (3, 3) and ((array == array.T).all() or not array.diagonal().any())
    if may_be_matrix or (isinstance(graph, np.matrix) and len(array) == array.shape[1]):
        raise InvalidError(
            "this array may be a graph's matrix, or have a row for each edge; pass a matrix as "
            "scipy.sparse.coo_array(matrix), or edges as a plain array of two columns, with weights="
        )
    ends = array[:, :2]
    if not ((ends >= 0).all() and are_whole(ends)):
        raise InvalidError("the vertices must be whole numbers from 0, which their type holds exactly")
    return array
