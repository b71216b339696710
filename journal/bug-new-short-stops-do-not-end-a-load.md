# Several short stops did not end a load

Found by a tester of the fix of bug 65.

**How it showed.** An `update_each` of 24 million rows was stopped three times for 0.9 s. A row that was missing 3 s after the first stop appeared 14 s later. One stop of 1.3 s did end it.

**Cause.** For work of many updates, only a single gap of over 1.1 s stopped the parts that had yet to be sent.

**Fix.** Pauses of over 0.25 s that begin within 2 s of each other add up (`crates/farline/src/handover.rs`). To add up all pauses since the work began was rejected: a load of some hours would end for five hiccups,
though nobody who watched it could have taken it for stopped.

**Test.** `pauses_in_quick_succession_end_work_of_many_updates` in that file.

**Cost.** On a machine that stutters, a load ends as `Partial` sooner.
