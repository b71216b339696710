# Bug 222: a disk that refused only a sync cost all checkpoints but the newest

A model that tested 1839ed06 found it. The first form of the fix for [bug 148](bug-148-removed-on-a-guess.md) had it too.

**How it showed.** One node's `fdatasync` failed with `EDQUOT`, as on NFS. One checkpoint removed four of five older ones, and failed.

**Cause.** The length of the file passed for what the quota had accepted, so the shortfall seemed tiny. And after each failure the command removed the next one.

**Fix.** Only what has been synced counts as accepted. A node for which room has been made gets no second removal from the same checkpoint, since a removal may free nothing, as on a thin volume.

**Test.** `a_disk_that_goes_on_refusing_does_not_cost_one_checkpoint_after_another` in `crates/cli/tests/checkpoints/quota.rs`, which failed without the fix. Its disks are a preloaded library, and no real NFS was tried.

**Cost.** Such a quota counts as overdrawn, and nothing is removed, if under 8 MiB of it is left. If the tables grow by more than the spare room between the two saves, the checkpoint fails and must be taken again.

**What is left.** One checkpoint still goes in vain where a removal frees nothing. Only the removal shows that.
