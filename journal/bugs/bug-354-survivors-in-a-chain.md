# Bug 354: survivors that are linked only in a chain may not fail over

It is open. A model found it in writing a test for what [bug 44](bug-44-stuck-copy.md) had left.

**How it showed.** Two of six nodes crash, and each survivor reaches only its neighbours in a row, with a shard's last replica at one end and the last witness at the other.
No client is there. In two runs of five no new map came in 60 s. In the others, and in three of three where one node reached all, the rebuild ended within 10 s.
So no copy was seen to wait for a dead link once the failover had happened, and this entry replaces that one.

**Cause.** Probably that a bridge or a ferry is one machine, so that the two ends have no link. Why some runs get through was not traced, and no fix was tried.

**Test.** `the_last_replica_of_a_shard_is_copied_though_the_survivors_form_a_chain` is expected to fail.
