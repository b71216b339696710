# Without logs, `status` advised the wrong checkpoint

It was known. A tester of the operator's tools showed it on real processes.

**How it showed.** The printed restore brought back tables that had been dropped before a stop, a checkpoint that a forced restore had given up, or another cluster's.

**Cause.** The advice took the newest name on the disks. Nothing that outlasts a power cut said that a restore had gone back.

**Fix.** A node that loads a whole checkpoint first notes that in its checkpoints' folders, in a new file `restored`. After an outage `status` prints the checkpoint that the stored map's cluster has last taken or restored.
It names none if a repair, a sequel or another cluster's restore has come since, and points to `checkpoint list`. With three silent nodes the command has no line of its own.
A cluster that serves with no tables is told of an earlier cluster's checkpoint only within a sentence, and not at all if that has a sequel. The advice for an unfinished restore no longer picks a name.

**A wrong first try** named no checkpoint to a cluster with no tables. Two tests showed that one is needed after the store has gone back. The disks cannot tell that case from another cluster's checkpoint, so the operator must.

**Options.** Printing a command only if there is a single checkpoint would end the advice, since two are kept. A note at the end of a restore would miss one that is cut short.

**Test.** Those in `crates/cli/tests/checkpoints/advice.rs`.

**Cost.** A restore syncs one small file in each folder. Other releases ignore it. A cluster that an earlier release has restored has no note, so its operator chooses a name until the next checkpoint.

**The rest.** There was no note if every loading node had a full disk, or no checkpoint of its own, as may be with `--from`. A checkpoint that was given up was then still advised.
So the command now also records the restore in the configuration store, as a stop does its will, after its order and before it loads. If it cannot, the restore ends as cut short.
`status` takes that record for one more note, and names no checkpoint while the store does not answer. The notes on the disks stay, for a store that has gone back.

A note in the name of a hard link would need no room, but fails on a read-only disk and on a node with no folder. To refuse a restore that no disk can note would deny it just when it is needed.

`not_even_if_no_disk_could_note_that_restore` brought back the record that had been given up, and now does not. The cost is one swap in the store for each restore. Its value has the new field `restored`, which is optional.

**Left.** If no disk has the note and the store has also gone back to before the restore, nothing anywhere tells of it.
