"""Times one feature through the command, for table.py. That is one call, from its start to its end."""

import os
import re
import subprocess
import time
from pathlib import Path

import numpy as np
from features import FIELDS, LIMIT, RECORDS, Ids, Records


def arguments(feature: str, size: int, pool: Ids, file: str) -> list[str] | None:
    ids = pool[:size].tolist() if size < RECORDS else []
    match feature:
        case "read":
            return ["get", "graph", *map(str, ids)]
        case "fields":
            return ["get", "graph", *map(str, ids), "--fields=id"]
        case "range":
            return ["get", "graph", f"{ids[0] // 2}..{ids[0] // 2 + size}"]
        case "update":
            return ["update", "graph", *(f"{it}.total+=1" for it in ids)]
        case "bounded" if size == 1:
            return ["update", "graph", f"--if={ids[0]}.count<{LIMIT}", f"{ids[0]}.count+=1"]
        case "fetch_add" if size == 1:
            return ["update", "graph", "--fetch=0.count+=1"]
        case "min_max" if size == 1:
            return ["update", "graph", f"--min={ids[0]}.low={pool[1]}", f"--max={ids[0]}.high={pool[1]}"]
        case "load":
            return ["load", "graph", file, "--first-id=0"]
        case "export":
            return ["export", "graph", file]
        case "grow":
            return ["table", "grow", "graph", f"--records={RECORDS + size}"]
        case "checkpoint":
            return ["checkpoint"]
        case "restore":
            return ["restore", "--force"]
    return None


def run(program: Path, given: list[str], feature: str, ids: Ids, records: Records) -> list[float]:
    """Checks what it prints against the table's `records`, and returns what a worker would print."""
    if feature == "restore":
        given = [*given, "--checkpoint", os.environ["CHECKPOINT"]]
    started = time.perf_counter()
    output = subprocess.check_output([program, *given], text=True)
    seconds = time.perf_counter() - started
    if given[0] == "get":
        wanted = records[int(ids[0]) // 2 :][: len(ids)] if feature == "range" else records[ids]
        names = ["id", *(["id"] if feature == "fields" else FIELDS)]
        printed = np.array(re.findall(r"\b\d+", output), np.uint64).reshape(len(ids), len(names))
        assert all((printed[:, index] == wanted[name]).all() for index, name in enumerate(names))
    assert feature != "fetch_add" or output.endswith(" was 0\n")
    return [len(ids), seconds, np.nan, len(ids) * (2 if feature == "min_max" else 1)]
