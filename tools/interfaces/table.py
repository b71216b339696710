"""Times reads, updates, snapshots, transactions, loads and exports through Rust, C, Python and the command.

It prints a Markdown table. One worker at a time works on a million records of 96 bytes, on five local nodes.
Run it with a Python that has this checkout's package (`pip install ./bindings/python`). It builds the rest.
"""

import argparse
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path

import farline
import numpy as np
from numpy.typing import NDArray

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
BUILT = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")) / "release"
RECORDS = 1_000_000
FIELDS = ["label", "weight", "total", *(f"spare{index}" for index in range(9))]
RECORD = np.dtype([(name, "u8" if name == "label" else "i8") for name in FIELDS])
# What each feature's rate counts, and how many of those a small and a large call have.
FEATURES = {
    "read": ("records", [1, 100_000]),
    "read_each": ("sets of 7", [16, 4096]),
    "snapshot": ("records", [1, 100_000]),
    "update": ("changes", [1, 10_000]),
    "update_each": ("updates", [16, 16_384]),
    "varying": ("updates of 2 to 16 records", [16, 16_384]),
    "moves": ("moves", [256, 4096]),
    "transact": ("records", [1, 1000]),
    "load": ("records", [1, RECORDS]),
    "export": ("records", [RECORDS]),
}

Command = Sequence[str | Path]
Timing = Sequence[float]
"""Items, seconds, and seconds of the worker's CPU."""


def build() -> None:
    packages = ["-p", "farline-cli", "-p", "farline-c", "-p", "farline-bench"]
    targets = ["--bins", "--lib", "--example", "interfaces-worker"]
    subprocess.run(["cargo", "build", "--quiet", "--release", *packages, *targets], cwd=ROOT, check=True)
    flags = ["-O2", "-Wall", "-Wextra", "-Werror", f"-I{ROOT}/bindings/c/include", f"-o{BUILT}/interfaces-c"]
    linking = [f"{BUILT}/libfarline_c.a", "-lm"]
    subprocess.run(["cc", *flags, HERE / "worker.c", *linking], check=True)


def time_worker(command: Command) -> Timing:
    return [float(word) for word in subprocess.check_output(command).split()]


def time_command(arguments: Command, items: int) -> Timing:
    started = time.perf_counter()
    with subprocess.Popen([BUILT / "farline", *arguments], stdout=subprocess.DEVNULL) as process:
        _, status, usage = os.wait4(process.pid, 0)
    if status:
        sys.exit(f"farline {arguments[0]} failed")
    return items, time.perf_counter() - started, usage.ru_utime + usage.ru_stime


def first_records() -> NDArray[np.void]:
    records, random = np.zeros(RECORDS, RECORD), np.random.default_rng()
    for name in FIELDS:
        records[name] = random.integers(RECORDS // 100, size=RECORDS)
    return records


def print_row(title: str, timers: Sequence[Callable[[], Timing] | None], turns: int) -> None:
    """The interfaces take turns, and each cell has the medians."""
    runs = [[timer() if timer else None for timer in timers] for _ in range(turns)]

    def cell(timings: list[Timing]) -> str:
        rates = (statistics.median(it[0] / it[column] for it in timings) for column in (1, 2))
        return "{:,.0f} ({:,.0f})".format(*(float(f"{rate:.3g}") for rate in rates)) if timings else ""

    cells = [cell([it for it in column if it]) for column in zip(*runs, strict=True)]
    print("|", " | ".join([title, *cells]), "|", flush=True)


def measure(feature: str, folder: Path, seconds: float, turns: int) -> None:
    python: Command = [sys.executable, HERE / "worker.py"]
    programs: list[Command] = [[BUILT / "examples/interfaces-worker"], [BUILT / "interfaces-c"], python]
    unit, sizes = FEATURES[feature]
    for size in sizes:
        title, work, file = (
            f"`{feature}`, {unit}: {size:,}",
            [feature, str(size), str(seconds)],
            folder / "t.npy",
        )
        if feature == "load":
            np.save(file, first_records()[:size])
        commands: dict[str, Command] = {
            "read": ["get", "graph", f"0..{size}"],
            "update": [
                "update",
                "graph",
                *(f"{it}.total+=1" for it in range(size if feature == "update" else 0)),
            ],
            "load": ["load", "graph", file, "--first-id", "0"],
            "export": ["export", "graph", file],
        }
        command = partial(time_command, commands[feature], size) if feature in commands else None
        print_row(title, [*(partial(time_worker, [*it, *work]) for it in programs), command], turns)
        for clients in ["own", "shared"] if feature == "read" else []:
            threads = partial(time_worker, [*python, *work, "8", clients])
            print_row(f"{title}, 8 threads, {clients} client", [None, None, threads, None], turns)
    for ending in ["csv", "parquet"] if feature in ("load", "export") else []:
        file = folder / f"t.{ending}"
        time_command(["export", "graph", file], RECORDS)
        command = partial(time_command, [feature, "graph", file], RECORDS)
        print_row(f"{title}, {ending}", [None, None, None, command], turns)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only", nargs="+", choices=FEATURES, default=FEATURES)
    parser.add_argument("--seconds", type=float, default=1)
    parser.add_argument("--turns", type=int, default=3)
    arguments = parser.parse_args()
    build()
    print("Items a second, and in brackets for each second of the worker's own CPU.\n")
    print("| Feature, and items in a call | Rust | C | Python | Command |\n|---|--:|--:|--:|--:|")
    with farline.LocalCluster() as cluster, farline.Client(cluster) as client:
        os.environ["FARLINE_CLUSTER"] = cluster.name
        for feature in arguments.only:
            graph = client.create_table("graph", RECORD, RECORDS, counters=["total"])
            client.load(graph, 0, first_records())
            with tempfile.TemporaryDirectory() as folder:
                measure(feature, Path(folder), arguments.seconds, arguments.turns)
            client.drop_table(graph)


if __name__ == "__main__":
    main()
