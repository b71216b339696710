# Bug 399: checkpoints piled up after each recovery

Found by a tester of [power cuts](../coming-back.md).

**How it showed.** Each restart left two more on every disk, and a restore of the newest was refused.

**Cause.** A cluster that had come back took its earlier checkpoints for another cluster's.

**Fix.** It counts as restored from the last of them.

**Test.** `a_cluster_that_has_come_back_replaces_its_earlier_checkpoints` in `crates/cli/tests/redo.rs`.
