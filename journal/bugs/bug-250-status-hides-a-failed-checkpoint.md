# Bug 250: `status` did not say that a checkpoint had failed

A model that tested 1839ed06 found it.

**How it showed.** `farline checkpoint` failed on a disk that hung, or that could not be listed. `status` and the metrics showed no failure.

**Cause.** Only a node whose save had met an error of the system noted one. Most failures are known only to the command.

**Fix.** The command tells the sequencer of its failure, as a scheduled checkpoint always has. It does not if there was nothing to save, or if another checkpoint was under way.

**Test.** `the_status_tells_of_a_checkpoint_that_failed_before_any_save` in `crates/cli/tests/checkpoints/scheduled.rs`, which failed without the fix.

**Cost.** One request after a failure.
