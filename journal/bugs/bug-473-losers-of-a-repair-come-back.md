# Bug 473: after `repair --keep`, the nodes that had lost did not join, and later became the cluster

Found by a tester of the operator's tools, on real processes of acc21263.

**How it showed.** They waited unseen. A later plain stop let them come back with the rejected records. Before the repair, the printed `recover` deleted their logs and said that nothing confirmed was lost.

**Cause.** The repair did not record them as given up. The rest was bugs 412 and 472.

**Fix.** `Configuration::keeping` releases the other clusters. No recovery counts as proven while the store lists a rival.

**Test.** `once_an_operator_has_chosen_between_two_clusters_the_disks_of_the_other_join` in `stories/cluster/redo/giving_up.rs`.
