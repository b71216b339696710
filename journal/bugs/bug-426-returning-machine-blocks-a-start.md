# Bug 426: one returning machine kept a stopped cluster from coming back

Found by a tester of acc21263, on real processes.

**How it showed.** A machine that had sat out the last cluster was started with the others. Every command said that the disks were of several clusters, and none said which.

**Cause.** As in bug 412. A disk also counted for an old roll by its id, though it had another cluster's receipt.

**Fix.** P20 and P12. Where lines really are rivals, the message names the nodes of each.

**Test.** `a_machine_that_has_missed_a_cluster_is_no_obstacle_after_its_stop` in `stories/cluster/redo/giving_up.rs`.
