# A salvage from a node that trails let the next checkpoint replace the only good one

Found by a tester, in the fix for [bug 20](bug-20-only-trailing-members-survive.md), before that had been released.

**How it showed.** A table was created and checkpointed while one node trailed. The others crashed, and the operator salvaged. No loss was reported, the next checkpoint was confirmed, and it removed the only one that had the table.

**Cause.** A checkpoint is refused while some table has lost records. The survivor knew of no table, so none had.

**Fix.** Such a salvage adds a table `unknown-tables-lost-in-salvage` with one lost record (`model/metadata.rs`). So `salvage`, `status` and `verify` report a loss, and checkpoints are refused until the operator drops that table or restores.

**Test.** The story `no_checkpoint_is_taken_after_a_salvage_that_may_have_lost_tables_of_which_nobody_knows`.

**Cost.** One more table for the operator to drop. No format changed.

**Later.** Such a salvage is [refused](../histories.md#a-salvage-that-cannot-know-the-last-cut) now.
