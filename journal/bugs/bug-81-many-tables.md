# Bug 81: hundreds of tables beside a large one made every checkpoint fail

Found by the review of 25be620.

**How it showed.** The checkpoint ended with "manifest is damaged", on a healthy disk.

**Cause.** 32 MiB were shared out among the blocks of all tables and shards, so that a block held one record. The manifest lists each block, and passed the 256 MiB that were read of it.

**Fix.** The block of the shard that is being scanned has the full size, and only those for old versions that are handed over stay small. A longer manifest is read too, once it has matched its checksum.

**Test.** `many_small_tables_do_not_break_a_large_one_into_small_blocks` in `crates/cli/tests/checkpoints/saving.rs`.

**Cost.** A node that saves takes up to 2 MiB more. The format is as before.
