"""Times every feature through Rust, C, Python and the command, checks the answers, and prints a table.

One worker at a time, or one group of four, works on a million records of 96 bytes, on five local nodes.
Run it with a Python that has this checkout's package (`pip install ./bindings/python`). It builds the rest.
"""

import argparse
import os
import statistics
import subprocess
import sys
import tempfile
from collections.abc import Callable
from functools import partial
from pathlib import Path

import command
import farline
import features
import numpy as np
from features import FEATURES, MANNERS, MEMBERS, RECORD, RECORDS, Records

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
BUILT = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")).resolve() / "release"
WORKERS: dict[str, list[str | Path]] = {
    "Rust": [BUILT / "examples/interfaces-worker"],
    "C": [BUILT / "interfaces-c"],
    "Python": [sys.executable, HERE / "worker.py"],
}
INTERFACES = [*WORKERS, "Command"]
GROUP_CALLS_PER_SECOND = 200
"""A group's members must all make as many calls."""

Timer = Callable[[], list[float]]
"""It gives the items, the seconds, the seconds of the worker's CPU, and how many ids were drawn."""


def build() -> None:
    packages = ["-p", "farline-cli", "-p", "farline-c", "-p", "farline-bench"]
    targets = ["--bins", "--lib", "--example", "interfaces-worker"]
    subprocess.run(["cargo", "build", "--quiet", "--release", *packages, *targets], cwd=ROOT, check=True)
    flags = ["-O2", "-Wall", "-Wextra", "-Werror", f"-I{ROOT}/bindings/c/include", f"-o{BUILT}/interfaces-c"]
    linking = [f"{BUILT}/libfarline_c.a", "-lm"]
    subprocess.run(["cc", *flags, HERE / "worker.c", *linking], check=True)


def run_workers(worker: list[str | Path], count: int) -> list[float]:
    """Of several, the slowest counts."""
    processes = [subprocess.Popen(worker, stdout=subprocess.PIPE) for _ in range(count)]
    outputs = [[float(word) for word in process.communicate()[0].split()] for process in processes]
    if any(process.returncode for process in processes):
        sys.exit(f"this failed: {' '.join(map(str, worker))}")
    return max(outputs, key=lambda it: it[1])


def short(rate: float) -> str:
    rate = float(f"{rate:.3g}")
    return f"{rate / 1e6:g}M" if rate >= 1e6 else f"{rate / 1e3:g}k" if rate >= 1e3 else f"{rate:g}"


