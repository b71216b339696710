# Bug 153: a cluster with a smaller node refused its own checkpoint

A model that tested 1839ed06 listed it. [Bug 132](bug-132-restore-after-shares-change.md) tells how it showed: with small tables, a change of map evened the shards out.

The metadata now keeps the largest size that has been saved or restored. While the tables are smaller than that, and some member has no room for an even share of it, shares go by memory, as in a cluster with no tables. Other clusters are placed as before, which weighing by memory always would not have done.

`a_smaller_node_keeps_room_for_the_checkpoint_through_a_change_of_map` in `crates/cli/tests/checkpoints/restoring.rs` failed without the fix.

The cost is that the larger nodes of such a cluster carry more load, even after that checkpoint has gone. Shares are met only to within a few shards, so a checkpoint that fills nearly all the memory can still be refused.

## A checkpoint that fills all the memory

**How it showed.** Five nodes of 100 MiB and one of 20 MiB saved the largest table that they would take. It was dropped, and a large node was replaced. The small node was left with 8 shards in place of 7, and the restore was refused, in three runs of three.

**Cause.** Evening out moves a replica only to a member that has too few. The one such member was the newcomer, and that already had all the small node's shards, since both had taken theirs in the order of the ids.

**Fix.** When nothing else moves, a member with too many shards for its part of the checkpoint hands one to a larger member that has just its share. The next map evens that out.

**Test.** `a_checkpoint_that_filled_the_memory_fits_again_after_members_have_been_replaced` in `crates/protocol/tests/placement/mixed.rs` found no room after 52 of 600 replacements without the fix, and after none with it.

**Cost.** Such a cluster copies a shard or two more after a change of its members.
