# A node that had been away refused the next checkpoint

Found by a test, `checkpoints_with_fewer_copies_replace_each_other_and_leave_the_full_one`, which failed in 9 of 48 runs on a crowded machine.

**How it showed.** A checkpoint went on without a paused node, and was confirmed. The next one failed with "another checkpoint or verification is under way", though none was.

**Cause.** The node woke, and went on saving the first, since it had missed the order to give that up. If its disk hung, it would have refused every later checkpoint.

**Fix.** A node says which state it is saving. If that is confirmed on any node, the next checkpoint tells it again to stop, and goes on.

**Test.** `a_node_that_is_still_saving_a_confirmed_checkpoint_holds_up_no_other` in `crates/cli/tests/checkpoints/overlapping.rs`. The test that found it is unchanged.

**Cost.** A node's list has a new field, so the protocol has a new version.
