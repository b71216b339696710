# Bug 280: among more than 32 nodes, trailing members took 7 s to take over

A model that tested 49c0676d found it. Three machines had eleven nodes each. One was paused, and the two others crashed as it woke.

In a large cluster the members step in for the witnesses by rank, and the crashed machines' nodes had all the low ranks. Now each
machine has one rank before any has two. `a_machine_that_trails_takes_over_in_time_however_many_nodes_the_crashed_ones_had` shows it,
and fails without the fix. It costs a sort of the members for each new map.
