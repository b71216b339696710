# Bug 108, still open: a client waits for 7.5 s if most nodes that it knows were left behind

A tester found it, in an attempt to break [the fix for a node that was left behind](bug-new-no-news-from-a-node-left-behind.md).

**How it shows.** While a client is stopped, four nodes of five are cut off from all but that client, and the cluster moves to three new machines. The fifth is killed. The client wakes and waited for 7.4 to 7.6 s, in three runs of three. It got no wrong answer.

**Cause.** Only requests to silent addresses count towards the 1.5 s after which a client reads the configuration store (`client/rpcs.rs`). So it takes 1.5 s divided by their share, which is a fifth here.

**What to try.** A client could also read the store after about 3 s of unbroken asking, if any address was silent in that time. That changes how clients behave in every long failover, and there was no time to test it as widely as that needs.

**Test.** `a_client_asks_the_store_in_time_though_most_nodes_that_it_knows_were_left_behind` in `protocol/tests/stories/cluster/takeovers.rs` is expected to fail.
