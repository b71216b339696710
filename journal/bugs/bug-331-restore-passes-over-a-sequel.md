# Bug 331: after etcd was restored, a plain restore passed over the note of a later checkpoint

**Who found it.** A tester (a model) of the operator's tools. Another found that it is enough for etcd to be down during a stop with no tables.

**How it showed.** etcd was restored to a time before the last stop, and that stop's folders were away. Every older folder named it as its sequel, but the restore served the older one with no word. Tables that were dropped before the stop came back in the same way.

**Cause.** `restore/choice.rs` read the note only if the store knew of no checkpoint. It could not simply read it always, since the note also stayed after an operator had chosen to do without that sequel.

**Fix.** The note counts whatever the store says. It is passed over only while the running cluster has been restored from that very folder, and has saved nothing since. A restore marks the note, so that the next checkpoint replaces it.

The same mistake was in the writing of the notes. Only a checkpoint's ancestors got one, so a checkpoint that an operator had gone back behind passed for the last. Now every earlier checkpoint of the same line of clusters gets one (`Present::has_displaced`).

A first try told only the nodes whose folder was not also among the paths of `--from`. In a local cluster every folder is, as `an_older_one_is_not_taken_while_the_last_is_away` showed.

**Test.** `nor_does_it_bring_back_tables_that_were_dropped_before_that_stop` and the test after it in `crates/cli/tests/checkpoints/awaiting.rs`, each with and without a step back. Both testers' scripts are now refused.

**Cost.** The nodes have one more job. If the nodes are lost after a restore by name and before the next checkpoint, the name must be given again. `farline status` does not read the notes, so it can still print a restore that is then refused.

## What a tester found in the fix

**A look at an older checkpoint erased its note.** The first fix had a restore remove the note. After a restore of the older checkpoint and then of the later one, or a rehearsal under another name, a plain restore served the older one with no word. The note now stays. `even_if_somebody_has_looked_at_the_older_one_in_between` in `crates/cli/tests/checkpoints/choosing.rs` shows it.

**A rehearsal can block a plain restore.** If a cluster of another name runs on a stopped cluster's disks, and is stopped with no tables, the first cluster's plain restore is refused. Its store and its disks then look just as they do when etcd has gone back over such a stop. A note could name its cluster, but then a move to another name would bring dropped tables back. The fix stays, since this refusal loses nothing, and the bug gave a wrong answer. `checks/known/rehearsal-blocks-a-plain-restore.py` is expected to fail.

## What is left: no disk in reach has the note

If the store is new or has gone back, and every disk in reach was away when the last checkpoint was taken, those disks hold the very bytes that they would if it had never been taken. The only way to be right in both histories is to refuse every plain restore with a new store, and to guess whether a store has gone back. Release 0.2.0 documents that such a restore works, so that was not built. `checks/known/new-store-and-old-disks.py` is expected to fail.
