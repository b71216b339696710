# Bug 132, open: a cluster with a smaller node refuses its own checkpoint after a change of map

Found by a tester of the operator's tools. It is what is left of [an earlier bug](bug-restore-with-a-smaller-node.md), whose fix covers only a cluster that had no tables at its last change of map.

**How it showed.** Five nodes of 100 MiB and one of 20 MiB held a table of 61 MiB, and took a checkpoint. A tiny table was created, the large one was dropped, and a node was restarted. The small node went from 14 shards to 64.
`farline restore --force` was then refused for lack of memory on it, even after every table had been dropped. The refusal changes nothing.

**Cause.** `Loads::new` in `map/placement.rs` weighs the shares by memory only while there are no tables. With small tables, a change of map evens the shards out. A restore is admitted against the map as it is, and neither it nor the last drop asks for a new one.
By reading, the table that stands in for an unfinished restore can have the same effect. That was not run.

**No fix was tried.** Two were considered, and neither is small enough for the last round.
To weigh the shares by memory always would move shards and load in every cluster of unequal nodes. To have a restore ask for a map that suits it adds a step to the change of map, and was rejected before as far more to get right.

**What to do.** Each of these was run, and the restore then succeeded. The first two keep the live tables until it does.

- Drain the small node, if the others have the room.
- Start it again with more `--memory`.
- Drop every table, and restart any one node.

It was fixed later, as [bug 153](bug-153-smaller-node-refuses-the-checkpoint.md).
