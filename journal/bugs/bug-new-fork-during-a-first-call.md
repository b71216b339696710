# A Python worker that was forked during another thread's first call hung for ever

A tester found it, 9 times of 10: the worker's first `read` never returned, whatever its timeout.

**Cause.** NumPy imports `numpy.ma` at first use, and the child inherited that module's lock, held.

**What failed.** To import `numpy.ma` with the package was not enough. PyO3 and its NumPy crate look up types and functions at first use too, and wait for the GIL
while they hold the lock of the lookup, which is just when another thread can fork.

**Fix.** Both are done when the package is imported (`_given.py`, `lookups.rs`).

**Test.** `test_a_child_that_is_forked_during_another_threads_first_calls_can_work` forks whenever the other thread gives up the GIL.

**Cost.** The import takes as much longer as the first call used to.
