# Bug 133, open: a pinned snapshot ends though no node is lost

Found by a tester of the core promises. The guide said that a pinned snapshot outlasts joins, and that any number of nodes may step aside and come back. No read gave a wrong answer: each ended as `SnapshotTooOld`.

A copy brings no older versions, so a snapshot needs a replica of each shard that was there when it was taken. The cluster gives such replicas up in two ways.

**Pauses.** In each round, two of six nodes stopped for 1.3 s while a third stuttered. The snapshot ended after 6 rounds in one run, and after 12 in another. With only the two pauses it read rightly after 30.
The cause was read from the code and the maps. `Loads::relieve` gives a further replica to a shard that rests on one late member. Once three replicas serve, `carry_over` in `map/placement.rs` drops any other, with no regard to its age.

**Joins.** The snapshot ended when 3 nodes had become 10, or 5 had become 15 or 16. `even_out` moves a shard's oldest replica last, but does move it.
That was [chosen](bug-new-rebalancing-ends-an-export.md), since otherwise the founders would keep a third of all replicas for good, and the guide did not say so.

It was later fixed for the last snapshot of each table, as [bug 221](bug-221-snapshots-end-too-soon.md).

**No fix was tried at first.** For the pauses, `carry_over` could prefer the oldest among equals, and keep a late replica that is the oldest as a fourth. That changes which replicas a map keeps, and for whom the log is kept, on which acknowledged updates depend.
The last round had no time to test that well enough, and the bug costs only a repeated read. For the joins, whoever draws a map would have to know which snapshots are still in use, and nobody does, since they are never closed.

**What to do.** Take a new snapshot, and add nodes between long jobs. The guide now says so.

**Test.** `checks/known/snapshot-loses-its-replicas.py` is expected to fail. With `--join` it runs until the snapshot has ended.
With pauses that can take minutes, so it stops once a shard has lost two of its three first replicas.
