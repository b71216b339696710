# Bug 131: a checkpoint that was never tidied up after leaves no room for the next

Found by a tester of the operator's tools.

**How it showed.** Five nodes had disks with room for two and a half checkpoints. A checkpoint command was killed as the first mark appeared. Every later checkpoint then failed with "No space left on device".
No record is lost, both checkpoints stay good, and the failure is loud. But until somebody makes room, a timer no longer bounds what a power cut loses. The window is from the first mark until the order to tidy.

**Cause.** Only `Job::Supersede` removes a confirmed checkpoint, and a command sends that after its own save. Before it saves, `admin/src/uncounted.rs` removes only folders that are unconfirmed or uncounted.

**No fix was tried at first.** The next command could finish the tidying before it saves. That was thought through, and left out of the last round, since it is a new way to remove a confirmed checkpoint and a mistake would cost the last good one.
It is not enough to send the missing order again:

- The marks may claim three copies where the command died before it could say that there are fewer, or some nodes may have no mark.
- The newer checkpoint may have been damaged since, and the older one may have been restored for that very reason. So all of the newer one's files would have to be checked first.
- The first command may only be slow, and a restore may be reading the older one.

**Fixed later**, by [removing the oldest checkpoint where room is short](../keeping-and-stopping.md), which meets each of those three points.

**Test.** `room_for_two_is_enough_after_a_command_has_ended_just_after_its_marks` in `crates/cli/tests/checkpoints/keeping.rs` now runs on real disks with room for two and a half, in a mount namespace.
