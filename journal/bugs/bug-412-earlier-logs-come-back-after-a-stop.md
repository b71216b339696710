# Bug 412: after a plain stop, an earlier cluster's logs came back

Found by a tester of acc21263, on real processes.

**How it showed.** A cluster moved to other machines by a checkpoint, and was stopped there. The first machines were started first, served the old records, and had the right logs overwritten.

**Cause.** A stop recorded that logs were awaited, but not whose.

**Fix.** P20 and P19 of [the rules](../rules-of-disks.md): the stop names its cluster, and logs that a checkpoint has replaced say so.

**Test.** `after_a_stop_only_the_stopped_clusters_logs_come_back` and `logs_that_a_checkpoint_has_replaced_do_not_come_back_unasked` in `stories/cluster/redo/giving_up.rs`. `it_learns_which_clusters_have_been_given_up` reads a stop that names none.
