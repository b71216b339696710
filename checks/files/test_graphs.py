"""Draws a graph, has another program write it, and requires the exact graph or a helpful refusal."""

import json
import os
import random
import re
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from decimal import Decimal
from itertools import pairwise

import networkx
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet
import pytest
import scipy.io
import scipy.sparse

SEEDS = range(int(os.environ.get("FARLINE_TEST_SEEDS", "220")))
USUAL_TITLES = [("source", "target"), ("from", "to"), ("src", "dst")]
SEPARATORS = {",": "comma", "\t": "tab", ";": "semicolon", "|": "pipe", " ": "space"}


@dataclass
class Written:
    """What a writer knows of its file."""

    settling: dict
    """The options that say so, each with its values."""
    is_plain: bool = True
    """Whether it leaves no doubt, so that it must be read with no option."""
    is_list: bool = False
    """Whether it is a text that may be cut between any two rows."""
    flaw: str | None = None
    """What its refusal must say, if no option can mend it."""


def draw_graph(chance, may_have_words):
    """Groups of six, each with a ring, so that no edge stands alone."""
    count = 6 * chance.randint(4, 9)
    pairs = {(one, one // 6 * 6 + (one + 1) % 6) for one in range(count)}
    pairs |= {tuple(chance.sample(range(count), 2)) for _ in range(count)}
    pairs = sorted({tuple(sorted(pair)) for pair in pairs})
    if chance.random() < 0.5:
        chance.shuffle(pairs)
    spellings = [lambda it: it + 1, lambda it: 1000 + 7 * it, "u{}".format, "Pier {} West".format]
    name = chance.choice(spellings if may_have_words else spellings[:1])
    frame = pd.DataFrame([map(name, pair) for pair in pairs], columns=["source", "target"])
    if unit := chance.choice([0, 1, 0.25]):
        frame["weight"] = [unit * chance.randint(1, 5) for _ in pairs]
    return frame


def draw_columns(chance, frame):
    """The frame with drawn titles and order, the places of the graph's columns, and whether it is plain."""
    ends = chance.choice([*USUAL_TITLES, ("user", "friend"), ("v", "w")])
    titles = [*ends, chance.choice(["weight", "weight", "count", "cost"])][: frame.shape[1]]
    frame = frame.set_axis(titles, axis=1)
    if chance.random() < 0.3:
        frame = frame.assign(note=chance.choice(["seen", "seen,\ntwice"]))
    if chance.random() < 0.3:
        frame = frame[chance.sample(list(frame), frame.shape[1])]
    return frame, [list(frame).index(it) for it in titles], ends in USUAL_TITLES and "cost" not in titles


def columns(places, skipped=0):
    return {"--columns": [",".join(str(1 + skipped + place) for place in places)]}


def text(separator, has_header, places, skipped=0):
    header = "--header" if has_header else "--no-header"
    return {"--separator": [SEPARATORS[separator]], header: []} | columns(places, skipped)


def pandas_csv(chance, frame, path):
    separator, has_index = chance.choice(list(SEPARATORS)[:4]), chance.random() < 0.6
    frame, places, is_plain = draw_columns(chance, frame.sample(frac=1, random_state=1))
    frame = frame.reset_index(drop=True) if chance.random() < 0.5 else frame
    frame.to_csv(path, sep=separator, index=has_index)
    return Written(text(separator, True, places, has_index), is_plain, is_list=True)


def pandas_bare_csv(chance, frame, path):
    separator, has_index = chance.choice(list(SEPARATORS)), chance.random() < 0.5
    frame = frame.sample(frac=1, random_state=1) if chance.random() < 0.5 else frame
    frame.to_csv(path, sep=separator, index=has_index, header=False)
    return Written(text(separator, False, range(frame.shape[1]), has_index), not has_index, is_list=True)


def pandas_series(chance, frame, path):
    """As `groupby` and `stack` give it: the ends are the index."""
    series = frame.assign(weight=frame.get("weight", 1)).set_index(["source", "target"])["weight"]
    levels = chance.choice([(None, None), ("user", "friend"), ("source", "target")])
    series = series.rename_axis(levels).rename(chance.choice([None, "count", "weight", "cost"]))
    if chance.random() < 0.3:
        series.to_frame().rename(columns=str).to_parquet(path)
        return Written(columns([1, 2, 0]), is_plain=False)
    series.to_csv(path)
    return Written(text(",", True, range(3)), is_plain=False, is_list=True)


def pandas_with_lost_ids(chance, frame, path):
    if chance.random() < 0.5:
        frame.assign(target=frame.index.to_numpy() * 50 + 1.2345678901234e18).to_csv(path)
        return Written({}, is_plain=False, is_list=True, flaw="may have been rounded")
    lacking = frame.assign(target=frame.target.where(frame.index % 7 > 0))
    lacking.to_csv(path, na_rep=chance.choice(["NA", "nan", "NULL", "\\N"]))
    return Written({}, is_plain=False, is_list=True, flaw="ids that are missing")


def arrow_or_polars_csv(chance, frame, path):
    frame, places, is_plain = draw_columns(chance, frame)
    table = pa.Table.from_pandas(frame)
    pyarrow.csv.write_csv(table, path) if chance.random() < 0.5 else pl.from_arrow(table).write_csv(path)
    return Written(text(",", True, places), is_plain, is_list=True)


def parquet(chance, frame, path):
    frame, places, is_plain = draw_columns(chance, frame.sample(frac=1, random_state=1))
    table = pa.Table.from_pandas(frame, preserve_index=False)
    writers = [frame.to_parquet, pl.from_arrow(table).write_parquet]
    chance.choice([*writers, lambda path: pyarrow.parquet.write_table(table, path, row_group_size=9)])(path)
    return Written(columns(places), is_plain)


def numpy_array(chance, frame, path):
    places, separator = range(frame.shape[1]), chance.choice(list(SEPARATORS))
    if chance.random() < 0.4:
        save(path, frame.to_records(index=False) if chance.random() < 0.5 else frame.to_numpy())
        return Written(columns(places))
    header = chance.choice(["", separator.join(frame)])
    np.savetxt(path, frame.to_numpy(), chance.choice(["%.18e", "%g"]), separator, header=header)
    return Written(text(separator, False, places), is_list=True)


def save(path, array):
    with path.open("wb") as file:
        np.save(file, array)


def pandas_with_an_end_for_index(chance, frame, path):
    """As a matrix is after `melt(ignore_index=False)`, or after `stack` if one axis has a name."""
    titles = ["", "friend", chance.choice(["similarity", "calls"])]
    frame = frame.assign(weight=frame.get("weight", 1)).sort_values("source").set_axis(titles, axis=1)
    indexed, form = frame.set_index("").rename_axis(None), chance.choice(["csv", "second", "parquet", "npy"])
    if form == "parquet":
        indexed.to_parquet(path, index=True, row_group_size=chance.choice([None, 2]))
        return Written(columns([2, 0, 1]), is_plain=False)
    if form == "npy":
        save(path, np.rec.fromrecords(indexed.to_records().tolist(), names=["index", *indexed]))
        return Written(columns(range(3)), is_plain=False)
    frame.iloc[:, [0, 1, 2] if form == "csv" else [1, 0, 2]].to_csv(path, index=False)
    return Written(text(",", True, range(3)), is_plain=False)


def pandas_with_floats_for_ids(chance, frame, path):
    """One missing value does this to a column, even if its row is dropped."""
    separator, mark = chance.choice([",.", "\t.", ";,", "\t,"])
    spelling = chance.choice([None, "%.2f", "%.3f", "%e"])
    frame.astype({"target": float}).to_csv(
        path, sep=separator, decimal=mark, float_format=spelling, index=False
    )
    flaw = "between thousands" if spelling == "%.3f" else None
    return Written({}, is_plain=not flaw, flaw=flaw)


def numpy_with_an_index(chance, frame, path):
    array, places = frame.reset_index().to_numpy(), range(frame.shape[1])
    if chance.random() < 0.6:
        save(path, np.array(array, order=chance.choice("CF")))
        return Written(columns(places, 1), is_plain=False)
    np.savetxt(path, array, chance.choice(["%.18e", "%g"]))
    return Written(text(" ", False, places, 1), is_plain=False)


def numpy_with_titles(chance, frame, path):
    """`savetxt` writes its header as it is given, whatever separates the rows."""
    order = chance.sample(list(frame), frame.shape[1])
    ends, weight = {"source": "user", "target": "friend"}, {"weight": "cost"}
    titles = chance.choice([{}, {}, ends, weight, ends | weight, ends | weight])
    header = chance.choice([" ", ",", ", ", "\t"]).join(titles.get(it, it) for it in order)
    header = chance.choice(["{}", "columns: {}", "{}\nby hand"]).format(header)
    separator = chance.choice(" ,")
    np.savetxt(path, frame[order].to_numpy(), "%g", separator, header=header)
    return Written(text(separator, False, [order.index(it) for it in frame]), is_plain=not titles)


def strings_with_gaps(chance, frame, path):
    gap = chance.choice([np.nan, None, pd.NA])
    frame = frame.astype(str).assign(target=lambda it: it.target.where(it.index % 7 > 0, str(gap)))
    save(path, frame.to_numpy().astype(str)) if chance.random() < 0.6 else frame.to_parquet(path)
    return Written({}, is_plain=False, flaw="ids that are missing")


def scipy_matrix(_chance, frame, path):
    size, weights = frame.target.max(), frame.get("weight", np.ones(len(frame)))
    matrix = scipy.sparse.coo_array((weights, (frame.source - 1, frame.target - 1)), (size, size))
    with path.open("wb") as file:
        scipy.io.mmwrite(file, matrix)
    return Written({})


def networkx_list(chance, frame, path):
    graph = networkx.from_pandas_edgelist(frame, edge_attr="weight" in frame or None)
    separator = "\t" if " " in str(frame.source.iloc[0]) else chance.choice(" \t,")
    networkx.write_edgelist(graph, path, delimiter=separator, data=chance.choice([True, ["weight"]]))
    return Written(text(separator, False, range(frame.shape[1])), is_list=True)


def python_tuples(chance, frame, path):
    kind = chance.choice([tuple, list])
    path.write_text("".join(f"{kind(row)}\n" for row in frame.itertuples(index=False)))
    return Written({}, is_plain=False, is_list=True, flaw="in brackets")


WRITERS_OF_NUMBERS = [
    *[numpy_array, numpy_with_an_index, numpy_with_titles],
    *[pandas_with_floats_for_ids, scipy_matrix],
]
WRITERS = [
    *[pandas_csv, pandas_csv, pandas_bare_csv, pandas_series, pandas_with_lost_ids],
    *[pandas_with_an_end_for_index, strings_with_gaps],
    *[arrow_or_polars_csv, parquet, networkx_list, python_tuples, *WRITERS_OF_NUMBERS],
]


def write_parts(chance, writer, frame, folder):
    """Has the program write each part, or cuts what it has written between lines, as `split` does."""
    count, seed = chance.randint(1, 3), chance.random()
    paths = [folder / f"part-{part}" for part in range(count)]
    written = writer(random.Random(seed), frame, paths[0])
    if not written.is_list or chance.random() < 0.4:
        for part, path in enumerate(paths):
            writer(
                random.Random(seed),
                frame[len(frame) * part // count : len(frame) * (part + 1) // count],
                path,
            )
    else:
        rows = re.findall(r'(?:"[^"]*"|[^"\n])*\n', paths[0].read_text())
        cuts = [0, *sorted(chance.sample(range(1, len(rows)), count - 1)), len(rows)]
        for path, (start, end) in zip(paths, pairwise(cuts), strict=True):
            path.write_text("".join(rows[start:end]))
    return written, paths


def cluster_shares(farline, shares, options):
    def cluster(part):
        place = ["--run", "drawn", "--parts", len(shares), "--part", part] if len(shares) > 1 else []
        return farline("louvain", shares[part], "--out", f"out-{part}", "--json", *place, *options)

    with ThreadPoolExecutor() as pool:
        return list(pool.map(cluster, range(len(shares))))


def assert_exact(frame, summary, folder):
    lines = [line for path in folder.glob("out-*") for line in path.read_text().splitlines()]
    labels = dict(line.rsplit(" ", 1) for line in lines)
    assert set(labels) == {*frame.source.astype(str), *frame.target.astype(str)}
    assert (summary["vertices"], summary["edges"]) == (len(lines), len(frame))
    inside, totals = 0, Counter()
    for source, target, *weights in frame.itertuples(index=False):
        one, other, weight = labels[str(source)], labels[str(target)], [*weights, 1][0]
        inside += 2 * weight * (one == other)
        totals[one] += weight
        totals[other] += weight
    expected = inside / totals.total() - sum((total / totals.total()) ** 2 for total in totals.values())
    assert summary["modularity"] == pytest.approx(expected, abs=1e-9)


def assert_exact_or_advised(farline, tmp_path, chance, writer, frame):
    folder = tmp_path / "graph"
    folder.mkdir()
    written, paths = write_parts(chance, writer, frame, folder)
    shares, options = chance.choice([[folder], paths]), ["--workers", chance.randint(1, 2)]
    while True:
        ends = cluster_shares(farline, shares, options)
        said = "".join(end.stderr for end in ends)
        print(writer.__name__, options, [path.read_bytes()[:80] for path in paths], said)
        if not any(end.returncode for end in ends):
            break
        assert {end.returncode for end in ends} == {1}
        assert str(folder) in said and not written.is_plain
        if written.flaw:
            assert written.flaw in said
            return
        advised = [option for option in written.settling if option in said and option not in options]
        assert advised, "the refusal names no option that settles it"
        options += [advised[0], *written.settling[advised[0]]]
    assert not written.flaw
    assert_exact(frame, json.loads(ends[0].stdout), tmp_path)


@pytest.mark.parametrize("seed", SEEDS)
def test_a_drawn_graph_is_read_exactly_or_refused_with_advice_that_reads_it_so(farline, tmp_path, seed):
    chance = random.Random(seed)
    writer = chance.choice(WRITERS)
    frame = draw_graph(chance, writer not in WRITERS_OF_NUMBERS)
    assert_exact_or_advised(farline, tmp_path, chance, writer, frame)


@pytest.mark.parametrize("seed", SEEDS[::6])
def test_an_index_of_vertices_with_one_neighbour_each_is_never_left_out_in_silence(farline, tmp_path, seed):
    chance = random.Random(seed)
    count, name = chance.choice([40, 200, 4000]), chance.choice([int, lambda it: 1000 + 7 * it])
    reach, repeats = chance.choice([3, count]), chance.choice([1, 1, 2])
    pairs = [(name(it), name((it + chance.randrange(1, reach)) % count)) for it in range(count)]
    rows = [(*pair, chance.randint(1, 4)) for pair in pairs for _ in range(repeats)]
    frame = pd.DataFrame(rows, columns=["source", "target", "weight"])
    writer = pandas_with_an_end_for_index
    assert_exact_or_advised(farline, tmp_path, chance, writer, frame)


@pytest.mark.parametrize("seed", SEEDS[::8])
def test_any_titles_in_a_comment_are_obeyed_or_refused_with_advice(farline, tmp_path, seed):
    chance = random.Random(seed)
    frame = draw_graph(chance, False).assign(weight=lambda it: 1 + it.index % chance.choice([5, 50]))
    assert_exact_or_advised(farline, tmp_path, chance, numpy_with_titles, frame)


@pytest.mark.parametrize("seed", SEEDS[::6])
def test_an_index_that_names_rows_needs_no_option_under_titles_of_both_ends(farline, tmp_path, seed):
    chance = random.Random(seed)
    count, is_bipartite = chance.choice([60, 3000]), chance.random() < 0.4
    pairs = [
        (chance.randrange(count), count + chance.randrange(9) if is_bipartite else chance.randrange(count))
        for _ in range(5 * count)
    ]
    frame = pd.DataFrame(pairs, columns=["source", "target"])
    if is_bipartite:
        frame.target -= chance.choice([0, count])
    else:
        changes = [frame, frame.sort_values("source"), frame.sample(frac=0.8, random_state=seed)]
        frame = chance.choice([*changes, frame[frame.source != frame.target]])
    titled = frame.set_axis(["user", "item"], axis=1)
    chance.choice([titled.to_csv, titled.to_parquet])(tmp_path / "graph")
    (end,) = cluster_shares(farline, ["graph"], ["--workers", 1])
    assert end.returncode == 0, end.stderr
    assert_exact(frame, json.loads(end.stdout), tmp_path)


def ordinary_frames():
    ids = np.random.default_rng(1).integers
    people = pd.DataFrame({"source": ids(300, size=3000), "target": ids(300, size=3000)})
    sparse = pd.DataFrame({"source": 100 + ids(2000, size=3000), "target": ids(50, size=3000)})
    weighted = sparse.assign(weight=ids(1, 6, size=3000))
    return {
        "tree": pd.DataFrame({"source": range(1, 1000), "target": np.arange(999) // 3}),
        "sparse": sparse,
        "sparse from 1": sparse.set_axis(range(1, 3001)),
        "sparse and filtered": sparse[sparse.target % 3 > 0],
        "dense": people.assign(source=people.source % 100, target=200 + people.target % 40 * 64),
        "sorted by target": people.sort_values("target"),
        "weighted and sorted": weighted.sort_values("target"),
        "weighted and filtered": weighted[weighted.weight > 1],
    }


@pytest.mark.parametrize("writer", ["to_csv", "to_parquet"])
@pytest.mark.parametrize("shape", ordinary_frames())
def test_an_ordinary_frame_needs_no_option_whatever_its_shape(farline, tmp_path, shape, writer):
    frame = ordinary_frames()[shape]
    getattr(frame.rename(columns={"source": "user", "target": "item"}), writer)(tmp_path / "graph")
    (end,) = cluster_shares(farline, ["graph"], ["--workers", 1])
    assert end.returncode == 0, end.stderr
    assert_exact(frame, json.loads(end.stdout), tmp_path)


def test_a_small_last_part_does_not_put_the_titles_in_a_comment_in_doubt(farline, tmp_path):
    rows = [*([it, 7 * it % 500, 1 + it % 5] for it in range(500, 0, -1)), [400, 7, 300]]
    (tmp_path / "graph").mkdir()
    for number, part in enumerate([rows[:-1] * 2, rows[-1:]]):
        np.savetxt(tmp_path / f"graph/part-{number}", part, "%d", header="user friend calls")
    (end,) = cluster_shares(farline, ["graph"], ["--workers", 1])
    assert end.returncode == 0, end.stderr
    frame = pd.DataFrame(rows[:-1] + rows, columns=["source", "target", "weight"])
    assert_exact(frame, json.loads(end.stdout), tmp_path)


def test_a_range_that_is_no_column_is_not_left_out_beside_one_end_and_a_weight(farline, tmp_path):
    pd.DataFrame({"nearest": [1, 2, 0], "similarity": [0.5, 0.25, 0.5]}).to_parquet(tmp_path / "graph")
    assert "do not show which columns" in farline("louvain", "graph", "--workers", 1).stderr
    pd.DataFrame({"user": [1, 1, 5], "item": [7, 8, 7]}).to_parquet(tmp_path / "graph")
    assert "read 3 edges" in farline("louvain", "graph", "--workers", 1).stderr


@pytest.mark.parametrize("precision", [9, 18, 38])
def test_whole_decimals_in_parquet_are_ids(farline, tmp_path, precision):
    frame = pd.DataFrame({"source": [1, 2, 3, 3], "target": [2, 3, 1, 4], "weight": [1.5, 2, 1, 0.25]})
    scales = {"source": 0, "target": 0, "weight": 2}
    columns = {
        title: pa.array(map(Decimal, frame[title].tolist()), pa.decimal128(precision, scale))
        for title, scale in scales.items()
    }
    pyarrow.parquet.write_table(pa.table(columns), tmp_path / "graph", store_decimal_as_integer=True)
    (end,) = cluster_shares(farline, ["graph"], ["--workers", 1])
    assert end.returncode == 0, end.stderr
    assert_exact(frame, json.loads(end.stdout), tmp_path)
