# Bug 500: `status` offered logs that had been passed over

Found by a tester who read the rules of disks, on real processes. It was a remainder of bug 415.

**How it showed.** The logs were moved to `--redo DIR` node by node. After a stop and a start without that option, `status` printed an unforced `recover` from the old ones, and the right ones then no longer came back.

**Cause.** The marks were ignored whenever the store named the cluster.

**Fix.** They are ignored only if most disks also bear the logs out. Otherwise the order takes `--force`, and is a last resort. Logs of a map whose members keep none take `--force` too.

**Test.** `a_log_that_has_been_passed_over_is_a_last_resort_unless_most_disks_bear_it_out`.
