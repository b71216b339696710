# Bug 499: an `up` that failed forgot whose logs count

Found by a tester who read the rules of disks, on real processes. It was a remainder of bug 423.

**How it showed.** After a power cut, `up` was interrupted while its `--redo` disk was not mounted. The next `up` served an empty cluster, and later refused the synced logs as a stranger's.

**Cause.** A failed start kept the logs, but removed the store that names them. `up` also dropped a store that an earlier build had written.

**Fix.** A failed start leaves the store if that awaits logs, and an earlier build's map is read as a stop into the logs.

**Test.** `a_start_that_fails_does_not_forget_the_logs_on_a_disk_that_is_not_mounted`.
