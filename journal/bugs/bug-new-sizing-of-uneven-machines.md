# The rule for sizing was wrong for machines with different numbers of nodes

Found by a tester of the operator's tools. It is a sibling of bug 68.

**How it showed.** Nine nodes on machines of 2, 2, 2, 2 and 1 had the memory that the guide asked for. After two machines crashed, 102 shards were never rebuilt, and updates stopped once the log was full.

**Cause.** The rule divided the replicas among the nodes that are left. But a machine holds no shard twice, so its room beyond all the shards is of no use. No placement could have done with that memory.

**Fix.** [The rule](../../docs/operations/sizing.md) counts no machine for more than all the shards. No code has changed.

**Test.** `machines_with_different_numbers_of_nodes_can_lose_or_drain_any_two` in `crates/protocol/tests/placement/tight.rs` gives seven layouts the least memory that the rule allows, and crashes and drains every pair of machines.
It fails with the old rule. The tester's script sizes its table by the old rule, so it still shows the shortage, and passes once it uses the new one.

**Cost.** Such clusters need more memory than the guide said. As for any cluster, `table create` tests only whether a table fits now, and not whether it would after two crashes.
