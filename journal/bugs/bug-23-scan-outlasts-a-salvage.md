# Bug 23: a scan that outlasted a salvage took zeros for records

Found by the review of 25be620, in a story. A tester then showed it on real processes with slow disks, in 3 of 3 runs: a confirmed checkpoint restored zeros. With the fix, that checkpoint failed and said so.

**How it showed.** A member began a scan, as for a checkpoint, and then trailed. The shard's holders crashed and were given up. The member copied the shard
again from an empty stand-in, and its scan visited those zeros as if they were the records of its state.

**Cause.** A slot's old version is handed to the scan only when a newer one overwrites it. The slots of lost records may bear any stamp, and these had 0.

**Fix.** A member ends its scan when it adopts a map with a loss that it did not know (`node/replica/epochs.rs`). The checkpoint or `verify` then does without that member, or fails.

**Test.** The story `a_scan_that_outlasts_a_salvage_fails_and_takes_no_zeros_for_records`.

**Cost.** A checkpoint that is under way during a salvage fails, though it might have been right. No format changed.
