# Bug 144: a plain restore took an older checkpoint if the disks with the newest were away

The journal admitted it, and two models that tested 1839ed06 showed it.

**How it showed.** After a stop or a power cut, the disks with the last checkpoint were not mounted. The restore brought an earlier one back, with status 0.

**Cause.** The newest checkpoint was known only from the folders that could be seen.

**Fix.** The configuration store records the last checkpoint that was confirmed or restored. A plain restore, of all tables or of one, refuses unless it finds that one or a descendant (`crates/admin/src/restore/choice.rs`). `farline up` carries the record over into its new store. What a stop of 1839ed06 has left counts as such a record.

**A failed try.** The first form also kept the old map after such a refusal, which would have fixed bug 229. Three tests require that a restore after a power cut founds the next cluster even so, one of them in order to find nodes that start late. So after a power cut this refusal still has status 4, though no checkpoint is harmed.

**Test.** `an_older_one_is_not_taken_while_the_last_is_away` in `crates/cli/tests/checkpoints/choosing.rs`, which failed without the fix.

**Cost.** One write to the store for each checkpoint, and a wait of up to 3 s if that is away. Whoever has removed the last checkpoint on purpose must name another.

**What is left.** Nothing records a checkpoint that is taken while the store is away, and a new store knows of none. Each Slurm job has a new store.
