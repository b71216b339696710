# A Louvain run that was suspended for over 30 s failed as it woke

Found by a tester of the clients.

**How it showed.** A run was stopped as by Ctrl-Z, for 32 s, on a healthy cluster. Seven of eight such runs then exited 1 with "timed out, and nothing was changed", and all their work was lost.

**Cause.** The stop counted against the timeout of every call that was under way. Its sibling was that a part counted its own stop as the silence of the others.

**Fix.** `Options::timeout_skips_stops` leaves a client's own stops out of its timeouts, and Louvain and the benchmarks set it. It is off for other programs, which may rely on a deadline by the clock. A part counts at most 2 s between two looks at the others. A cluster that does not answer still ends a run after 30 s, and so does one part that is stopped while the others run.

**Test.** `a_run_that_is_suspended_goes_on` in `crates/cli/tests/louvain/endings.rs` failed before the fix.

**Cost.** One more option. On a cluster whose every answer takes over 2 s, a lost part is noticed later.

## A stop while a worker connects

That test failed once on a busy machine. It showed only the error of the part that had been told of the other's failure, so the cause is inferred.

**Cause.** The test stops a worker just as it starts. Connecting did not leave stops out: one during the wait for the configuration store used up the timeout, and left none for the nodes.

**Fix.** That wait now counts at most 2 s for each of its turns, if `timeout_skips_stops` is set. It costs nothing.

**Test.** `a_stop_during_the_wait_for_the_map_is_left_out_of_the_timeout_if_stops_are`, in `crates/cli/tests/client/connecting.rs`.
