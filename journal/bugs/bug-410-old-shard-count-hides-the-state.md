# Bug 410: the log of a larger cluster that had been given up hid what `sync` had confirmed

Found by a tester of [the restores](../one-way-to-come-back.md).

**How it showed.** Five nodes with 128 shards lost their power, and a checkpoint was restored onto four, with 64. At the next power cut the fifth came back with its old log. `status` said that the disks lacked durable updates, and advised giving those up.

**Cause.** The leader counted the shards over every history of the receipt, also one of which nothing had been kept. No later state had 128.

**Fix.** Such a history does not count.

**Test.** `the_log_of_a_larger_cluster_that_was_given_up_hides_no_later_state` in `crates/cli/tests/redo.rs`.
