# A checkpoint removed the files of one that was still being saved, and both failed

A tester found it. It came of removing checkpoints that were never marked, which was added with the fix of [bug 9](bug-09-unmarked-folder-removed.md).

**Cause.** A checkpoint begins by removing those that no node has marked. One that is being saved looked just the same.

**Fix.** A node's list says which folder a scan is still writing, and that checkpoint is left alone.

**Test.** `a_checkpoint_that_begins_while_another_is_saving_leaves_one_confirmed` in `crates/cli/tests/checkpoints/overlapping.rs`.

**Cost.** The list has a new field, so the protocol has a new version.
