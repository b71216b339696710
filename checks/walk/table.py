"""How updates are laid out in the table, so that one read tells exactly which of them have happened.

Each update has a number, and adds 1 to a digit of its own in two records, one in each half of the table. A
set of updates is an integer with a bit for each number.
"""

import json
from typing import NamedTuple

NAME = "ledger"
HALF, DIGITS, BASE = 512, 31, 4
READ = f"get {NAME} 0..{2 * HALF} --json"


class State(NamedTuple):
    field: str
    """Each table that a walk makes has another name for its field."""
    updates: int
    damaged: int
    """The updates that have happened in part, or more than once."""


def create(field: str) -> str:
    return f"table create {NAME} --records {2 * HALF} {field}:u64"


def update(field: str, number: int) -> str:
    digit, record = divmod(number, HALF)
    if digit >= DIGITS:
        raise OverflowError("the table has no digit left: take fewer steps")
    return f"update {NAME} " + " ".join(f"{it}.{field}+={BASE**digit}" for it in (record, twin(record)))


def twin(record: int) -> int:
    return 2 * HALF - 1 - record


def parse(output: str) -> State:
    rows = json.loads(output)
    (field,) = rows[0]["fields"]
    values = {row["id"]: row["fields"][field] for row in rows}
    updates = damaged = 0
    for record in range(HALF):
        first, second, number = values[record], values[twin(record)], record
        while first or second:
            digits = first % BASE, second % BASE
            updates |= any(digits) << number
            damaged |= (digits not in [(0, 0), (1, 1)]) << number
            first, second, number = first // BASE, second // BASE, number + HALF
    return State(field, updates, damaged)


def describe(updates: int) -> str:
    numbers = [number for number in range(updates.bit_length()) if updates >> number & 1]
    return f"{len(numbers)} in all, numbered {numbers[0]} to {numbers[-1]}" if numbers else "none"
