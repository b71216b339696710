"""A load whose every state can be recomputed: step N moves N from one account to another, and counts itself.

ledger.py run      takes steps until its standard input ends, and notes when each was acknowledged
ledger.py check    fails unless the accounts are those of the count, which it prints
"""

import select
import sys
import time

import farline
import numpy as np

ACCOUNTS, STRIDE = 1_000_003, 7919
RECORD = np.dtype([("balance", "i8"), ("steps", "i8")])


def main() -> None:
    client = farline.Client(resend_after_pause=True)
    try:
        table = client.open_table("ledger")
    except farline.NoSuchTableError:
        table = client.create_table("ledger", RECORD, ACCOUNTS)
    records = client.export(table)
    steps = int(records["steps"][0])
    expected, taken = np.zeros(ACCOUNTS, "i8"), np.arange(1, steps + 1)
    np.add.at(expected, taken % ACCOUNTS, -taken)
    np.add.at(expected, taken * STRIDE % ACCOUNTS, taken)
    assert (records["balance"] == expected).all(), "the accounts are of no one state"
    balance, count = table.field("balance"), table.field("steps")
    with open("acknowledged", "a", buffering=1) as notes:
        while sys.argv[1] == "run" and not select.select([sys.stdin], [], [], 0)[0]:
            steps += 1
            update = farline.Update().add(steps % ACCOUNTS, balance, -steps).add(0, count, 1)
            assert client.update(update.add(steps * STRIDE % ACCOUNTS, balance, steps))
            print(steps, time.time(), file=notes)
    print(steps)


if __name__ == "__main__":
    main()
