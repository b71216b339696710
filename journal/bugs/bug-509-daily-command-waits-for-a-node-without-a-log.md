# Bug 509: the daily command could not finish if one node kept no redo log

A tester (a model) found it in the fix of bug 444, before any release had that. With `--redo off` on one node of five, the run waited for a `sync` that never comes.

**Cause.** Only a cluster with no log at all was excused.

**Fix.** `sync_if_logged` also ends once the sequencer says that the logs are held up, and names a node that keeps none. `sync` itself still waits. Both of a run's syncs use it.

**Test.** `the_daily_command_does_not_wait_for_a_node_that_keeps_no_log`.

**Cost.** Such a cluster has the known issue of one without logs: a power cut between two parts can leave one file of each day.
