# A keyed table's parts went by their names

Found by a tester of the clients, and by one who did a lab's daily work.

**How it showed.** Creating `events` dropped a user's table `events/index@1799593509428871`. After `fresh` had been renamed, its parts looked like leftovers, and a drop of one dropped the live table.
In C, a rename of the records left a keyed table that could not be opened, as a second tester of the clients showed.

**Cause.** Only the ends of their names tied the parts to the head. A creation dropped whatever had such a name and no head, and a rename changed one name of four.

**Fix.** The parts have marks, and nothing is dropped unasked. The sequencer renames and drops all four together, and refuses an order for the keys or the index. No command changes a part by its name, and `table list` says whose it is. See [the decision](../keyed-tables-as-one-thing.md).

**Test.** `a_users_table_is_no_part_whatever_its_name` and `every_command_and_call_takes_the_whole_table_or_refuses` in `crates/cli/tests/keyed/wholeness.rs`. `damage.rs` does the same to a checkpoint that acc21263 wrote.

**Cost.** What a drop by acc21263 has left when it was cut short is now dropped by hand.
