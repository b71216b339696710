# Bug 13: `farline up` ended a running cluster whose processes it could not see

Found by the review of 25be620.

**How it showed.** It was run on the cluster's directory from a container. It removed the list of processes, on which each node ends itself.

**Cause.** A process that was not in its own `/proc` was taken for dead.

**Fix.** A node keeps its entry locked while it runs, and the entry names its host. `up` and `down` refuse if an entry is locked by a process that they cannot see, or was written on another machine, whose locks may not show.
The same search found that the owner of a cluster which `down` had removed would tear down the next cluster at that path. It now compares the secret first.

**Test.** `up_and_down_leave_a_cluster_whose_processes_they_cannot_see` and `the_owner_of_a_cluster_that_is_gone_leaves_its_successor_alone` in `crates/cli/tests/local.rs`.

**Cost.** If the other machine is gone for good, the user has to remove `processes/`, as the error says.
