# Bug 439: `status` called healthy disks troubled during a rebuild

Found by the tester of large clusters.

**How it showed.** After the loss of two machines, `troubled_disks` named 31 to 60 of the other 62. An operator is told to drain such a node.

**Cause.** A disk counted as troubled if any replica of its node lacked a chain. A new replica has none until it has been copied and its base has been written.

**Fix.** That alone is no trouble. A disk that is slow, full or failing is still named, since its own node reports it. A waiting `sync` still names the disks that it waits for.

**Test.** `a_disk_that_is_writing_the_base_of_a_new_replica_is_not_called_troubled` in `crates/protocol/tests/stories/cluster/redo/room.rs`, which failed without the fix.

**Still open.** `durable` and `sync` stand still during a rebuild, since they mean three disks and a lost machine's shards have fewer. The remaining disks go on logging. How much a power cut then undoes was not measured.

**Cost.** None.
