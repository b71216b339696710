# Bug 306: the witness took nodes that were cut off for out of reach

`two_crashes_while_two_live_nodes_trail_lose_nothing` failed once, with seed 2181337438. Two nodes of five were cut off from the other
nodes, and two were killed. Three updates were then acknowledged, which the witness reported as `too_few_copies`.

The test was wrong. The cut leaves the clients' links alone, so the three live nodes could reach each other through a ferry. Their logs
show all three active, with no shard short of a replica, a second before those acknowledgements.

The first try dropped the check whenever the nodes had come back, which a model that reviewed it found too weak. Now the time in
which nothing may be acknowledged ends when their own logs show a later map in which they are active.
The scenes of three and of two machines now end that time in the same way.
