# Bug 331: after etcd was restored, a plain restore passed over the note of a later checkpoint

**Who found it.** A tester (a model) of the operator's tools. Another found that it is enough for etcd to be down during a stop with no tables.

**How it showed.** etcd was restored to a time before the last stop, and that stop's folders were away. Every older folder named it as its sequel, but the restore served the older one with no word. Tables that were dropped before the stop came back in the same way.

**Cause.** `restore/choice.rs` read the note only if the store knew of no checkpoint. It could not simply read it always, since the note also stayed after an operator had chosen to do without that sequel.

**Fix.** The note always counts, and a restore removes it from the checkpoint that it brings back. The next checkpoint can then write a new one.

The same mistake was in the writing of the notes. Only a checkpoint's ancestors got one, so a checkpoint that an operator had gone back behind passed for the last. Now every earlier checkpoint of the same line of clusters gets one (`Present::has_displaced`).

A first try told only the nodes whose folder was not also among the paths of `--from`. In a local cluster every folder is, as `an_older_one_is_not_taken_while_the_last_is_away` showed.

**Test.** `nor_does_it_bring_back_tables_that_were_dropped_before_that_stop` and the test after it in `crates/cli/tests/checkpoints/awaiting.rs`, each with and without a step back. Both testers' scripts are now refused.

**Cost.** The nodes have one more job. A copy, or a disk that no node has during a restore, keeps its note, so a later plain restore may ask which checkpoint is meant. `farline status` does not read the notes, so it can still print a restore that is then refused.

## What is left: no disk in reach has the note

If the store is new or has gone back, and every disk in reach was away when the last checkpoint was taken, those disks hold the very bytes that they would if it had never been taken. The only way to be right in both histories is to refuse every plain restore with a new store, and to guess whether a store has gone back. Release 0.2.0 documents that such a restore works, so that was not built. `checks/known/new-store-and-old-disks.py` is expected to fail.
