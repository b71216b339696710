# Bug 248: `restore --force` dropped every table for a checkpoint that had just been removed

A model that tested 1839ed06 found it.

**How it showed.** A job's checkpoint ended between the restore's last look at the disks and its order. The tables were gone, and the restore could not be run again. `restore --table` had no protection at all.

**Cause.** Nodes refused removals only from the restore's cut on.

**Fix.** A restore reserves its checkpoint on every node before its last look, and renews that. A node passes a reserved folder over, and makes the restore wait if it is removing that very one. A reservation lapses after two minutes, so a command that has stood still for 80 s gives no order.

**What was not taken.** A node could keep the files open. The load would then succeed, but one that was cut short could not be run again.

**Test.** `the_checkpoint_that_a_restore_has_chosen_is_not_removed_under_it` in `crates/cli/tests/checkpoints/choosing.rs`, which failed without the fix.

**Cost.** A few round trips for each restore. A checkpoint that needs the room of a reserved one fails.
