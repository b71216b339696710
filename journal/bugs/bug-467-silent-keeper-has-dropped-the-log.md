# Bug 467: a map counted on a log that its keeper had dropped, and two crashes stranded 15 shards

Found by seed 5000700051 of the simulator at `acc21263`, in [the search for tests that fail now and then](../flaky-tests.md). It has not been tried on real processes.

**How it showed.** Of five nodes, one had been lost and came back, as the sequencer was cut off. Two others crashed just after the next map. Once all links were mended, the cluster still waited for one of those two, so it needed a salvage.

**Cause.** The sequencer had finished a copy in the lost member's place. So three complete replicas had cut 205, and it dropped that cut's log, as C5 allows. The lost member's replica was at 204.
The next map let that replica serve, because the three holders of the last epoch were taken to keep its log, though the sequencer was not heard. With three replicas serving, the sequencer gave its own up. Cut 205 was then on two machines.

`account_for_log` knew that no log is kept for a member that is being replaced. But it asked only whether the member is being replaced in the next map, and not whether it had been until then.

**Fix.** For such a replica, only those holders count that say that they have its log.

**Cost.** If one of them is silent, the replica that has come back serves one map later.

**Test.** `a_replica_that_was_being_replaced_displaces_no_other_while_a_keeper_of_its_log_is_not_heard`, among the tests of placement, fails without it. The seed now passes. Its script misses some of its steps, so it cannot be kept among those that failed once.
