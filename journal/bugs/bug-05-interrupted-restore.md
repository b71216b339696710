# Bug 5: an interrupted forced restore, and then a checkpoint, lost tables

Found by the review of 25be620.

**How it showed.** `farline restore --force` was ended while it dropped the old tables. The next checkpoint saved those that were left, and removed the checkpoint that had the others.

**Cause.** Each table was dropped in a cut of its own, and nothing showed that a restore had begun until the first new table was created.

**Fix.** One cut drops all old tables, creates all new ones and records the restore. The sequencer first tests that the new tables fit, so a checkpoint that is too large no longer costs the old ones either.

**Test.** `a_forced_restore_replaces_all_tables_in_one_cut` in `crates/cli/tests/checkpoints/overlapping.rs`, and `a_checkpoint_that_does_not_fit_costs_no_table` in `giving_up.rs`.

**Cost.** That cut is as large as all the schemas together. The protocol has a new command and a new version.
