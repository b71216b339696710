# A checkpoint that was saving during a forced restore removed the one that was restored

A tester found it. It lost data.

**How it showed.** A job had spoilt the tables, and a checkpoint of them was waiting for a slow disk. The operator restored the checkpoint before with `--force`. The later one was then confirmed, and removed the good one.
After a power cut, only the spoilt state was left.

**Cause.** Nodes refused to remove checkpoints only while a restore was unfinished, and never refused to confirm one.

**Fix.** The metadata records the cut in which the last restore began. A scan of an earlier state ends there, and no node confirms such a state, or one of another cluster, or removes a checkpoint in its favour.

**Tests.** The two tests `a_checkpoint_of_a_state_that_a_restore_has_discarded_…` in `crates/cli/tests/checkpoints/overlapping.rs`.

**Cost.** The metadata has a new field, so the protocol has a new version. A `verify` that a restore overtakes now fails too.
