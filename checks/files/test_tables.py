"""Each seed draws a table, and has pandas, Arrow, Polars or NumPy write it with drawn options and parts.

A load must then be exact, or be refused for a cause that the draw has given it and change nothing. If the
refusal advises a column of ids, a load with that must be exact.
"""

import json
import os
import random
import re
from dataclasses import dataclass, field
from decimal import Decimal

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.csv
import pyarrow.dataset
import pyarrow.parquet
import pytest

SEEDS = int(os.environ.get("FARLINE_TEST_SEEDS", "400"))
MONTHS = ["jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec"]
# What a refusal says of each cause.
OUT_OF_ORDER = "goes from|in another order"
UNCOUNTED = "do not count them"
LOST_INDEX = "for other rows than it has"
ROUNDED = "may have been rounded"
THOUSANDS = "between thousands"


@dataclass
class Draw:
    chance: random.Random
    options: list = field(default_factory=list)
    causes: set = field(default_factory=set)

    def one_of(self, *choices):
        return self.chance.choice(choices)


def draw_table(draw):
    """Its index has the records' ids."""
    rows, top = draw.chance.randint(12, 40), draw.one_of(100, 100, 10**5, 10**9, 2**62)
    # Some have three decimals, and could have a mark between thousands.
    weight = draw.one_of(lambda: draw.chance.uniform(-1e3, 1e3), lambda: draw.chance.randrange(80) / 8)
    return pd.DataFrame([{"label": draw.chance.randint(-top, top), "weight": weight()} for _ in range(rows)])


def with_ids(draw, frame, types):
    """Gives the ids a column, for a program that knows no index. Rows that are in order need none."""
    if frame.index.is_monotonic_increasing and draw.one_of(True, False):
        return frame.reset_index(drop=True)
    title = draw.one_of("id", "ID", "_id", "index", "vertex", "node_id")
    draw.options += ["--fields", "label,weight"]
    frame = frame.reset_index(names=title).astype({title: draw.one_of(*types)})
    return frame[draw.chance.sample(list(frame), 3)]


def text_options(draw, frame):
    separator = draw.one_of(",", ",", "\t", ";", "|")
    mark = draw.one_of(".", ",") if separator == ";" else "."
    if separator == ";" and (frame.weight * 8 % 2 == 1).any():
        draw.causes.add(THOUSANDS)
    return separator, mark


def by_pandas(draw, frame):
    if (kind := draw.one_of(None, None, None, "float64", "str", "uint16")) is not None:
        frame = frame.set_axis(frame.index.astype(kind))
    if name := draw.one_of(None, None, "id", "account"):
        frame = frame.rename_axis(name)
        draw.options += ["--fields", "label,weight"]
    may_drop = frame.index.is_monotonic_increasing
    if draw.one_of(True, False):
        index = draw.one_of(None, None, True, not may_drop)
        return frame, "parquet", lambda part, path: part.to_parquet(path, index=index)
    if draw.one_of(False, False, True):
        # One missing value does this to a column, even if its row is dropped.
        draw.causes |= {ROUNDED} if frame.label.abs().max() >= 2**53 else set()
        frame = frame.astype({"label": float})
    if draw.options and draw.one_of(True, False):
        frame = frame.assign(note='a "b",\nc')
    (separator, mark), index = text_options(draw, frame), draw.one_of(True, True, not may_drop)
    ending = draw.one_of("csv", "csv", "csv.gz")
    return frame, ending, lambda part, path: part.to_csv(path, sep=separator, decimal=mark, index=index)


def by_arrow(draw, frame):
    ending = draw.one_of("csv", "parquet")
    if ending == "parquet" and draw.one_of(True, False):
        return frame, ending, lambda part, path: pyarrow.parquet.write_table(pa.table(part), path)
    write = pyarrow.csv.write_csv if ending == "csv" else pyarrow.parquet.write_table
    frame = with_ids(draw, frame, ["int64", "uint32", "float32", "str"])
    return frame, ending, lambda part, path: write(pa.table(part).replace_schema_metadata(), path)


def by_polars(draw, frame):
    frame = with_ids(draw, frame, ["int64", "uint32", "float64", "str"])
    if draw.one_of(True, False):
        return frame, "parquet", lambda part, path: pl.from_pandas(part).lazy().sink_parquet(path)
    separator, mark = text_options(draw, frame)
    options = {"separator": separator, "decimal_comma": mark == ","}
    return frame, "csv", lambda part, path: pl.from_pandas(part).lazy().sink_csv(path, **options)


def by_numpy(draw, frame):
    frame = with_ids(draw, frame, ["int64", "uint8", "float32", "float64"])
    if draw.one_of(True, False):
        return frame, "npy", lambda part, path: np.save(path, part.to_records(index=False))
    spelling, exact_below = draw.one_of(("%.18e", 2**53), ("%.18e", 2**53), ("%g", 10**6))
    draw.causes |= {ROUNDED} if frame.label.abs().max() >= exact_below else set()
    separator = draw.one_of(" ", ",", "\t")
    formats = ["%.18e" if title == "weight" else spelling for title in frame]
    options = {"fmt": formats, "delimiter": separator, "header": separator.join(frame)}
    return frame, "csv", lambda part, path: np.savetxt(path, part.to_numpy(float), **options)


