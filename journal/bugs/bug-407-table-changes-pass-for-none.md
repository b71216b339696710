# Bug 407: a checkpoint whose last change was to a table did not count as later than the logs

Found by a tester of [the restores](../one-way-to-come-back.md).

**How it showed.** With full logs, a table was dropped and another given its name, and a checkpoint was taken. After a power cut the old table came back by itself.

**Cause.** The mark had the last cut that changed a record, so [bug 403](bug-403-older-logs-served-before-a-restore.md)'s rule missed the rest.

**Fix.** It has the later of that and the last change to a table. And where the logs keep nothing, the last checkpoint is offered, where only `recover --empty` was.

**Test.** `so_it_does_if_only_the_tables_have_changed` in `crates/cli/tests/redo.rs`.
