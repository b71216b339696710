# Bug 322: a writer whose round trip was over 0.7 s never committed

The fix of bug 62 noted it. It is fixed up to 1.4 s.

**Cause.** The 800 ms of patience began when the writer was told that it had joined, and its first line was a round trip and 100 ms away.

**Fix.** A writer whose last session had no batch in a cut is not evicted for silence in the first 3 s of the next. That is safe, since
each line proves its own age, and whoever keeps the combiner waiting for a lock is evicted after 800 ms as before.

**Failed tries.** Waiting 1.5 s for the first line was too short at 1.3 s: the lines bear no reading until the first has been answered,
and are too old by then. Waiting longer for every new session kept the locks of a writer that had died at once from going stale, as the
story `a_writer_that_outlives_another_learns_that_its_locks_are_stale` showed.

**Test.** The story `a_writer_commits_from_as_far_away_as_a_ready_line_stays_good`. With real processes 1 s apart, the first update took
6.1 s and the next 2.0 and 2.6 s. Before, the first timed out.

**What is left.** The first session after a rest is still spent in vain. Beyond 1.4 s, every line is too old. Beyond 2 s no store could do
better without clocks that agree: it cannot tell how a round trip is divided, so an update that has just arrived may be from a writer
that died 2 s ago.

Two stories are expected to fail. At 1 s the first update takes 6.1 s, and at 1.5 s none has committed after 60 s.
