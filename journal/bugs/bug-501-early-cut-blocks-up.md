# Bug 501: a power cut just after `up` leaves it waiting for logs that never were

Found by a tester who read the rules of disks, on real processes. It was never released, and lost nothing.

**How it showed.** The power was cut as a new cluster's `up` returned. The next `up` asked for the disks to be mounted. The last resort that it names works, now that bug 498 is fixed.

**Cause.** `without_nodes` turns the map into a stop, and so drops the members by which the disks could be told for theirs.

**Fix.** `up` reads the labels while it still has the map. If every member's disk is there, and none has a receipt of that cluster, there are no logs to wait for.
Having `up` wait for the first receipt would only have moved the moment. Nodes that are started by hand still need the command that `status` prints after so early a cut.

**Test.** `a_power_cut_before_the_first_receipt_leaves_no_logs_to_wait_for`.
