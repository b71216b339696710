# An export failed when two crashed nodes were started again

Found by a tester of the clients.

**How it showed.** Two of five nodes were killed during an export, and restarted. The export outlasted the rebuild, and then ended as `SnapshotTooOld` with the history nearly empty.

**Cause.** A copy brings no older versions. To give the newcomers their share, some shards gave up the one replica that had not been copied since the snapshot, though its node was well.

**Fix.** A shard's oldest replica is moved to even things out only when no other move is left (`map/placement.rs`). Never to move it would leave the founders of a cluster that grows with a third of all replicas.

**Test.** `two_newcomers_in_place_of_two_lost_nodes_take_no_shards_last_original` in `crates/protocol/tests/placement`.

**Cost.** Evening out may take one more map.
