# Bug 145: a plain restore took another cluster's checkpoint from a reused machine

A model that tested 1839ed06 found it.

**How it showed.** A stopped cluster got a machine that had been in a trial cluster. `farline start` restored nothing, and the command that it printed restored the trial's records.

**Cause.** All checkpoints were ranked together by their names. Any later one also kept the stop's own from coming back.

**Fix.** A plain restore refuses if the newest is of another cluster than [what the store has recorded](bug-144-restore-takes-an-older-checkpoint.md). With no record, it refuses if the newest shares neither a lineage nor a disk with another. `farline start` holds the stop's checkpoint back only for one that has come of it. That also mends the case of bug 151 in which a checkpoint is taken during the stop.

**A failed try.** The first form took any checkpoint that shared a lineage with the recorded one. A model that tested it restored a trial cluster from the real one, and got the trial's records back. `a_trial_copy_of_the_cluster_is_another_cluster` has that case. The first form also refused `restore --table` the checkpoint of the cluster that had had the same disks before. `one_table.rs` has that case.

**Test.** `nor_is_a_later_one_of_another_cluster` in `crates/cli/tests/checkpoints/choosing.rs`, which failed without the fix. The part of `farline start` was seen only with the finder's script.

**Cost.** The operator must name the checkpoint in those cases.

**What is left.** A cluster that has no checkpoint at all cannot tell a reused disk from one that it is meant to be restored from.

**The status** gave the latest name on any disk as the last checkpoint. It now prefers one that is the cluster's own, which `the_status_gives_the_clusters_own_checkpoint_as_the_last` shows.
