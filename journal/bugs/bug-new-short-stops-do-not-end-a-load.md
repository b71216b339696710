# Several short stops did not end a load

Found by a tester of the fix of bug 65.

**How it showed.** An `update_each` of 24 million rows was stopped three times for 0.9 s. A row that was missing 3 s after the first stop appeared 14 s later. One stop of 1.3 s did end it.

**Cause.** For work of many updates, only a single gap of over 1.1 s stopped the parts that had yet to be sent.

**Fix.** Pauses of over 0.25 s that begin within 2 s of each other add up (`crates/farline/src/handover.rs`). To add up all pauses since the work began was rejected: a load of some hours would end for five hiccups,
though nobody who watched it could have taken it for stopped.

**Test.** `pauses_in_quick_succession_end_work_of_many_updates` in that file.

**Cost.** On a machine that stutters, a load ends as `Partial` sooner.

**Shorter stops beside a pause.** A reader of that fix saw that one stop of 0.9 s, and then any number of 0.24 s, still let a load go on, though they end a single update. Gaps of over 0.1 s now count too, if a pause is among those that begin within 2 s.
Gaps of 30 ms, which count for a single update, were rejected: a caller that prepares its rows between submissions has those all the time, and would lose a load to any one pause.
The test is `so_do_shorter_stops_beside_a_pause_but_not_by_themselves`. The cost is that a caller who spends most of its time in gaps of over 0.1 s can lose the rest of a load to one pause, unless it has set `resend_after_pause`.
