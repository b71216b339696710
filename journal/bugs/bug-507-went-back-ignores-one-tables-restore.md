# Bug 507: `WentBack` ignored the forced restore of one table

A tester (a model) found it, and acc21263 has it too. A synced update was undone by `restore --table --force`, and after a stop its client was told that nothing is lost.

**Cause.** `tell_kept` went by `last_restore`, which only a restore of all tables sets. `Event::Installed` left nothing behind by which a later cluster could tell.

**Fix.** A table that replaces another, or comes back under its own name, gets a nonce that shows this: its lower half is a hash of the upper. Logs and checkpoints keep nonces, also through a rename.
A client notes such nonces in its first view. The next cluster lists its own, and `lost` is true if one is new to the client. That covers both orders, with and without logs.

**Options.**

- To set `last_restore` would mislead the rules of coming back and of snapshots.
- A count in the metadata and the log's catalog was the earlier plan. It fails without logs, since only a checkpoint then reaches the next cluster, and that has no place for it.
- A checkpoint's name has the count of the last whole restore. To put this one there too would begin a new run of states, so the earlier checkpoints would never be removed.
- A further line in the checkpoint's mark would have to be carried through the listing, the restore's order and the catalog. The nonce needs none of that.

**Limits.** `lost` is true also for a client that has never used that table. It is false again once the restored table is dropped, since the restore has then left no trace in any record.
A copy made with `--as` does not count. Nor does a restore by an earlier release.

**Tests.** `the_forced_restore_of_one_table_counts_as_a_loss_for_those_who_were_there_before_it` and `so_does_one_after_the_restart_unless_it_only_makes_a_copy`.

**Cost.** The wire protocol changes in `Install`, `Installed` and `Kept`. No stored format does.
