# Bug 326: after etcd was restored, `farline start` brought back an earlier stop's records

**Who found it.** A tester (a model) of the operator's tools.

**How it showed.** etcd was backed up while the cluster was stopped. The cluster ran again, went back to an earlier checkpoint, took updates and was stopped. After a restore of etcd, `farline start` served the first stop's records.

**Cause.** It held back only if some checkpoint descended from the one that etcd named. None does after a step back, after `restore --empty`, or after a stop with no tables.

**Fix.** It also holds back if a later cluster has saved anything on one of that checkpoint's disks, or has left a note of a sequel in its folder. `status` names the disks' last checkpoint if that is not the awaited one.

**Test.** `an_earlier_stop_is_not_resumed_though_the_store_has_forgotten_the_last` in `crates/cli/tests/checkpoints/awaiting.rs` and the test after it have the three cases.

**Cost.** The machine that restores lists the disks once more. To have every machine do so at each look was dropped, since that grows with the square of their number. If an unrelated cluster has saved to a stopped cluster's data directory, the operator must name the checkpoint, since that looks just like `restore --empty` and a restored etcd.