def write(draw, table, folder):
    """Returns the file or the folder that is to be loaded."""
    order = draw.chance.sample(range(len(table)), len(table))
    frame = draw.one_of(table, table, table[::-1], table.iloc[order])
    draw.causes |= set() if frame is table else {OUT_OF_ORDER}
    program = draw.one_of(by_pandas, by_pandas, by_arrow, by_polars, by_numpy)
    frame, ending, write_part = program(draw, frame)
    split, rows = draw.one_of("none", "its own", "by hand"), draw.one_of(1, 2, 5)
    if split == "its own" and program is by_polars:
        write_part(frame, pl.PartitionBy(folder, max_rows_per_file=rows))
    elif split == "its own" and program is by_arrow:
        draw.causes |= set() if frame.index.is_monotonic_increasing else {LOST_INDEX}
        sizes = {"max_rows_per_file": rows, "max_rows_per_group": rows}
        pyarrow.dataset.write_dataset(pa.table(frame), folder, format=ending, use_threads=False, **sizes)
    elif split == "none":
        write_part(frame, folder / f"table.{ending}")
        return folder / f"table.{ending}"
    else:
        cuts = [0, *sorted(draw.chance.choices(range(len(frame)), k=draw.one_of(1, 2, 11))), len(frame)]
        counted = ["part-{0}", "part.{0:05}", "{0:08x}", "2024-{0}-28"]
        # A year of twelve parts, which begins in July.
        months = ["{3:02}", "sales_{3}"] * 2 * (len(cuts) == 13)
        pattern = draw.one_of(*counted, "joined-{1}", "{2:032x}-0", *months)
        draw.causes |= set() if pattern in counted else {UNCOUNTED, OUT_OF_ORDER}
        for number in range(len(cuts) - 1):
            name = pattern.format(number, MONTHS[number], draw.chance.getrandbits(128), (number + 6) % 12 + 1)
            write_part(frame.iloc[cuts[number] : cuts[number + 1]], folder / f"{name}.{ending}")
    return folder


@pytest.mark.parametrize("seed", range(SEEDS))
def test_a_table_is_loaded_exactly_or_refused_for_its_cause(farline, tmp_path, seed):
    draw = Draw(random.Random(seed))
    table, name = draw_table(draw), f"table-{seed}"
    path = write(draw, table, tmp_path)

    def records():
        return [it["fields"] for it in json.loads(farline("get", name, f"0..{len(table)}", "--json").stdout)]

    farline("table", "create", name, "--records", len(table), "label:i64", "weight:f64").check_returncode()
    try:
        done = farline("load", name, path, *draw.options)
        if done.returncode != 0:
            assert records() == [{"label": 0, "weight": 0}] * len(table)
            assert any(re.search(cause, done.stderr) for cause in draw.causes), done.stderr
        if advice := re.search("--id-column '(.*?)'", done.stderr):
            draw.causes &= {ROUNDED, THOUSANDS}
            done = farline("load", name, path, *draw.options, "--id-column", advice[1])
        if done.returncode == 0:
            assert records() == table.to_dict("records")
        else:
            assert done.returncode == 1
            assert any(re.search(cause, done.stderr) for cause in draw.causes), done.stderr
    finally:
        farline("table", "drop", name)


def test_a_folder_must_have_just_the_parts_that_its_summary_lists(farline, tmp_path):
    table, footers = pa.table({"id": range(4), "label": range(10, 14)}), []
    options = {"basename_template": "{i}.parquet", "max_rows_per_file": 2, "row_group_size": 2}
    pyarrow.parquet.write_to_dataset(table, tmp_path, metadata_collector=footers, **options)
    pyarrow.parquet.write_metadata(table.schema, tmp_path / "_metadata", metadata_collector=footers)
    farline("table", "create", "listed", "--records", 4, "label:i64").check_returncode()
    farline("load", "listed", tmp_path, "--by-id").check_returncode()
    pyarrow.parquet.write_table(pa.table({"id": [0], "label": [1]}), tmp_path / "2.parquet")
    assert "2.parquet is no part" in farline("load", "listed", tmp_path, "--by-id").stderr
    for name in ("1.parquet", "2.parquet"):
        (tmp_path / name).unlink()
    assert "lacks the part 1.parquet" in farline("load", "listed", tmp_path, "--by-id").stderr
    assert farline("export", "listed", "-").stdout.split() == ["label", "10", "11", "12", "13"]


def test_whole_decimals_fill_a_field_of_integers(farline, tmp_path):
    def load(*values):
        column = pa.array([None if it is None else Decimal(it) for it in values], pa.decimal128(38, 0))
        pyarrow.parquet.write_table(pa.table({"n": column}), tmp_path / "in.parquet")
        return farline("load", "decimals", "in.parquet")

    assert farline("table", "create", "decimals", "--records", 2, "n:u64").returncode == 0
    assert load(7, 2**64 - 1).returncode == 0
    for flawed in [2**64, -1, None]:
        assert "row 1" in load(8, flawed).stderr
    assert farline("get", "decimals", 0, 1).stdout == f"0: n=7\n1: n={2**64 - 1}\n"
