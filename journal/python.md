# The Python package

The aim: all of the Rust client from NumPy, with one Python worker at half the rate of a Rust one or better.

## Speed

`bindings/python/benchmark/moves.py` runs a Python worker and a Rust worker (`rival.rs`) by turns on one
cluster: five nodes, 1 M records of 96 bytes, no skew. In each round both read 7 records for each move as one
set, and submit the moves, which commit during the next read. The totals are checked at the end.

    cargo build --release -p farline-python --examples && pip install ./bindings/python
    python bindings/python/benchmark/moves.py target/release/examples/python-rival

Committed moves, as the median and range of five turns of 2 s, on 2027-01-04. The 32 cores were shared, with
a load of about 33, so the worker's own CPU time is the steadier measure.

| moves a round | for each | Rust | Python | Python / Rust |
| --- | --- | --- | --- | --- |
| 4,096 | second | 483 k (396 to 621) | 372 k (358 to 536) | 0.77 |
| 4,096 | CPU second | 746 k (674 to 790) | 547 k (523 to 633) | 0.73 |
| 256 | second | 219 k (187 to 243) | 150 k (140 to 177) | 0.69 |
| 256 | CPU second | 384 k (368 to 421) | 246 k (217 to 252) | 0.64 |

To see that the rival is no straw man: a minute later, `farline bench uniform --workers 1` on 1 M records made
166 k, 245 k and 257 k moves a second. It reads a set for each move and checks every record, so it does more.
The first version met the aim, and no other was measured. Smaller rounds were not measured either.

## Choices

**Columns, not objects.** An `Update` is a few steps that each hold an array of ids and one of values. Rust
builds the update of each row, without the GIL, and keeps 16,384 in flight. A fixed `move` call would have
served only one program. Dtypes, ranges and lengths are checked in Python, a whole array at a time and before
anything is sent, since NumPy itself would round or wrap a value silently.

**An array that partly fails raises `IncompleteError`**, which holds every row's outcome. Returning the failures
as rows would let a program overlook them. Raising the first row's `TimedOutError` would say that nothing had
changed.

**Ctrl-C is a deadline that comes early.** `Options::is_interrupted` is asked every 50 ms, and ends what is in
flight by the code that deadlines use. So an interrupt adds no state to the protocol, and the error still says
whether the update may have happened. Cutting each wait into short deadlines would have made ordinary updates
unknown. With all nodes stopped, 20 interrupts took 23 ms in the median and 48 ms at most. Starting a local
cluster, and a request to etcd, are not cut short.

**After a fork the parent's client refuses to work**, and is leaked rather than dropped, since its sockets and
its epoll set are still the parent's. Reconnecting unasked would lose what was in flight without a word.
Children would also draw the same nonces and names from an inherited generator. The package at first seeded it again
after a fork, which left C programs exposed, so the Rust client now draws them from the operating system.

**The wheel holds the real `farline` command**, put there by a small wrapper round maturin. Nodes could have run
inside the extension, but the command starts its workers as its own executable, which would then be Python.
The price is 41 MB installed, with line tables, and that there is no source distribution or editable install.

**A transaction is lent to the thread**, through a scoped thread-local. Python can keep any object for ever, so
the one that it gets holds only a number. That reuses the Rust client's loop, and needs no `unsafe` here.

**The crate is in the workspace but not among its default members.** It shares the lock file, and a plain
`cargo build` needs no Python.

## Pickles and asyncio

A table pickles as its entry, so a copy needs no connection and can never name another table. Opening it by name would. A snapshot must be readable by itself, so its copy has the cluster's name, and the copies in a process share one client.
They were tried with joblib, Dask and Ray. A table, a field and a snapshot together take 659 bytes and 0.14 ms, and a copy's first read 7 ms.

For asyncio, the loop could poll the client itself. But submitting may wait, for room or for news of a table, and a loop that polls each millisecond adds that to every trip. So a thread does both.
A cancelled update cannot simply be dropped, since it may have happened. It is ended as at its deadline, through the side door, so cancelling waits neither for that thread nor for a node.

On four cores of a crowded machine, beside five nodes, in a development build and one run each:

| A second | Blocking | One task | 1,000 tasks |
| --- | --: | --: | --: |
| Reads of one record | 3,800 | 2,000 | 20,000 |
| Updates of one record | 740 | 460 | 16,000 |
| Records, in one read of a million | 2.4 million | 2.6 million | |
