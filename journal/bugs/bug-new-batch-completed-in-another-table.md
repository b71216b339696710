# A keyed batch that was half done could be completed in another table

**How it showed.** A group's `apply` of over 131,056 changes was cut short. Its table was then renamed, and a new one took the name. The same key with the new table skipped
the pieces that the old one had got, and reported success. With the renamed table it was refused. No piece was ever applied twice, since the ledger counts them.

**Cause.** The batch's fingerprint went by the tables' names, so as to outlast a restore.

**Fix.** It goes by their nonces, which a rename and a restore of all tables keep. A table that is restored alone gets a new one, as it should, since it may lack the first pieces.

**Test.** `a_large_update_that_was_left_half_done_is_not_completed_by_a_different_one`, in `crates/cli/tests/group/calls.rs`, failed before the fix.

**Cost.** A batch that is half done in a checkpoint of an earlier build is refused, and not completed.
