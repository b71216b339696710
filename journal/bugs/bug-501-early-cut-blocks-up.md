# Bug 501: a power cut just after `up` leaves it waiting for logs that never were

Found by a tester who read the rules of disks, on real processes. It is open, and loses nothing.

**How it showed.** The power was cut as a new cluster's `up` returned. The next `up` asked for the disks to be mounted. The last resort that it names works, now that bug 498 is fixed.

**Cause.** `without_nodes` turns the map into a stop, and so drops the members by which the disks could be told for theirs.

**Not tried.** A stop could list the members that kept a log. Having `up` wait for the first receipt would only move the moment.

**Test.** `a_power_cut_before_the_first_receipt_leaves_no_logs_to_wait_for` is expected to fail.
