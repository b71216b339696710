# With the documented memory, the second of two drains never ended

Found by a tester of the operator's tools. It is a sibling of [bug 68](bug-68-no-room.md).

**How it showed.** Six nodes were sized for two fewer. The second drain stopped with one shard left, though one other node had room for one.

**Cause.** That node already had the shard. Room was made by moving another shard only for a shard that was short of a replica, and one on a draining member did not count as short.

**Fix.** Replicas on draining members are moved first, and room is made for them in the same way (`map/placement.rs`). My first attempt made room for the absence of all draining replicas, while only one could move. The test of random histories showed that the shards then moved for ever.

**Test.** `a_cluster_that_is_sized_as_documented_lets_any_two_members_drain` in `crates/protocol/tests/placement/tight.rs`.

**Cost.** None.
