# Bug 424: a founder that had ended left an empty cluster that answered reads

Found by a tester of acc21263, on real processes.

**How it showed.** With etcd and two disks of three lost, two blank nodes founded a cluster with a process that had ended. It said that there was no such table, and `status` advised nothing.

**Cause.** An emptied store let anybody found a cluster.

**Fix.** P22 of [the rules](../rules-of-disks.md).

**Test.** `nodes_with_empty_disks_found_nothing_in_a_store_that_was_emptied` in `stories/cluster/redo/giving_up.rs`. The tester's script passes.
