# Bug 259: the Slurm script killed a save that took over six minutes

A model that tested the fix of [bug 143](bug-143-slurm-job-saves-nothing.md) found it. By the code, 1839ed06 has it too.

**How it showed.** A job was stopped from outside, on slow disks. The script's own stop waited for its turn three times in vain, and the script then ended the nodes in the middle of the save.

**Cause.** A stop waited two minutes for another checkpoint, however well that was getting on.

**Fix.** It waits for as long as the other is being saved. The nodes give that up after a minute without progress.

**Test.** `a_stop_waits_for_as_long_as_another_save_makes_progress` in `crates/cli/tests/checkpoints/quota.rs`.

**Cost.** Updates are refused for all of that wait.
