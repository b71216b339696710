# Bug 397: a restore that was not forced deleted a later cluster's logs

Found by a tester of [power cuts](../coming-back.md).

**How it showed.** etcd was restored from a backup of an earlier cluster. `status` advised a restore, which deleted the logs of the later one.

**Cause.** The fix of bug 393 counted only the logs of the cluster that the store named.

**Fix.** Any log that the store has not given up counts, and `status` says how to bring it back.

**Test.** `a_restore_leaves_alone_the_logs_of_a_later_cluster_than_the_store_names` in `crates/cli/tests/redo.rs`.
