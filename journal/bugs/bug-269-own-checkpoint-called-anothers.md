# Bug 269: a restore called the cluster's own last checkpoint another cluster's

A model that tested the fix of bug 145 found it. A cluster that had been restored from A took B while etcd was down. After a power cut, the restore refused B, since the store's record was A, which has the forerunner's number.

The store also knows its present cluster, and the one that it has last given up. If the newest checkpoint is of one of those, and the record is from before that cluster, the record now yields. To keep the restoring cluster's number in the record was not taken, since that write can be missed too.

`a_restored_clusters_checkpoint_is_its_own_though_the_store_has_missed_it` in `crates/cli/tests/checkpoints/awaiting.rs` failed without the fix. It costs nothing.
