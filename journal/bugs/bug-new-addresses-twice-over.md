# A node that joined again needed its addresses twice over

**How it showed.** The developer who fixed bug 12 found it by reading. Under a `ulimit -v` below about 194 GiB, a node that had been left out would end when it joined again.
A restore that founds the cluster anew would do that to every node.

**Cause.** A node that gave everything up kept its 96 GiB of inboxes registered until new ones had been reserved.

**Fix.** It gives them back with its tables, and its history too.

**Test.** `a_node_that_is_left_out_gives_back_the_addresses_that_it_will_need_to_join_again` in `crates/protocol/tests/stories/node.rs`.

**Cost.** None.
