# Bug 465: a clock that was being corrected ended updates as `Paused`

Found by a tester who compared the manual with what chrony does.

**How it showed.** While the nodes' clocks gained a twelfth, 3 of 41 updates of a worker that nobody had stopped ended as `Paused`.

**Cause.** A node's clock that gets ahead of a writer's proves a hidden pause. Both were clocks whose rate chrony changes, by up to a twelfth, and the comparison allows a thousandth.

**Fix.** Nodes and clients read `CLOCK_MONOTONIC_RAW`. That does not count suspension, so a client adds the difference between `CLOCK_BOOTTIME` and `CLOCK_MONOTONIC`.
To allow a twelfth instead would have hidden 5 s of pause in each minute of an idle client.

**Test.** `a_correction_of_the_nodes_clocks_is_no_pause_of_a_worker` preloads the tester's library, and `it_keeps_its_rate_while_the_machines_time_is_corrected` has a made-up kernel.
Both fail without the fix. Neither corrects a real clock, since that would disturb the whole machine.

**Cost.** A client reads three clocks where it read one, a few times in each turn. That was not measured. Its timeouts differ from the program's own clock by as much as is being corrected.
