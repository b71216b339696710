"""One Python worker against one Rust worker (rival.rs), by turns, on a local cluster of five nodes.

A round reads 7 records for each move, and then submits the moves, which commit during the next read.
"""

import os
import statistics
import subprocess
import sys
import time
from pathlib import Path

import numpy as np

import farline

RECORDS, READS, SECONDS, TURNS = 1_000_000, 7, 2, 5
FIELDS = ["label", "weight", "total", "count", *(f"spare{index}" for index in range(8))]
RECORD = np.dtype([(name, "u8" if name == "label" else "i8") for name in FIELDS])


def python_worker(client, graph, rows):
    label, total, count = graph.field("label"), graph.field("total"), graph.field("count")
    random, outcomes, moves = np.random.default_rng(), None, 0
    started, cpu_before = time.perf_counter(), time.process_time()
    while time.perf_counter() - started < SECONDS:
        ids = random.integers(RECORDS, size=READS * rows, dtype=np.uint64)
        ids[rows : 2 * rows] = random.integers(RECORDS // 100, size=rows)
        found = client.read(graph, ids)[:rows]
        moves += outcomes.result()["committed"].sum() if outcomes else 0
        moving = np.flatnonzero(found["label"] != ids[rows : 2 * rows])
        vertex, new = ids[moving], ids[rows + moving]
        old, amount = found["label"][moving], found["weight"][moving]
        update = farline.Update().require(vertex, label, "==", old).set(vertex, label, new)
        update.add(old, total, -amount).add(old, count, -1).add(new, total, amount).add(new, count, 1)
        outcomes = client.submit_update_each(update)
    moves += outcomes.result()["committed"].sum()
    return moves, time.perf_counter() - started, time.process_time() - cpu_before


def rust_worker(program, cluster, rows):
    command = [program, "graph", str(SECONDS), str(rows), str(READS)]
    output = subprocess.check_output(command, env={**os.environ, "FARLINE_CLUSTER": cluster.name})
    return tuple(map(float, output.split()))


def totals(records):
    labels = records["label"].astype(np.int64)
    return np.bincount(labels, records["weight"], RECORDS), np.bincount(labels, minlength=RECORDS)


def main(program):
    records, random = np.zeros(RECORDS, RECORD), np.random.default_rng()
    records["label"] = random.integers(RECORDS // 100, size=RECORDS)
    records["weight"] = random.integers(1, 100, size=RECORDS)
    records["total"], records["count"] = totals(records)
    with farline.LocalCluster() as cluster, farline.Client(cluster) as client:
        graph = client.create_table("graph", RECORD, RECORDS, counters=["total", "count"])
        client.load(graph, 0, records)
        for rows in (256, 4096):
            runs = {"Rust": [], "Python": []}
            for _ in range(TURNS):
                runs["Rust"].append(rust_worker(program, cluster, rows))
                runs["Python"].append(python_worker(client, graph, rows))
            for language, results in runs.items():
                for column, unit in ((1, "second"), (2, "CPU second")):
                    rates = sorted(result[0] / result[column] for result in results)
                    middle, spread = statistics.median(rates), f"{rates[0]:,.0f} to {rates[-1]:,.0f}"
                    print(f"rounds of {rows}, {language}: {middle:,.0f} moves a {unit} ({spread})")
        records = client.export(graph)
        if not np.array_equal(totals(records), (records["total"], records["count"])):
            sys.exit("the totals do not match the labels")


if __name__ == "__main__":
    if len(sys.argv) != 2 or not Path(sys.argv[1]).is_file():
        sys.exit("give the path of what `cargo build --release -p farline-python --examples` builds")
    main(sys.argv[1])
