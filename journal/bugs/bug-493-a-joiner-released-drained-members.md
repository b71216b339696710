# Bug 493: a node that joined had drained members let go too soon

Found by the simulator, with seed 30000700130. It has not been shown on the real programs.

**How it showed.** Four members of eight were drained while other disks hung, and a node joined. The four left the map 12 ms later. A later drain never ended.
By reading, the four were still half of a roll, so no receipt could come into force again.

**Cause.** A drained member may leave once any active member says that its newest receipt does not enrol it. A node that has just joined has no receipt, and said so of all.

**Fix.** A node says that only once it has looked in the metadata of the present epoch.

**Test.** `a_node_that_has_just_joined_lets_no_enrolled_member_go` runs that seed's script under the traffic of twelve others. It failed in 10 runs of 40 without the fix, and in none with it.

**Cost.** A drain may take one more tick.