class Lab:
    """A cluster, and inputs that are drawn anew for each run of this program."""

    def __init__(self, client: farline.Client, folder: Path, seconds: float, turns: int) -> None:
        self.client, self.folder, self.seconds, self.turns = client, folder, seconds, turns
        self.pool, self.first, self.new = (
            features.draw_ids(),
            features.draw_records(),
            features.draw_records(),
        )
        np.tile(self.pool, 2).tofile(folder / "ids")
        self.new.tofile(folder / "records")

    def load(self, records: Records) -> None:
        self.client.load(self.client.open_table("graph"), 0, records)

    def farline(self, *arguments: str) -> None:
        subprocess.run([BUILT / "farline", *arguments], stdout=subprocess.DEVNULL, check=True)

    def trial(self, feature: str, size: int, timer: Timer, file: str | None) -> list[float]:
        """Runs `timer` on a new table, and compares every byte of that afterwards."""
        farline.Group.remove(self.client, "timed")
        for table in self.client.tables():
            self.client.drop_table(table)
        # A bounded counter makes every load of its table pass the sequencer.
        bounded = ["count"] if feature in ("bounded", "fetch_add") else []
        self.client.create_table("graph", RECORD, RECORDS, counters=["total", "low", "high"], bounded=bounded)
        if file and feature == "load":
            self.load(self.new[:size])
            self.farline("export", "graph", file, f"--ids=0..{size}")
        self.load(self.first)
        if feature == "restore":
            os.environ["CHECKPOINT"] = self.client.checkpoint()["name"]
            self.load(self.new[:1000])
        timing = timer()
        if feature == "checkpoint":
            self.load(self.new[:1000])
            self.farline("restore", "--force", f"--checkpoint={self.client.status()['checkpoint']['last']}")
        elif file and feature == "export":
            self.load(self.new)
            self.farline("load", "graph", file)
        found, drawn = (
            self.client.export(self.client.open_table("graph")),
            np.resize(self.pool, int(timing[3])),
        )
        wanted = features.expected(feature, size, drawn, self.first, self.new, found)
        if not np.array_equal(found.view(np.uint64), wanted.view(np.uint64)):
            sys.exit(f"{feature} has left other records than it should")
        return timing

    def print_row(self, feature: str, size: int, manner: str, ending: str = "npy") -> None:
        """The interfaces take turns, and each cell has the median."""
        is_group, file = manner == "group", str(self.folder / f"file.{ending}")
        least = (0, max(1, int(GROUP_CALLS_PER_SECOND * self.seconds))) if is_group else (self.seconds, 1)
        work = [str(it) for it in (self.folder, feature, size, *least, manner)]
        timers: dict[str, Timer] = {
            name: partial(run_workers, [*worker, *work], MEMBERS if is_group else 1)
            for name, worker in WORKERS.items()
            if ending == "npy" and (name == "Python" or manner not in MANNERS)
        }
        if manner == "alone" and (given := command.arguments(feature, size, self.pool, file)):
            timers["Command"] = partial(
                command.run, BUILT / "farline", given, feature, self.pool[:size], self.first
            )
        runs = [
            {
                name: self.trial(feature, size, it, None if name in WORKERS else file)
                for name, it in timers.items()
            }
            for _ in range(self.turns)
        ]

        def rate(name: str, clock: int = 1) -> float:
            return statistics.median(run[name][0] / run[name][clock] for run in runs)

        notes = [FEATURES[feature].unit, MANNERS.get(manner), None if ending == "npy" else ending]
        cells = [short(rate(name)) if name in timers else "" for name in INTERFACES]
        # Python leaves a restore to the command, whose CPU is not counted.
        has_share = "Rust" in timers and feature != "restore"
        share = f"{rate('Python', 2) / rate('Rust', 2):.0%}" if has_share else ""
        title = ", ".join([f"`{feature}`", *filter(None, notes)])
        print("|", " | ".join([title, f"{size:,}", *cells, share]), "|", flush=True)

    def print_rows(self, feature: str) -> None:
        _, sizes, manner, in_python = FEATURES[feature]
        for row in [*((size, manner) for size in sizes), *in_python]:
            self.print_row(feature, *row)
        for ending in ["csv", "parquet"] if feature in ("load", "export") else []:
            self.print_row(feature, RECORDS, manner, ending)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only", nargs="+", choices=FEATURES, default=FEATURES)
    parser.add_argument("--seconds", type=float, default=1, help="how long a worker goes on (default: 1)")
    parser.add_argument("--turns", type=int, default=3, help="how often each cell is timed (default: 3)")
    arguments = parser.parse_args()
    build()
    # NumPy's idle threads spin for a while, which would count as Python's CPU.
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    print(
        "Items a second. The last column is Python's for each second of its own CPU, as a share of Rust's.\n"
    )
    print(
        "| Feature and items | In a call |",
        " | ".join(INTERFACES),
        "| Python's share |\n|---" + "|--:" * 6 + "|",
    )
    with (
        farline.LocalCluster() as cluster,
        farline.Client(cluster) as client,
        tempfile.TemporaryDirectory() as folder,
    ):
        os.environ["FARLINE_CLUSTER"] = cluster.name
        lab = Lab(client, Path(folder), arguments.seconds, arguments.turns)
        for feature in arguments.only:
            lab.print_rows(feature)


if __name__ == "__main__":
    main()
