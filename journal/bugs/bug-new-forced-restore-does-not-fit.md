# A forced restore emptied the survivors, and then found that the checkpoint did not fit

Found by a tester.

**How it showed.** Three of six machines were lost. `farline restore --force` bootstrapped the other three anew, and failed for lack of memory. A salvage was no longer possible.

**Cause.** The fixes of bugs [3](bug-03-restore-wipes-survivors.md) and [5](bug-05-interrupted-restore.md) checked the files first, but left the memory to the new cluster's sequencer.

**Fix.** The command draws a first map of the nodes that answer, and puts the tables to the sequencer's own test, before it clears the old map. It also requires three machines, and goes ahead with those nodes even if they were told to wait for more. The real map [is now that very one](bug-new-grown-cluster-cannot-restore.md).

**Test.** `survivors_are_not_given_up_for_a_checkpoint_that_the_new_cluster_has_no_room_for` in `crates/cli/tests/checkpoints/giving_up.rs`.

**Cost.** None.
