# Bug 225: a dropped table was kept only in a checkpoint with one copy

One model that tested 1839ed06 listed it as a lead, and another showed it.

**How it showed.** Two nodes were paused during the last scheduled checkpoint before a drop. The full one before it was removed, and the loss of one machine then cost the table.

**Cause.** The last checkpoint with a dropped table was chosen without regard to its copies.

**Fix.** An earlier one stays too, if it has the table on more machines than any later one.

**Test.** `one_with_fewer_copies_of_a_dropped_table_does_not_displace_one_with_more` in `crates/cli/tests/checkpoints/scheduled.rs`, which failed without the fix.

**Cost.** Up to three more checkpoints may be kept for one drop.

**The finder's script** still exits 1, because it runs a plain `restore --table`. That refuses the later checkpoint, which has lost shards with the machine, and lists the earlier one. It is right not to go back unasked, so the script would need `--checkpoint`.
