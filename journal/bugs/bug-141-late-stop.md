# Bug 141: a stop that woke late wiped the next cluster

A model that tested 1839ed06 found it.

**How it showed.** `farline stop` was paused in its last second. The cluster was started and restored, and took updates. The command woke, and every node of the new cluster dropped its tables.

**Cause.** It compared only epochs before it cleared the stored map, and epochs begin again in a new store.

**Fix.** `Surveyed::amend` (`crates/admin/src/surveyed.rs`) changes the store only while that holds the map, the history or the vacancy that the command has looked at. The clearing of a map, the roll call and the founding of the next cluster all go through it. A salvage no longer takes another cluster's map for its own success, and `--force` no longer reaches into a cluster that was founded after the restore set out. Those two have no test of their own.

**Test.** `a_stop_that_wakes_beside_the_next_cluster_leaves_that_alone` in `crates/cli/tests/checkpoints/stopping.rs`, which failed with the old comparison.

**Cost.** None.
