# Bug 375: a start passed over its stop's whole checkpoint

A tester (a model) found it in 3f631199. A checkpoint that was taken during a stop had two copies, and those disks were gone. Every start tried it for ever, though the stop's own was whole.

**Cause.** The fix of [bug 359](bug-359-checkpoints-during-a-stop-remove-its-own.md) took only the newest of the checkpoints that have a stop's records.

**Fix.** They are equals, so a start and a restore with no name try each in turn, whether a copy is missing or damaged. A checkpoint that an operator names is never replaced.

**Test.** `a_stops_checkpoint_stands_in_for_a_damaged_one_that_was_taken_during_the_stop`. It takes the second checkpoint from the stop's own report of progress, so it has no moment to catch.

**Cost.** A bad checkpoint is checked twice before the good one is loaded.
