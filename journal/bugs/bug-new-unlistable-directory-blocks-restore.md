# One data directory that could not be listed blocked every restore

Found by a tester of the operator's tools.

**How it showed.** A member's data directory could not be listed. Every restore failed, though the other members had good copies of every shard.

**Cause.** Any job that failed on an active member failed the whole command. That suits a checkpoint, but a restore has other copies to turn to.

**Fix.** A node whose check of its files fails or hangs is passed over. So is one whose list fails, if the checkpoint is named. If none is named, the restore still refuses, and says to name one:
that member might have the only mark of a newer checkpoint, and an older one is never taken unasked. In a local cluster, where every node looks in every directory, the command leaves out those that it cannot list, on the same condition.

**Test.** `a_named_checkpoint_is_restored_without_a_data_directory_that_cannot_be_listed` in `crates/cli/tests/checkpoints/restoring.rs`.

**Cost.** None.

**A tester found two more ways.** A directory whose parent could not be entered, or whose entries could not be looked at, passed for empty, so a plain restore took an older checkpoint unasked. Any error but "not found" now fails the listing.
And while the cluster did not serve, no node counted as active, so `restore --force` was refused only after it had given the survivors up. Every node that is asked now counts.
`survivors_are_not_given_up_while_the_disk_of_one_cannot_be_read` failed before the first of these fixes. `a_forced_restore_keeps_the_survivors_if_just_one_node_cannot_list_its_disk`, in `unreadable.rs`, is the case of the second.
