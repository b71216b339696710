# `table grow` enlarged a keyed table's head

Found by a tester who did a lab's daily work. It is one of the three finds of bug 456.

**How it showed.** The command reported a million records and spent 61 MiB, and the table still had room for 1,024.

**Cause.** It grew the table that bears the name.

**Fix.** The sequencer refuses to grow a head, and says that the table grows by itself. A program's growth of the records grows the keys with them.

**Test.** `every_command_and_call_takes_the_whole_table_or_refuses` in `crates/cli/tests/keyed/wholeness.rs`.

**Cost.** None.
