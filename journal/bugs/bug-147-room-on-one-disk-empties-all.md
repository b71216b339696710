# Bug 147: making room on one disk removed a checkpoint from all disks

The journal admitted it, and a model that tested 1839ed06 showed it on real processes.

**How it showed.** One disk of three was short of room. The only checkpoint with three copies was removed from all three. After a power cut and the loss of one disk, nothing could be restored.

**Cause.** The command knew only that some disk was short, and sent the removal to every holder.

**Fix.** It came with that of [bug 148](bug-148-removed-on-a-guess.md). Each disk's shortfall is known, and a checkpoint goes only from the disks that need its room.

**Test.** `a_disk_that_has_room_keeps_its_copy` in `crates/cli/tests/checkpoints/counted_room.rs`, which failed without the fix.

**Cost.** The older checkpoint may be left without some shard. It then does not count among those that are kept ([bug 224](bug-224-empty-mark.md)).
