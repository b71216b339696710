# Bug 359: checkpoints that were taken during a stop removed the stop's own

A tester (a model) found it while it tried the fix of [bug 355](bug-355-checkpoint-during-a-stop-is-a-successor.md). Two further checkpoints,
or one with `--keep 1`, were enough. `farline start` then tried for ever to restore one that had gone. A restore by hand worked.

**Cause.** The start asked for the stop's checkpoint by its name, and nothing kept that from being removed.

**Fix.** The start restores the last checkpoint of the stopped cluster. No update happens in a stop, so that has the same records.

**Test.** `a_checkpoint_during_a_stop_is_no_successor_of_the_stops_but_what_follows_it_is`.
