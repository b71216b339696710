#!/usr/bin/env python3
"""Writes a graph with power laws of degrees and communities, by another method than `louvain --vertices`.

    pip install numpy pyarrow
    skewed.py GRAPH VERTICES EDGES SEED [EXPONENT [MIXING]]

GRAPH.old is the same graph without a tenth of its edges, for timing `--from`.
"""

import sys

import numpy as np
import pyarrow as pa  # type: ignore[import-untyped]
from pyarrow import csv

if not 5 <= len(sys.argv) <= 7:
    sys.exit(__doc__)
path, (vertices, edges, seed) = sys.argv[1], map(int, sys.argv[2:5])
exponent, mixing = [*map(float, sys.argv[5:]), *[2.4, 0.33][len(sys.argv) - 5 :]]
random = np.random.default_rng(seed)

sizes = np.minimum(200 * (1 + random.pareto(1.0, vertices)), vertices / 20).astype(np.int64)
starts = np.concatenate([[0], np.cumsum(sizes)])
starts = np.append(starts[starts < vertices], vertices)
weights = np.minimum(1 + random.pareto(exponent - 1, vertices), 5000)
# A vertex has stubs in proportion to its weight, and those of a community lie together.
counts = np.maximum(1, np.rint(weights * 2 * edges / weights.sum())).astype(np.int64)
stubs = np.repeat(np.arange(vertices, dtype=np.int32), counts)
bounds = np.concatenate([[0], np.cumsum(counts)])[starts]

drawn = int(1.2 * edges)
first = np.sort(random.integers(len(stubs), size=drawn))
community = np.searchsorted(bounds, first, side="right") - 1
crosses = random.random(drawn) < mixing
low, high = np.where(crosses, 0, bounds[community]), np.where(crosses, len(stubs), bounds[community + 1])
names = random.permutation(vertices)
one, other = names[stubs[first]], names[stubs[random.integers(low, high)]]
pairs = np.sort((np.minimum(one, other) << 32 | np.maximum(one, other))[one != other])
pairs = random.permutation(pairs[np.append(True, pairs[1:] != pairs[:-1])])[:edges]
for name, kept in [(path, pairs), (f"{path}.old", pairs[len(pairs) // 10 :])]:
    table = pa.table({"from": kept >> 32, "to": kept & 0xFFFFFFFF})
    csv.write_csv(table, name, csv.WriteOptions(include_header=False, delimiter=" "))
