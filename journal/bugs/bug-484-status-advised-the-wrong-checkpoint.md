# Without logs, `status` advised the wrong checkpoint

It was known. A tester of the operator's tools showed it on real processes.

**How it showed.** The printed restore brought back tables that had been dropped before a stop, a checkpoint that a forced restore had given up, or another cluster's.

**Cause.** The advice took the newest name on the disks. Nothing that outlasts a power cut said that a restore had gone back.

**Fix.** A node that loads a whole checkpoint first notes that in its checkpoints' folders, in a new file `restored`. After an outage `status` prints the checkpoint that the stored map's cluster has last taken or restored.
It names none if a repair, a sequel or another cluster's restore has come since, and points to `checkpoint list`. With three silent nodes the command has no line of its own.
A cluster that serves with no tables is told of an earlier cluster's checkpoint only within a sentence, and not at all if that has a sequel. The advice for an unfinished restore no longer picks a name.

**A wrong first try** named no checkpoint to a cluster with no tables. Two tests showed that one is needed after the store has gone back. The disks cannot tell that case from another cluster's checkpoint, so the operator must.

**Options.** Printing a command only if there is a single checkpoint would end the advice, since two are kept. A note at the end of a restore would miss one that is cut short. The store is not written by a restore into a cluster that serves.

**Test.** The three in `crates/cli/tests/checkpoints/advice.rs`.

**Cost.** A restore syncs one small file in each folder. Other releases ignore it. A cluster that an earlier release has restored has no note, so its operator chooses a name until the next checkpoint.

**Left.** There is no note if every loading node has a full disk, or has no checkpoint of its own, as may be with `--from`. A checkpoint that was given up can then still be advised, until the next is taken.
