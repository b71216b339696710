# Bug 149: the last checkpoint of a dropped table went if its name was like `job-42/results`

A model that tested 1839ed06 found it.

**How it showed.** A few scheduled checkpoints after the drop, `restore --table` found no checkpoint with the table.

**Cause.** A table counted as one that farline had made in order to drop it if its name began with `job-` and had a slash, or began with `unfinished-table-`.

**Fix.** It counts so only if it bears the owner's mark that the fix of bug 170 has brought. `restore --table` gives that mark to the table which it fills, and the table loses it with its passing name.

**Test.** `the_last_with_a_users_table_stays_whatever_that_was_called` in `crates/cli/tests/checkpoints/scheduled.rs`, which failed without the fix. `each_kind_replaces_only_its_own_and_the_last_with_a_dropped_table_stays` had a user's table stand for a run's, and so required the bug. It now makes a marked one.

**Cost.** The tables of a run that 1839ed06 began have no mark, so up to 32 checkpoints may be kept for them until a disk needs the room.
