# Bug 152: after a power cut before the first checkpoint, the printed command was a dead end

A model that tested 1839ed06 found it. `status` printed a `salvage`, which needs a survivor, and no command began an empty cluster.

`farline restore --empty` now does, and `status` prints it. It is a restore of no tables, so it needs the same proof that the old nodes have ended, and the sequencer refuses it if the cluster has a whole table. A salvage of every member was not taken, since it would need a second copy of that proof.

`the_command_that_is_printed_after_a_power_cut_without_a_checkpoint_works` in `crates/cli/tests/checkpoints/awaiting.rs` failed without the fix. The cost is one more option.
