# Bug 150: nothing was saved while one node lacked a disk, or one table had lost records

A model that tested 1839ed06 found it.

**How it showed.** Every checkpoint failed, and `farline stop` was refused. When the machines ended all the same, healthy tables lost all their updates since the last checkpoint.

**Cause.** Any failure of an active member was fatal to a save, and a node without a disk kept no schedule. A node also refused to save while any table had lost records, since a restore would bring those back as zeros.

**Fix.** A node without a disk counts as absent, and keeps the schedule while it is the sequencer. What is left of a damaged table is saved as `damaged-in-salvage-NAME`, with another nonce. So no program reads its zeros under the old name, and the format is unchanged. The checkpoints from before the loss stay while the cluster has that table or its copy. `restore --force` is the remedy for a loss, so in a cluster with lost records it takes such a checkpoint only by name. A stop saves, and then ends no node, since the list of lost records would go with them.

**What was not taken.** To leave the damaged table out would lose its surviving records, and no manifest could say that it had been there. To save which records are lost needs a new format, and a way to restore a loss into other shards.

**Tests.** `nodes_without_a_disk_keep_neither_the_schedule_nor_a_stop_from_saving` in `crates/cli/tests/checkpoints/stopping.rs`, and `only_an_operator_gives_shards_up_and_nothing_then_takes_their_records_for_zeros` in `crates/cli/tests/failover/salvage.rs`. Both failed without the fix.

**Cost.** Older checkpoints take room while a table is damaged, and are not given up even if a new one then fails. A shard whose three replicas all lack disks still fails the checkpoint.
