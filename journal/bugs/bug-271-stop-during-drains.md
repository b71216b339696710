# Bug 271: a stop during drains left shards only on the machines that were leaving

A model that tested the operator's tools found it. The stop accepted a checkpoint with no copy of some shards on a staying node, and told the next start to wait only for the staying ones. The restore there failed for good.

Such a stop now keeps its checkpoint, ends no node, and has status 4. To count the leaving machines in was not taken, since their drains tell the operator that they may go.

`a_stop_ends_no_node_while_a_shard_is_only_on_machines_that_leave` in `crates/cli/tests/checkpoints/drained_disks.rs` failed without the fix. The cost is that such a stop must wait for the drains, or for a node with room.
