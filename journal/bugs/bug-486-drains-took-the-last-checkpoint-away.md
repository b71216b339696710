# Drains took the last checkpoint away

It was known. A tester of the operator's tools showed it on real processes.

**How it showed.** After three drains of six nodes, each with exit status 0, `status` showed the last checkpoint as ever. Three of its shards had no copy.

**Cause.** Checkpoints do not move with the shards, and `drain` only warned.

**Fix.** Once the node has left, `farline drain` takes a checkpoint if the members have fewer than three copies of the last. If it cannot, its exit status is 4.
That checkpoint counts as scheduled. One that counted as asked for would have replaced the operator's own after two drains.

The first fix asked only the members that were left. A second tester drained all three holders at once, and no copy at all passed for no checkpoint.
The command now notes the last one before it begins. `drains_at_once_of_all_who_have_the_last_checkpoint_leave_a_new_one` shows that.

**Options.** Moving the files would save the earlier checkpoints too. It needs a transfer between nodes, and a way to merge two folders of one checkpoint. That was not built.

**Test.** `the_last_checkpoint_can_be_restored_after_all_holders_of_a_shard_were_drained` in `crates/cli/tests/checkpoints/outlasting.rs`.

The tester's script restores the first checkpoint by name, and still fails. A copy that restores the one which `status` names passes.

**Cost.** In a cluster that has a checkpoint, each drain takes as much longer as a checkpoint does, and the disks need room for up to two more.

**Left.** An earlier checkpoint still needs the drained disks. The libraries' `drain` returns before the node has left, and so takes none.
