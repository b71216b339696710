"""What is timed, on which inputs, and what each feature must leave in the table."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

Ids = NDArray[np.uint64]
Records = NDArray[np.void]

RECORDS, IDS = 1_000_000, 2**21
LENGTH_MAX, LIMIT, MEMBERS, THREADS, TASKS_AWAITED = 15, 40, 4, 8, 256
FIELDS = ["id", "label", "weight", "total", "count", "low", "high", *(f"spare{it}" for it in range(5))]
RECORD = np.dtype([(name, "u8") for name in FIELDS])
MANNERS = {
    "own": f"{THREADS} threads with a client each",
    "shared": f"{THREADS} threads with one client",
    "awaited": f"{TASKS_AWAITED} tasks of asyncio",
}


class Feature(NamedTuple):
    """What its rate counts, and how many of those a call has. Python may have further sizes and `MANNERS`."""

    unit: str
    sizes: list[int]
    manner: str = "alone"
    in_python: tuple[tuple[int, str], ...] = ()


SMALL = tuple((1, manner) for manner in MANNERS)
FEATURES = {
    "read": Feature("records", [1, 100_000], in_python=(*SMALL, (100_000, "own"), (100_000, "shared"))),
    "fields": Feature("records of one field", [1, 100_000]),
    "range": Feature("records", [16, 100_000]),
    "read_each": Feature("sets of 7", [16, 4096]),
    "snapshot": Feature("records", [1, 100_000]),
    "update": Feature("additions", [1, 10_000], in_python=SMALL),
    "update_each": Feature("updates of 2 records", [16, 16_384]),
    "varying": Feature("updates of 2 to 16 records", [16, 16_384]),
    "moves": Feature("moves", [256, 4096]),
    "transact": Feature("records", [1, 1000]),
    "bounded": Feature("additions below a limit", [1, 16_384]),
    "fetch_add": Feature("on one counter", [1, 16_384]),
    "min_max": Feature("records", [1, 16_384]),
    "barrier": Feature("barriers", [1], "group"),
    "all_reduce": Feature("numbers", [1, 10_000], "group"),
    "exchange": Feature("words to each member", [1, 8000], "group"),
    "tasks": Feature("additions in a task", [1, 10_000], "group"),
    "apply": Feature("additions under a key", [1, 10_000], "group"),
    "load": Feature("records", [1, RECORDS]),
    "export": Feature("records", [RECORDS]),
    "grow": Feature("records", [1, 100_000]),
    "checkpoint": Feature("records", [RECORDS]),
    "restore": Feature("records", [RECORDS]),
}


def draw_ids() -> Ids:
    """By a power law, in which 1% of the records get 30%. Those lie anywhere in the table."""
    random = np.random.default_rng()
    ranks = RECORDS * random.random(IDS) ** (np.log(0.01) / np.log(0.3))
    return np.asarray(random.permutation(RECORDS)[ranks.astype(int)], np.uint64)


def draw_records() -> Records:
    words = np.random.default_rng().integers(RECORDS, size=RECORDS * len(FIELDS), dtype=np.uint64)
    records = words.view(RECORD)
    records["id"], records["count"] = np.arange(RECORDS), 0
    return records


def sums(ids: Ids, amounts: Ids | None = None) -> Ids:
    return np.bincount(ids.astype(int), amounts, RECORDS).astype(np.uint64)


def expected(feature: str, size: int, drawn: Ids, before: Records, new: Records, found: Records) -> Records:
    """The table after calls that have `drawn` these ids. Where there is a choice, what is `found` counts."""
    after = before.copy()
    match feature:
        case "update":
            after["total"] += sums(drawn)
        case "tasks" | "apply":
            after["total"] += MEMBERS * sums(drawn)
        case "transact":
            after["weight"] += sums(drawn)
        case "update_each" | "varying":
            firsts, start = [], 0
            while start < len(drawn):
                firsts.append(drawn[start : start + size])
                start += 2 * size + (int((firsts[-1] % LENGTH_MAX).sum()) if feature == "varying" else 0)
            after["weight"] += sums(np.concatenate(firsts))
            after["total"] += sums(drawn) - sums(np.concatenate(firsts))
        case "bounded":
            after["count"] = np.minimum(sums(drawn), LIMIT)
        case "fetch_add":
            after["count"][0] = len(drawn)
        case "min_max":
            ids, values = drawn.reshape(-1, 2, size).transpose(1, 0, 2).reshape(2, -1)
            np.minimum.at(after["low"], ids, values)
            np.maximum.at(after["high"], ids, values)
        case "moves":
            after["label"] = found["label"]
            after["total"] += sums(found["label"], before["weight"]) - sums(before["label"], before["weight"])
        case "load":
            after[:size] = new[:size]
        case "grow":
            return np.concatenate([before, np.zeros(len(drawn), RECORD)])
    return after
