# Bug 24: a late order to salvage put an old map back in the store

Found by the review of 25be620, in a story. A tester then showed it on real processes with etcd, in 3 of 3 runs, and in none of 3 with the fix.

**How it showed.** The store went from epoch 3 back to epoch 1, and after the next crash no update committed.

**Cause.** The store counted as free as soon as its response had come, before the node had acted on that. The node then swapped a value built
from what it knew before, and the host compared with the version of the fresh response, so the swap succeeded.

**Fix.** A request counts as under way until its response has been acted on (`node/reconfig/store.rs`), for reads as for swaps.

**Test.** The story `a_late_order_to_salvage_leaves_a_newer_map_in_the_store`.

**Cost.** None. An order that comes in that very turn is void, and the command repeats it 100 ms later.
