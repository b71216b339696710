# Bug 255: a late `restore --table --force` replaced a later restore's table

A model that tested 1839ed06 found it.

**How it showed.** The command was paused, and was run again. The first woke, and dropped the second's table with its acknowledged updates.

**Cause.** Its last order dropped whichever table had the name by then.

**Fix.** The order names the table that the command saw when it set out. If another has the name, it is refused.

**Test.** `a_restore_that_another_has_overtaken_leaves_that_ones_table` in `crates/cli/tests/checkpoints/one_table.rs`, which failed without the fix.

**Cost.** None.
