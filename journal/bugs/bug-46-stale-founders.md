# Bug 46: a second try at the first start never served

Found by the review of 25be620.

**How it showed.** One machine did not come, so the operator stopped the nodes, mended it, and started them all. The new cluster waited for ever for the processes of the first try.

**Cause.** A founder stays in the configuration store when its process ends. The mended node completed the count, and drew a first map of the dead.

**Fix.** No cut closes without every member. So a member of a first map that has no table, and has applied at most the first cut, knows that the cluster has never held anything. If it finds that all holders of some shard have ended or refuse connections, it seals itself,
so that this stays true, and clears the map. The nodes that are running then enrol again. The test showed that a client which was connecting meanwhile stayed bound to the first map, so such a client now follows the store until it has connected. A first attempt required that the member had been sent no cut at all, and so failed whenever it was the sequencer, which makes one unasked. To probe the founders before drawing the map was rejected, since it would delay every start, and a founder can still end just afterwards.

**Test.** The last in `crates/cli/tests/restart.rs`, and `crates/protocol/tests/stories/cluster/stillborn.rs`, in which the live founders have each role in turn.

**Cost.** None in an ordinary start. The second try takes a second or two longer.

**A second bug, which the test found by failing once.** If the same node was the sequencer of the first map and of the second, a client that was connecting kept asking it, and was told of another cluster.
Nothing made it ask for the map, so it never went back to the store. Such an answer now does. The story is `a_client_whose_sequencer_answers_for_another_cluster_asks_where_the_nodes_are`.

**A tester found another hang.** After one founder had cleared the first map, the witnesses saw nothing wrong if it answered their probes, and so never read the store. They now do while any member says that it has no map.
The story is `the_witnesses_learn_that_another_founder_has_cleared_their_map`.
