# Bug 229: a restore that was refused after a power cut founded an empty cluster

A model that tested 1839ed06 found it.

**How it showed.** With a mistyped name or a damaged checkpoint, the restore had status 4, and reads then said that there was no such table.

**Cause.** If no old member was left, the restore ignored a failed search, and founded the cluster. That was how it met the nodes at new addresses.

**Fix.** It calls the roll instead, and searches again for 3 s, or for 30 s while some member's address is silent. Then it refuses. A restore can still found a cluster and fail later, for lack of memory or after a stop. That cluster [waits for its tables](bug-151-records-stay-away-after-a-stop.md).

**Test.** `a_restore_that_is_refused_after_a_power_cut_founds_no_cluster` in `crates/cli/tests/checkpoints/awaiting.rs`, which failed without the fix. Three tests in `restoring.rs` had used the bug to reach a founded cluster. They now require the refusal, and reach that state by a stop or an interruption.

**Cost.** Such a refusal takes 3 to 30 s.
