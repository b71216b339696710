# Bug 265: a new store did not know what had been saved last

A model that tested the fixes of bugs 144 and 146 found it.

**How it showed.** After `farline down` and `up`, a plain restore brought back dropped tables, or an older checkpoint while the last was away. Each Slurm job has a new store too, and so has a cluster whose etcd has lost its data.

**Cause.** Only the store had that record.

**Fix.** A checkpoint, or a stop with no tables, leaves a file `sequel` in the folders of the checkpoints that led to it. Where the store knows nothing, a plain restore goes by the sequel of the newest that it finds. To keep the store's value through `down` would have mended only that one case.

**Tests.** `a_new_store_learns_from_the_disks_that_their_newest_is_not_the_last` and `and_that_its_tables_had_been_dropped` in `crates/cli/tests/checkpoints/choosing.rs`. Both failed without the fix.

**Cost.** One small synced file for each checkpoint that is kept. Whoever removes the newest by hand must name the one before.

**What is left.** A disk that was away for the later checkpoint has no note, and nor has a copy that was made before it. If the store is new and only such disks are there, nothing in reach knows of the later one.

No store can tell that case. In one history the older checkpoint is the last. In the other, a later one is taken while all the disks that are now in reach are away. Those disks and a new store hold the same bytes in both. So a plain restore could avoid the older one only by refusing whenever the store is new, which every Slurm job's is.
