# Bug 321: tables that were dropped without a break starved an update that needs over 1.5 s

[The first fix](bug-new-drops-starve-updates.md) left this open.

**Cause.** A drop evicted every writer, since the sequencer cannot know which tables a writer's batches name.

**Fix.** A writer whose session ended with nothing in a cut, while the tables changed, promises that its next session keeps to the
tables of the updates in hand. Drops of other tables spare that session until it has had an update decided, and do not wait for it.
A longer turn was not taken: a writer that cannot commit would then hold up the drop that might make room for it.

**Tests.** The stories in `cluster/starved_writers.rs`. Two of them check that R14 still holds.

**Cost.** The control region has one more line for each writer. An update beyond the scope waits for the earlier ones, and for a join.

**What is left.** A scope has at most 14 tables. A session is not spared while its update is with the combiner or the arbiter, so that
part must still take under 1.5 s.

`so_is_a_writer_with_updates_of_15_tables_in_hand` is expected to fail. Each of 30 drops evicts that writer, and none evicts one of 14 tables.
