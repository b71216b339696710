# Bug 52: Louvain ignored signals for minutes when the cluster took no updates

It was found by the review of 25be620. Its clients did not know of signals, and it tried to drop each table for 30 s, even after
the first had timed out. It did not say that they were left.

Now a signal ends the run's calls after a second. The clean-up has 10 s, stops at its first failure, and names the tables that may
be left. So a cluster that stalls for over 10 s just then keeps tables that it would once have dropped, until the next run drops
them, as [bug 84](bug-84-louvain-killed-leaves-tables.md) describes.

The test is `a_signal_ends_a_run_whose_cluster_does_not_answer_and_the_tables_are_named`.

A tester then showed that no signal ended a run whose graph came from a pipe that had stalled. The graph is now read on another thread, which costs one more copy of it and was not timed.
Any command can also be stuck in its output. So a signal that comes 5 s or more after the first now ends the process at once, and may leave a draft, or tables for the next run to drop.
The tests are `a_signal_ends_a_run_whose_graph_does_not_come` and `a_later_signal_ends_a_run_that_is_stuck_in_its_output`.
