# Bug 113: a dropped table's images kept shards closed for good

A tester found it in 2a6bcf5, the fix of [bug 69](bug-69-log-fills-in-rebuild.md#a-full-spare-stopped-every-shard). It is fixed.

**How it showed.** No node had room for a lost node's shards, and updates to a small table filled the spares' logs. That table was dropped, which gave room to 10 of the 64 short shards.
The other 54 stayed closed, and an update of another table, none of whose records had changed, timed out.

**Cause.** An image left the heap when its shard's floor passed it, or when it moved into its table. Neither happens on a spare without room, so the images outlived their table.

**Fix.** When the tables have changed, the images of those that are gone are put first in their shard's queue, and are dropped in steps like any others (`node/recovery/images.rs`).
That gives up nothing: a node forgets a table only for a cut that cannot be undone, no table's id is used twice, and the images that had moved into the table always went with it.

**Test.** `its_images_go_though_their_shards_still_have_no_room_and_those_of_another_table_stay`, in `crates/protocol/tests/stories/cluster/dropped_for_room.rs`.

**Cost.** After each change of tables a spare goes once through the queues of its images, one large shard at a time. That was not measured. No format changed.
