# Bug 196: four stops of 0.15 s, far apart, ended a transaction

A model that tested 1839ed06 found it. A transaction added up all its gaps of over 0.1 s, however far apart they were.

To date the commit from the call, under [the one rule for pauses](bug-189-brief-stop-lets-an-update-appear-late.md), would have
made that worse: one stop of 30 ms would end any transaction of over 1.5 s. To date it from the closure's return would bring back
[bug 64](bug-64-pause-in-a-closure.md), and would let a transaction land late whose read had waited out a failover.

So a transaction counts from its call, but a closure that goes on unhindered for 1.1 s has outlived a brief stop (`Deliberation` in
`farline/src/in_hand.rs`). It had no update at the time. A stop of over 0.25 s still counts for good, as it did in 1839ed06.

`a_long_transaction_outlives_brief_stops_that_are_far_apart` in `cli/tests/client/short_stops.rs` failed before. The cost is two
readings of the clock for each read of a transaction.
