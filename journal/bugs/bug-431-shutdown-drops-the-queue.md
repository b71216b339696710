# Bug 431: an orderly shutdown dropped the log's queue

Found by a tester of what farline assumes of other software.

**How it showed.** SIGTERM to all nodes lost the last 22 to 85 acknowledged updates, though the worker had finished.

**Cause.** The node ended without sending the last 100 ms of its log to the disk.

**Fix.** It revokes its keys, sends its queue, and ends once that is synced. A node on a port of the kernel's choice now catches the signal too.

**Test.** `nodes_that_are_told_to_end_sync_their_logs_first` in `crates/cli/tests/kept_logs.rs`.

**Cost.** Five nodes ended in 0.01 s. A node still has only a second, so a disk that is further behind loses the rest, and one that hangs delays the end by that second.
