# Bug 423: old logs came back over a later cluster

Found by a tester of acc21263, on real processes. [Its other half](bug-423-up-forgets-its-logs.md) is about `farline up`.

**How it showed.** With etcd emptied, or after a time under 3f631199, logs that a stop had given up came back unasked, or kept a start from going on. A Slurm job got the last job's tables (bug 421).

**Cause.** Only the store knew that they had been given up, and only a log in `--data` could be marked.

**Fix.** P19 of [the rules](../rules-of-disks.md). `pass_over_unused_log` and `unused_log` have gone.

**Test.** `logs_that_a_checkpoint_has_replaced_do_not_come_back_unasked` in `stories/cluster/redo/giving_up.rs`, and [the tests on real processes](../testing-the-rules-of-disks.md).
