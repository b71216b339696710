# A cluster with one smaller node could not restore its own checkpoint

Found by a tester of the operator's tools.

**How it showed.** Five nodes of 100 MiB held a table of 61 MiB, and a sixth of 20 MiB had been added. After a power cut every restore was refused for lack of memory on the sixth.

**Cause.** Tables are admitted against the map as it is, and a cluster with no tables spread its shards evenly, whatever the budgets.

**Fix.** With no tables, each member's share is what it could hold if the tables were as large as all the memory allows (`map/shares.rs`). That goes for the first map, and for the maps that take in later nodes. It helps a new table as much as a restore.
To have the sequencer ask for a new map that suits one restore was rejected as far more to get right.

**Test.** `crates/protocol/tests/placement/mixed.rs`.

**Cost.** None where the budgets are equal. Elsewhere the larger nodes begin with more shards, and so more load, until a later change of map evens that out as far as there is room.
A node that misses the first map may be a shard or two off its share, so tables that fill nearly all the memory can still be refused. Starting all nodes with `--nodes` set to their number avoids that.
