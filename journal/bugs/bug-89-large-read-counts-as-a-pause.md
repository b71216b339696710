# Bug 89: the client's own work on a very large read counted as a pause

A tester found it. It gave a false error, and changed nothing.

**How it showed.** A transaction that fetched 4 million records or more ended as `Paused`. So did updates that were in flight while the same client read 32 million records in one call.

**Cause.** A pause was the time between two turns of the engine. Laying out such a read, and filling a transaction's map with it, each take over a second between two turns.

**Fix.** A pause is now a gap between two moments at which the client is known to have run, and there are more of those.

- Each submission is one, and so is every 1,024th record that a transaction looks up.
- While a thread works on 65,536 records or more, a *lookout* thread notes every 5 ms that the kernel shows it running (`farline/own_work.rs`). A stop in the middle of that work stops the lookout too, so it still counts, from the right moment.
  That covers taking and laying out a read, filling and freeing a transaction's map, the checks before a load, and Python's checking of ids and copying of records.

**Tests.** `crates/cli/tests/client/long_reads.rs`.

**Cost.** A thread for as long as such work lasts. Without `/proc`, or if no thread can be started, the work counts as a pause as before.
An iterator that the caller passes to a long read counts as the library's work while it computes.

**What was not taken.** To subtract the thread's processor time would still count its waits for a core, which on a busy machine are as long as the work. To do the work in pieces cannot cover a single copy, the growth of a map, or NumPy.

**A tester found that it still showed in Python** with a list or a range of millions of ids, since those were converted before the library's own work was taken to begin. The conversion of ids, values and records now counts as such work.
The test is `test_converting_many_ids_is_no_pause`. It costs each Python call a few microseconds.
