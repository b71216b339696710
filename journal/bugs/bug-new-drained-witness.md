# A spare that was being drained left with the last copy of the metadata

A tester found it. It lost every record after only two crashes.

**How it showed.** Of three nodes, one was slow and trailed. A fourth stood in for it as a spare, and was asked to drain. Those two were cut off for a second, and the other two crashed.
The spare then saw a map without it, and ended. The slow node had every record, but nobody knew the tables, so it could not take over and a salvage gave everything up.

**Cause.** A map that makes no cuts keeps the members that were active at the last cut, for the sake of their metadata. It made an exception of those that were drained, as if they had stepped aside
because three others had it. But a draining member with no replica is called drained whenever it is set aside, also when it was the third witness.

**Fix.** The exception is gone (`may_need_metadata_of` in `map/placement.rs`).

**A sibling.** A node that had been asked to leave, and was in no map, could be made the third witness by an application that arrived late. It ended 300 ms later unless it had heard of that map, which might meanwhile
have let the earlier third witness go. Such a node is now never chosen (`fitness` in `node/reconfig/selection.rs`).

The other ways out of a map were read, and no fault was found. A member that is alive leaves only through `can_let_go` or at an operator's word, and its process ends only when a recorded map lacks its address.
A map that makes cuts has settled the metadata on three machines. The log of a shard with fewer than three complete replicas is never trimmed, so its spares stay.

**Tests.** `a_map_of_two_keeps_that_spare_though_it_is_being_drained` and `a_node_that_is_about_to_end_is_not_made_a_witness_for_an_application_that_came_late` in
`crates/protocol/tests/stories/cluster/trailing_takes_over.rs`, and the simulator's `two_crashes_lose_nothing_though_the_third_witness_was_being_drained`.

**Why the simulator never met it.** Its checks do see the loss, but its seeds hardly ever write the story, which takes six faults in order. A seed drains a node only while three other machines are in its plan, so
one of those must be slow but level at that time, and both must then fall silent before the two crashes. The slow one must also have replayed the very last cut, or the spare is kept for its log,
and the simulator's workers never rest for long. Even with
those faults written out (`checks/simulator/tests/drained-witness.ron`), only 4 runs of 48 lost data before the fix.

**Cost.** Under a map that makes no cuts, a drain ends only when cuts are made again.
