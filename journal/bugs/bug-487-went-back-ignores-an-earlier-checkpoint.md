# Bug 487: `WentBack` ignored the restore of an earlier cluster's checkpoint

A tester of the clients (a model) found it in acc21263. A synced update, and a synced drop of the last table, were undone by such a restore, and `lost` was false.

**Causes.** The new cluster passed over a checkpoint that was not of the client's own cluster, and answered with its recovery's cut.
And where it could not tell, the client asked only whether its last view had any table.

**Fix.** The rule of bug 447 covers both. A restore that the client has outlived voids the recovery's cut, and any table that it has ever been shown counts.

**Test.** `a_checkpoint_from_before_the_clients_own_cluster_has_none_of_its_changes`. It was written after that rule, so only the tester's two scripts were seen to fail.
