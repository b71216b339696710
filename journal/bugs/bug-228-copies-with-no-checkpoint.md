# Bug 228: `restore --from` passed over a wrong path, and took an older checkpoint

A model that tested 1839ed06 found it.

**How it showed.** The path was one level too high or too low. The restore brought back what the nodes' own disks had, with status 0.

**Cause.** A directory in which nothing was found was no error.

**Fix.** The store's record of [the last checkpoint](bug-144-restore-takes-an-older-checkpoint.md) refuses the finder's case. For a new store, a plain restore is also refused if none of the paths holds a checkpoint. To refuse each such path would break `--from JOB/data/*` after a job that lost a machine early.

**Test.** `copies_in_which_nothing_is_found_are_not_passed_over` in `crates/cli/tests/checkpoints/choosing.rs`, which failed without the fix.

**Cost.** None.

**One wrong path among right ones** was still passed over at first. A node now also reports a path that is a checkpoint's folder, or has checkpoints one level further down, and a plain restore refuses that. `nor_is_one_path_among_right_ones_that_is_a_level_off` shows it.

**What is left.** Any other wrong directory looks like the disk of a machine that saved nothing. It is noticed only by the store's record, or by [a folder's sequel](bug-265-new-store-forgets-what-was-saved.md).
