# Bug 137, now a stated limit: an update is given up though one of its first three holders survives

Two seeds of the simulator showed it, 8,500,018,701 and 8,152,792,016. It was at first taken for no bug, and the README said that promise 2 counts a shard's present holders.
The check of the promises at ab2b251f found that weaker than the promise, which speaks of the three machines that held the update when it was acknowledged. So it is listed as a bug.

**How it shows.** An update is acknowledged on A, B and a spare S. Then S is replaced by T, and A, B and T crash. Only two of the first three have crashed, but a salvage gives the record up, and it fails as `Lost`.
The same holds after any move of a replica. It always takes three crashes among the shard's holders before the rebuild ends, and it never gives a wrong answer.

**Cause.** A later update of that record may have been acknowledged on A, B and T, and the survivors cannot tell whether one was.

**Why it is not fixed.** If S was replaced because it had paused, [no store can keep promises 2, 3 and 5 together](bug-17-whole-records-on-spares.md#a-later-spare): promise 5 demands the replacement, and promise 3 forbids serving what may be old.

If S was well, and gave way to a new replica or was drained, that argument does not apply. It could stay a holder of every update that it ever held, and be told of each later change of those records.
But then no machine could leave the cluster until all of its records had been written again, and no spare could free its memory. That was not built.

**What was done.** A salvage now [writes all that survivors have to files](../keeping-and-stopping.md#what-a-salvage-keeps) before it gives anything up.

**Test.** The story `an_update_outlives_two_of_its_first_holders_and_a_later_spare` required the record to be served, which the story beside it forbids for a cluster that cannot tell the two apart.
It now requires that the former spare hands the update over, and that a read fails as `Lost`. `cli/tests/failover/remnants.rs` does the same with real processes, as far as a new table. `an_image_is_given_up_if_nobody_can_tell_whether_its_record_changed_later` requires that such a record does not read wrong.
