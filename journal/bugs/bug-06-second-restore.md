# Bug 6: a second plain restore dropped live tables

Found by the review of 25be620.

**How it showed.** Two plain restores overlapped. The first ended, and updates were acknowledged. The second then dropped those tables, and loaded the checkpoint again.

**Cause.** The second had listed the tables while they were unfinished, and dropped them by id much later.

**Fix.** The sequencer decides, in the cut. A plain restore may drop only the tables that the metadata calls unfinished, whatever their names. Any restore is refused if another has begun since it set out,
which also makes a late or repeated order harmless. A restore that sets out while another is loading takes its place, since it cannot tell that one from one that was killed. The first then fails, and can name no table.

**Test.** `a_restore_that_another_has_overtaken_drops_nothing` in `crates/cli/tests/checkpoints/overlapping.rs`, and `melee.rs`.

**Cost.** None beyond the new version of the protocol.
