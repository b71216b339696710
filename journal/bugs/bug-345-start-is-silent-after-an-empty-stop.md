# Bug 345: after etcd went back to a stop with no tables, `farline start` offered no restore

**Who found it.** A tester (a model) of the operator's tools.

**How it showed.** etcd was backed up after a stop with no tables, and restored after a later cluster had been stopped with some. `farline start` served an empty cluster with no word. A plain restore said that the later checkpoint was from before that stop.

**Cause.** The store's record of a stop with no tables names no cluster and no time.

**Fix.** If the store has never heard of the cluster that took the disks' last checkpoint, `start` and `status` print a restore that names it. A plain restore is still refused, and now says only that the checkpoint may be from before that stop. To accept it was rejected, since a store that 1839ed06 has left knows no clusters, and its dropped tables would come back.

**Test.** `a_restore_is_offered_though_the_store_has_gone_back_to_a_stop_with_no_tables` in `crates/cli/tests/checkpoints/awaiting.rs`. The tester's script now finds the command.

**A tester found that dropped tables were offered after an upgrade and one more stop.** The store then knows some cluster, but not the checkpoint's. The checkpoint must now also have a later epoch than a cluster that the store knows. `tables_that_were_dropped_before_an_upgrade_are_not_offered_after_a_further_stop` shows it.
