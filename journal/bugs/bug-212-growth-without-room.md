# Bug 212: while a shard had no room, every change to a table changed the map

## Who found it, and how it showed

A tester (a model) killed one of five nodes, whose shards did not all fit on the others, and then grew a small table 100 times a second. An update from 40 ms away waited for 27 s.

## The cause

A dropped table may make room. So any change to the tables was a reason for a new map while a replica lacked room, and each map evicts every writer.

## The fix

The monitor plans the next map's copies on a copy of the present one, with the code that draws maps. It proposes only if that begins a copy (`Room` in `node/reconfig/reasons.rs`).
It remembers the smallest size that did not fit, so growth takes no further planning. It costs nothing else.

In the tester's script the map changed 495 times before the fix, and not once after it. The longest update then took 0.2 s, as it does with no growth.

## The test

`nor_does_any_change_to_the_tables_that_makes_no_room` grows, creates and drops tables, and saw 15 maps without the fix. It then drops a large table, which must start the rebuild.

## Tries that were not taken

To propose only after a drop, or when the tables have shrunk, would still change the map for each small table that a group creates and drops.
