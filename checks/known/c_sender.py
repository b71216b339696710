"""Sends many updates through the C library, which is $FARLINE_C_LIBRARY.

Each update adds to a plain field of one of 100 records, and fetches from a bounded counter.
"""

import collections
import ctypes
import os
import time
from ctypes import byref, c_double, c_size_t, c_uint64, c_void_p

import numpy as np

UPDATES, U64, PAUSED = 1 << 20, 3, 15
COMPLETION = np.dtype({"names": ["error"], "formats": ["i4"], "offsets": [4], "itemsize": 48})


def made(call, *arguments):
    result = c_void_p()
    assert call(*arguments, byref(result)) == 0
    return result


class Sender:
    def __init__(self, lab):
        self.c = c = ctypes.CDLL(os.environ.get("FARLINE_C_LIBRARY", "target/release/libfarline_c.so"))
        c.farline_updates_new.restype = c_void_p
        lab.must("table", "create", "hot", "--records", 100, "plain:u64", "bounded:u64:bounded")
        self.client = made(c.farline_connect, lab.cluster.encode())
        table = made(c.farline_open_table, self.client, b"hot")
        self.plain, self.bounded = (
            made(c.farline_table_field, table, it, U64) for it in (b"plain", b"bounded")
        )

    def send(self, calls, waits_for_each):
        """Submits UPDATES in so many calls. Returns the seconds taken, and how many ended with each code."""
        c, client, rows = self.c, self.client, UPDATES // calls
        tags, one, count = np.arange(rows, dtype="u8"), c_uint64(1), c_size_t()
        ids, updates, taken = tags % 100, c_void_p(c.farline_updates_new()), np.zeros(4096, COMPLETION)
        c.farline_updates_add(updates, ids.ctypes, c_size_t(rows), self.plain, byref(one), c_size_t(8))
        made(
            c.farline_updates_fetch_add,
            updates,
            byref(one),
            c_size_t(1),
            self.bounded,
            byref(one),
            c_size_t(8),
        )
        began, codes = time.monotonic(), collections.Counter()
        for call in range(1, calls + 1):
            assert c.farline_submit_update_each(client, tags.ctypes, c_size_t(rows), updates) == 0
            while (waits_for_each or call == calls) and codes.total() < call * rows:
                c.farline_next_completions(client, taken.ctypes, c_size_t(len(taken)), byref(count))
                codes.update(taken["error"][: count.value].tolist())
                if not count.value:
                    c.farline_poll(client, c_double(0.01))
        return time.monotonic() - began, codes
