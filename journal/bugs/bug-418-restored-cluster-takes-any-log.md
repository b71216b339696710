# Bug 418: a cluster that had come of a checkpoint took in any log

Found by a tester of acc21263, on real processes.

**How it showed.** Nodes that were started under the wrong name joined, and their logs were deleted.

**Cause.** `is_foreign_to` excused every log while the store had a stop or a restore in it.

**Fix.** P18 of [the rules](../rules-of-disks.md), which has no such excuse. `is_foreign_to` has gone.

**Test.** `a_cluster_that_has_come_of_a_checkpoint_takes_in_no_unknown_log` in `stories/cluster/redo/giving_up.rs`.
