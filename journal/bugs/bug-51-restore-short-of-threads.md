# Bug 51: a node that could not start a thread during a restore panicked

**How it showed.** With few threads left under `ulimit -u`, three nodes of five ended in a restore. The review of 25be620 found it.

**Cause.** The loaders were started by a call that panics if it fails.

**Fix.** A restore goes on with the loaders that did start. If none does, the job fails with "cannot start a thread", and the restore can be run again.

**Test.** `a_restore_goes_on_with_the_loaders_that_it_can_start` in `crates/cli/tests/crowded_nodes.rs`.

**Cost.** None.
