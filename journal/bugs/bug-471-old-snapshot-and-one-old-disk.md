# Bug 471: an old snapshot of etcd and one retired disk brought an earlier cluster back

Found by a tester of the operator's tools, on real processes of acc21263.

**How it showed.** The later cluster's three disks were all there. The earlier one came back unasked, and their logs were deleted.

**Cause.** Disks counted for the old roll by their ids, though they had another cluster's receipt.

**Fix.** P12, P18 and P19 of [the rules](../rules-of-disks.md), which were written before this was found.

**Test.** `a_recovery_leaves_out_the_nodes_with_another_clusters_logs` in `stories/cluster/redo/giving_up.rs`. The tester's script passes.
