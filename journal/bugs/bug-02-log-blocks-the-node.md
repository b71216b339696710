# Bug 2: a log that blocked stopped the cluster

**How it showed.** Whatever took the nodes' standard error stopped reading. Once the pipes were full, every node blocked in the next
change of map, and nothing was served. The review of 25be620 found it.

**Cause.** Each thread of a node wrote its log lines itself, also in the middle of a proposal or a seal.

**Fix.** The queue of [bug 1](bug-01-log-ends-the-node.md). It holds 1 MiB, and further lines are dropped and counted. A node that is ending waits
at most 2 s for its last lines. One that has panicked writes them itself, and ends after 1 s even if that write hangs on a dead disk.

**Test.** `a_reader_that_has_stalled_holds_up_no_node_and_gets_the_lines_later` in `crates/cli/tests/broken_logs.rs`. No test has a disk that hangs.

**Cost.** Up to 1 MiB of memory. A line now reaches the log a moment after what it tells of.
