# A checkpoint removed the files of one that was still being saved, and both failed

A tester found it. It came of removing checkpoints that were never marked, which was added with the fix of [bug 9](bug-09-unmarked-folder-removed.md).

**Cause.** A checkpoint begins by removing those that no node has marked. One that is being saved looked just the same.

**Fix.** A node's list says whether it is saving, and a checkpoint then fails at once. The first fix only left the other's folder alone. A second tester showed that the later checkpoint
then went on without the slowest node, and took the place of the earlier one with two copies.

**Tests.** `a_checkpoint_that_begins_while_another_is_saving_leaves_one_confirmed` and the next, in `crates/cli/tests/checkpoints/overlapping.rs`.

**Cost.** The list has a new field, so the protocol has a new version. If a disk hangs in a checkpoint whose command is then killed, none can be taken [for a minute](bug-new-hung-disk-blocks-checkpoints.md).
