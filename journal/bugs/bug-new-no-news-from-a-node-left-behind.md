# A node that had been left behind kept a client from asking the configuration store

A tester suspected it from reading the code, and a story then showed it.

**How it showed.** While a client is idle, one node of three is cut off from the others and from etcd, and the two others are replaced by nodes at new addresses. The client's next update waited for as long as that lasted, though the cluster was well.

**Cause.** A client reads the store after 1.5 s of asking for the view in vain, and any answer began that time anew. The node that had been left behind was never sealed, so it kept answering that there was no news.

**Fix.** An answer makes up only for its own request (`client/rpcs.rs`). So the time that goes on addresses which do not answer adds up, whatever the others say.
While some node answers, an address that the store confirms keeps its record of silence, so that these reads do not put off a client's complaint of a link that is down.

**Test.** `a_client_asks_the_store_though_a_node_that_was_left_behind_tells_it_that_nothing_has_changed` in `protocol/tests/stories/cluster/takeovers.rs`.

**Cost.** A client that is kept waiting while some members do not answer now reads the store now and then: every 1.5 s, divided by the share of those members. The same time passed before it found a cluster that had moved, which could be over 5 s ([bug 108](bug-108-most-nodes-left-behind.md)).

**What was not taken.** To count every such answer as vain would be simpler. But then every client of an overloaded cluster would read the whole map from etcd every 1.5 s.

The first try kept the records of silence even when nobody had answered, though a client that was itself cut off should hold that against no member. The simulator's script `failed-once/2100229060.ron` then had a wait of 5.01 s.
Under the traffic of 100 other seeds, that script had one wait of over 5 s with the first try, and the same one without it.
