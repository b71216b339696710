# Bug 325: after a second salvage, the checkpoints from before it were removed

**Who found it.** A tester (a model) of the operator's tools.

**How it showed.** A table lost records, stayed in use, and was saved. A second salvage gave up further records. Two checkpoints later, the only one that had those was gone.

**Cause.** A checkpoint counted as from after the loss if it had the table's damaged copy, and that had the same nonce after any number of salvages.

**Fix.** The copy's nonce is a hash of the table's and of its count of lost records, which only rises. That also covers a restored copy that loses further records, and removal for room.

**Test.** `the_checkpoint_from_before_a_second_loss_stays_and_later_ones_do_not_pile_up` in `crates/cli/tests/failover/salvage.rs`.

**Cost.** Each salvage keeps the checkpoints of its time until the table is dropped.
