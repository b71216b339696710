# A cluster that had grown could not restore its own checkpoint, and a forced restore emptied the survivors first

Found by a tester of the operator's tools.

**How it showed.** Five founders had grown to 26 nodes, with a table sized as documented. After three crashes, `restore --force` passed its test of room, cleared the map, and then failed for lack of memory on a founder.

**Cause.** There were two. The test drew a first map of all nodes, but the real one was drawn by the first five, and the rest joined later. And a newcomer took shards only up to the fair share rounded down, so the whole remainder stayed on the few founders.

**Fix.** With the swap that clears the map, a restore records the first map that it has counted on: the founders in their order, and the cluster's number. The nodes wait for that many, and draw that very map. A member also takes one shard beyond the rounded share from one that has at least two more.

**Tests.** `every_node_that_a_restore_has_counted_on_founds_the_new_cluster` in `crates/cli/tests/checkpoints/giving_up.rs`, and `a_cluster_that_grows_one_by_one_leaves_its_founders_no_more_than_their_share` in `crates/protocol/tests/placement/tight.rs`.

**Cost.** The store's value has a new field, so the protocol has a new version. If a node dies just as the map is cleared, the others wait until another is started, or `restore --nodes` says that fewer will do. A few more shards move after a join.

**A tester broke the fix.** More founders get more shards, and a table takes a slot in each, so many small tables no longer fitted on the machines that had held them. If they do not fit, the plan now keeps the old map's number of shards.
The test is `a_restore_keeps_the_old_number_of_shards_if_more_would_not_fit`. Where no whole checkpoint is found beforehand, there is no plan, and the nodes found the cluster as they were told to.
