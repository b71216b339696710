# After Ctrl-C on a checkpoint that waited for a hung disk, no checkpoint could be taken

Found by a tester of the operator's tools. It was the cost of [an earlier fix](bug-new-checkpoint-removes-one-being-saved.md).

**How it showed.** One disk of five was frozen, and the checkpoint's command was interrupted. Every later one failed with "another checkpoint or verification is under way", and named no node.

**Cause.** Only the command gave up a save that made no progress, and a signal ended it without that.

**Fix.** When a node is asked whether it is saving, it gives up a save that has made no progress for a minute, which is the longest that a command would wait. Until then the error names the nodes that are saving.

**Test.** `a_hung_disk_holds_up_checkpoints_only_for_a_while_after_their_command_has_ended` in `crates/cli/tests/checkpoints/overlapping.rs`.

**Cost.** The test takes a minute. The later checkpoints go on without that node, and say so, as they did when the first command was left to fail. The guide for operators now says that.
