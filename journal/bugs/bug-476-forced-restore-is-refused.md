# Bug 476: `restore --force` was refused as not forced

Found by a tester of the operator's tools, on real processes of acc21263.

**How it showed.** In a cluster that had once come of a checkpoint, a forced restore during a start from the logs said that only a forced one drops tables.

**Cause.** `is_for_restore` stayed in the store through every recovery, so the command took the cluster for another restore's.

**Fix.** A recovery that brings back any history of tables clears it.

**Test.** [The tests on real processes](../testing-the-rules-of-disks.md). The tester's script passes.
