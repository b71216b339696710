# Bug 327: after etcd was restored, a restore called the cluster's own last checkpoint another cluster's

**Who found it.** A tester (a model) of the operator's tools.

**How it showed.** The cluster had been stopped and started since etcd's snapshot. The restore that `status` printed was refused, and said that an older checkpoint had been saved last.

**Cause.** The store's record yielded only to the checkpoints of clusters that the store knew ([bug 269](bug-269-own-checkpoint-called-anothers.md)).

**Fix.** It also yields to a later checkpoint that descends from the recorded one, and is on most of the disks that still have that. After a stop, one that is only related will do. To allow that at any time failed `a_trial_copy_of_the_cluster_is_another_cluster`, so a snapshot of a serving cluster and a step back still need `--checkpoint`. To take any descendant was rejected, since a trial with a copy on other disks has those too. The refusal that is left no longer claims to know what was saved last.

**Test.** `a_plain_restore_takes_the_last_stop_though_the_store_has_forgotten_it` in `crates/cli/tests/checkpoints/awaiting.rs`.

**Cost.** A trial that runs in the stopped cluster's own data directories counts as that cluster, as it already did with a new store.
