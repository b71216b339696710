# Bug 513: `status` advised another cluster's logs in the place of a stop's checkpoint

It was a lead from the testing of the rules of disks.

**How it showed.** After `stop --checkpoint`, `farline up` found another cluster's logs in its folders. It printed `recover --force` on a line of its own, which would have served that cluster's tables.

**Cause.** Logs that may be outdated were a last resort only if most of their disks were missing. But a majority proves only that these logs are whole, and not that nothing was saved elsewhere.

**Fix.** They are always a last resort, unless a later checkpoint is advised in their place.

**Test.** `another_clusters_logs_are_not_advised_in_the_place_of_a_stops_checkpoint`.

**Cost.** If etcd has gone back to an earlier stop, the same command is right, and the operator must now choose it. The two cases look alike.
