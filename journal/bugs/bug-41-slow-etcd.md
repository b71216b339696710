# Bug 41: a slow etcd stopped the whole cluster

Found by the review of 25be620.

**How it showed.** Once etcd took 0.2 s to answer, no change of map ended. The members were sealed already, so every read and
update stopped. One slow machine that led etcd was enough.

**Cause.** A node has one request to the store under way at a time. The next read was due 200 ms after the last one had *begun*, so
a slow store was always busy with a read, and the swap that records a map never got its turn. An order to salvage starved in the same way.
A second cause lay behind the first: a request to etcd was given up after 1.5 s, so an etcd slower than that could never be used.

**Fix.** The pause between reads counts from the response, and a swap counts as a read (`node/reconfig/store.rs`). A monitor gives a rival
one more response time of the store before it overtakes. The limit on a request to etcd doubles while requests run into it, up to 6 s
(`crates/config/src/members.rs`). Reads and swaps each have their own limit, since a tester found that fast reads kept resetting that of slow swaps.

**Tests.** The stories `a_change_of_map_ends_however_slowly_the_store_answers` and `an_order_to_salvage_gets_through_to_a_slow_store`, the simulator's
`a_slow_configuration_store_breaks_no_promise`, with answers after up to 4 s, and `an_etcd_that_takes_longer_than_the_first_limit_is_given_more_time`.

**Cost.** No format changed. A change of map takes two to four of the store's response times, so the 5 s cannot hold with an etcd that takes
seconds. A tester saw 8 to 20 s with answers after 2 to 5 s, and 25 to 30 s when each of etcd's writes took 3 s, probably because the copies of a swap queue up. A program that asks a silent etcd again waits up to 6 s for each error, where it waited 1.5 s.

**Not taken.** The review's trial counted a coordinator with a drawn map as still proposing. By reading, the others would then wait for ever for a coordinator
that has lost the store. The story `a_coordinator_that_loses_the_store_after_its_proposal_is_overtaken` guards against that.
