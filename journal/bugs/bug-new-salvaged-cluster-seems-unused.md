# A cluster that was salvaged before it had served could later clear its own map

A tester found it. It lost data, and came of marking a first map as unused, for [bug 46](bug-46-stale-founders.md).

**How it showed.** The active members crashed in a cluster's first moments, and the operator salvaged. The cluster then took updates. When a firewall later refused one node's links, that node cleared the map, and the others emptied themselves.

**Cause.** A sequencer takes any table for proof that the mark has been removed. A salvage from members that trail makes up a table, so the mark stayed for good.

**Fix.** The swap that records a salvage's map removes the mark.

**Test.** The story `a_cluster_that_is_salvaged_before_it_has_served_is_in_use_from_then_on`.

**Cost.** None.
