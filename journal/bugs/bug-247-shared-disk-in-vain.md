# Bug 247: on a disk that nodes share, a checkpoint was removed in vain

A model that tested 1839ed06 found it.

**How it showed.** Another program had filled the disk of five nodes past the reserve. A checkpoint removed an older one, which could not make enough room, and failed.

**Cause.** The other nodes on the disk were guessed to need three quarters of what the first did.

**Fix and test.** They are those of [bug 148](bug-148-removed-on-a-guess.md), where every node counts its own part. `none_goes_from_a_shared_disk_whose_reserve_others_have_used` in `counted_room.rs` has this case.
