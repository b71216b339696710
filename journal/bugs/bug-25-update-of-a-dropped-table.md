# Bug 25: an update that named a dropped table was committed by half

**How it showed.** An update added to a counter of a dropped table, and then set a field in a table that was news to its client.
It ended as `Committed`, and only the second change happened. A read of the same two tables waited for its whole deadline.
The review of 25be620 found it.

**Cause.** The library checked the tables one by one, and fetched a new view when it met one that it did not know. The tables that
had passed under the old view were not looked at again. The engine trusted that check, and the applier passed over the stray changes in silence.

**Fix.** The engine itself holds every read and update against the one view that it has when it takes the operation. It already looked at
all waiting operations again whenever a table had gone, and a drop evicts every writer, so no batch can name a dropped table now.
If a broken client posts one all the same, each node that meets it logs an error. The node cannot leave the whole batch out, since the
nodes that have its other parts know nothing of this one.

**Tests.** `a_writer_that_has_its_session_sends_nothing_to_a_table_that_it_knows_to_be_dropped` in the stories, and
`an_update_or_a_read_that_names_a_dropped_table_and_then_a_new_one_fails_as_a_whole` in `crates/cli/tests/client`.

**Cost.** One more comparison for each record of an operation. It was not measured.
