# Bug 153: a cluster with a smaller node refused its own checkpoint

A model that tested 1839ed06 listed it. [Bug 132](bug-132-restore-after-shares-change.md) tells how it showed: with small tables, a change of map evened the shards out.

The metadata now keeps the largest size that has been saved or restored. While the tables are smaller than that, and some member has no room for an even share of it, shares go by memory, as in a cluster with no tables. Other clusters are placed as before, which weighing by memory always would not have done.

`a_smaller_node_keeps_room_for_the_checkpoint_through_a_change_of_map` in `crates/cli/tests/checkpoints/restoring.rs` failed without the fix.

The cost is that the larger nodes of such a cluster carry more load, even after that checkpoint has gone. Shares are met only to within a few shards, so a checkpoint that fills nearly all the memory can still be refused.
