# A checkpoint from before a repair was removed

A tester of the operator's tools showed it.

**How it showed.** After a checkpoint, a stop, a start and `repair --confirm-ended`, three further checkpoints removed the first. The manual says that this never happens.

**Cause.** A recovery and a restore both set `restored_from`, and a repair's new history left it in the metadata. So later checkpoints took that one for an ancestor.

**Fix.** A member clears it when it adopts its first map of another history. A newcomer has no earlier map, and goes by the leap of the epoch.
A member that has trailed through both a repair and a restore clears it needlessly, which only keeps more. A history in the metadata would be exact, but changes a message.

**Test.** `a_checkpoint_from_before_a_repair_stays_though_the_cluster_had_come_of_it` in `crates/cli/tests/checkpoints/outlasting.rs`.

**Cost.** A salvage with logs begins a history too. So the checkpoint that the cluster had come of now stays, as the cluster's own from before the salvage already did.
