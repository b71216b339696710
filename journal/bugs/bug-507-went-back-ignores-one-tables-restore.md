# Bug 507: `WentBack` ignores the forced restore of one table

A tester (a model) found it, and acc21263 has it too. It is open. A synced update was undone by `restore --table --force`, and after a stop its client was told that nothing is lost.

**Cause.** `tell_kept` goes by `last_restore`, which only a restore of all tables sets. `Event::Installed` leaves nothing that a client's count of changes can be compared with.

**Options, on paper only.** To set `last_restore` would also mislead the rules of coming back and of snapshots, which read it.
A count of its own belongs in the metadata and in the log's catalog, so it changes the wire protocol and adds to a stored format. It came too late in the round for that.

**Test.** `the_forced_restore_of_one_table_counts_as_a_loss`, which is expected to fail.
