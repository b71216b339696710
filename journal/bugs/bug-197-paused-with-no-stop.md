# Bug 197: an update ended as `Paused` after a partition, or after a short pause in a failover

The documents of 1839ed06 admitted both. The simulator had found [the first](bug-new-paused-after-a-partition.md), and the audit
[the second](bug-94-short-pause-in-a-failover.md).

**After a partition.** A writer assumes a hidden pause if no member can vouch for a clock that it trusts. It forgot each clock as
soon as it trusted a newer witness's. So it could come back from a partition trusting only nodes that had gone, while nodes whose
clocks it had read some seconds before were witnesses again.

It now keeps such readings for two minutes, which is as long as an idle client keeps any, and uses one if its node is a witness
again and no other is trusted (`client/commit/hidden.rs`). Of 100 runs of the script, 14 failed before and none after.
The simulator's `a_witness_that_comes_back_can_rule_a_pause_out` has five of the 14. It costs no message.

**After a short pause in a failover.** No store that keeps promise 4 can mend that. A read 2 s after the stop must either wait for
the update or exclude it for good, and it cannot wait for one that no node has heard of. Promise 5 allows the error. The guide says
so, and the audit no longer counts it as a fault. A load now sends such updates again.

An update can still end as `Paused` with no stop, after a salvage that leaves no node from its time. The guide says so, and the
simulator has allowed exactly that since seed 426 met it.
