# Bug 404: one hung disk failed a stop, and stuck logs held a restore up in silence

Found by a tester of [power cuts](../testing-the-redo-log.md).

**How it showed.** With one hung disk among five, a stop refused updates for a minute and then failed. With stuck logs, a restore said nothing for its last 30 s.

**Cause.** The fix of bug 383 left a stalled node out only if updates overtook its scan, and a stop has no updates. The restore waited out a whole `sync`, and dropped its error.

**Fix.** A job that stands still makes its node absent, after 10 s if at most two are left and the others have every shard. While a listing of its disk hangs, the node refuses further work there at once,
so a command of many steps waits only once. A stop and a restore share one wait for the logs, which is skipped if `status` already names a disk, and the restore says what the logs lack.

**Test.** `a_stop_goes_on_without_a_disk_that_hangs_and_loses_nothing` and `stuck_logs_hold_up_no_restore_but_do_a_stop_whose_tables_they_could_bring_back` in `crates/cli/tests/redo.rs`.
