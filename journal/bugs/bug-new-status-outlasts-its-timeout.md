# A client's `status` outlasted its timeout while etcd was silent

A tester found it, in an attempt to break [an earlier fix of `status`](bug-new-status-from-nodes-left-behind.md).

**How it showed.** With etcd and one member paused, a client with a timeout of 0.4 s took 1.9 to 3.7 s for a status. The answer was right.

**Cause.** It read the configuration store with the store's own timeout of 1.5 s, and again after it had asked any further members. If only the second read failed, it also went back to an older map.

**Fix.** A status waits for the store no longer than the client's timeout, and does not try it again once it has failed. It then takes the newest map that it has seen.

**Test.** `a_status_keeps_to_a_short_timeout_though_etcd_and_a_member_are_silent` in `crates/cli/tests/failover/etcd.rs`.

**Cost.** That read takes a thread. If the store is slower than the timeout, the status shows the newest map that the nodes know, as it did if the store was down. The timeout bounds each of a status's few waits, and not their sum.
With a timeout under about 0.2 s, one silent member of etcd can be enough for that.

**A sibling.** The tester who checked the fix found that the wait for the store did not poll the client, so all 200 of its updates in flight ended as `Paused`. It polls now, and looks for an interruption.
The test is `a_status_that_waits_for_a_silent_etcd_is_no_pause_for_updates_in_flight`. Other calls of `Admin` that read the store still do so without polling, by reading; that was not run.
